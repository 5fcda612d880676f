#pragma once

#include <list>
#include <memory>
#include <optional>

#include "io/event_loop.h"
#include "io/net/connection_wrapper.h"

namespace stripecast {

// Decides when a node reads its viewers' connections.
//
// An event loop handles every ready socket before its next timer. When thousands of viewers write at once, such a pass
// takes seconds, in which the node sends no heartbeat, renews no lease and pushes no unit. Here the pass only queues
// the connections. Each is then read in a task of its own, in the order of arrival, so timers, peers and units run in
// between. A connection is queued at most once, so the queue is no longer than the number of connections, and the
// longer a viewer waits, the more of its messages one read returns. Not thread-safe.
class InputScheduler {
  struct Entry {
    TimePoint time;
    Callback<> task;
  };

 public:
  // A viewer takes a node that needs longer than this to answer a probe for unresponsive.
  static constexpr Duration kMaxDelay = 250ms;

  // A connection whose WaitReadable also waits for its turn. `scheduler` must outlive it.
  class ScheduledConnection final : public ConnectionWrapper {
   public:
    ScheduledConnection(InputScheduler& scheduler, std::unique_ptr<Connection> connection)
        : ConnectionWrapper(std::move(connection)), scheduler_(scheduler) {}
    ScheduledConnection(const ScheduledConnection&) = delete;
    ScheduledConnection& operator=(const ScheduledConnection&) = delete;
    ~ScheduledConnection() override;

    Result<size_t> WriteBuffers(std::span<const Buffer> sources) override { return inner()->WriteBuffers(sources); }
    void WaitReadable(Callback<> on_ready) override;

    // Ends the scheduling, for a peer that turns out to be a server.
    void Unschedule() { is_scheduled_ = false; }
    // `on_queued` runs whenever input begins to wait. It must not destroy the connection.
    void SetQueueHandler(Callback<> on_queued) { on_queued_ = std::move(on_queued); }
    // Runs `on_read` when the input that has arrived is handled: at the end of the current turn, or after a turn that
    // goes ahead of the others, or at once if nothing waits. It replaces an earlier one, and ends with the connection.
    void RunAfterInput(Callback<> on_read);
    // Returns the time for which the first message of the current turn has waited, and zero from the second call on:
    // a further message may have arrived at any time since.
    Duration TakeDelay() { return std::exchange(delay_, {}); }

   private:
    void Enqueue();
    void RunTurn();

    InputScheduler& scheduler_;
    std::optional<std::list<Entry>::iterator> entry_;
    Callback<> on_ready_;
    Callback<> on_queued_;
    Callback<> on_read_;  // If it is set, an entry is in expedited_queue_.
    TimePoint ready_time_;
    Duration delay_{};
    bool is_scheduled_ = true;
    bool is_in_turn_ = false;
    Lifetime lifetime_;
  };

  explicit InputScheduler(EventLoop& loop) : loop_(loop) {}

  // Runs `task` in its turn among the connections, for other work that grows with the number of viewers.
  void QueueTask(Callback<> task);
  // Returns for how long the oldest entry that is not expedited has waited.
  [[nodiscard]] Duration GetDelay() const { return queue_.empty() ? Duration() : loop_.Now() - queue_.front().time; }
  // Returns whether CPU time is short.
  [[nodiscard]] bool IsBacklogged() const { return GetDelay() > kMaxDelay; }

 private:
  void PostTurn();

  EventLoop& loop_;
  std::list<Entry> queue_;
  std::list<Entry> expedited_queue_;
  bool is_turn_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace stripecast
