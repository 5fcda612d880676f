#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "io/runtime.h"
#include "node/scheduling/socket_backlog.h"
#include "node/scheduling/work_queue.h"
#include "protocol/channel.h"

namespace stripecast {

// What a short message or a TCP acknowledgement occupies on a link.
constexpr size_t kControlPacketLength = 100;

// Paces all of a node's bulk traffic to its link, one slice at a time in WorkQueue order. The queue stays here instead
// of in socket buffers: a transfer whose channel is blocked is skipped until the channel drains. Not thread-safe.
class EgressScheduler {
 public:
  struct TransferOptions {
    Priority priority;
    Channel* channel = nullptr;  // If set, it must outlive the transfer.
    size_t slice_length = 0;
    std::optional<SocketBacklog::Path> path;  // Of `channel`; absent if the receiver may explain any delay.
    // Sends the given range. It may destroy the transfer.
    std::function<void(size_t offset, size_t length)> send_slice;
  };

  // Bytes that are sent in order as they become available. Destruction cancels the rest.
  class Transfer : private WorkQueue::Job {
   public:
    // `scheduler` must outlive the transfer.
    Transfer(EgressScheduler& scheduler, TransferOptions options);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    // Makes `byte_count` more bytes available. Nothing is sent inside this call.
    void AddBytes(size_t byte_count);
    void SetWorkClass(WorkClass work_class) { scheduler_.queue_.SetWorkClass(*this, work_class); }

   private:
    friend class EgressScheduler;

    EgressScheduler& scheduler_;
    TransferOptions options_;
    size_t offset_ = 0;
  };

  EgressScheduler(Runtime runtime, double link_mbit, Duration slack_guard);

  // Passes the slices of `byte_count` bytes to `send_slice` as they get their turn, and then runs `on_sent`.
  void SendPaced(size_t byte_count, Priority priority, std::function<void(size_t offset, size_t length)> send_slice,
                 Callback<> on_sent);
  // Runs `on_granted` once `byte_count` bytes, about a slice that the caller sends itself, have had their turn.
  void Acquire(size_t byte_count, Priority priority, Callback<> on_granted) {
    SendPaced(byte_count, priority, [](size_t /*offset*/, size_t /*length*/) {}, std::move(on_granted));
  }

  // Charges the link for `length` bytes that are not paced. With small units, these add up to a tenth of its rate.
  void RecordControlPacket(TimePoint now, size_t length = kControlPacketLength);

  // Returns `preferred_length`, or less on a link so slow that such a slice would delay urgent traffic.
  [[nodiscard]] size_t LimitSliceLength(size_t preferred_length) const;

  // Returns whether the data that is ready and goes before `priority` keeps the link busy until a disk read completes.
  [[nodiscard]] bool IsSaturated(const Priority& priority) const;
  // For a short time, runs further ahead of the link, so that a late timer leaves it idle less often.
  void BeginCatchUp();
  // `handler` runs after each batch of sends.
  void SetProgressHandler(Callback<> handler) { on_progress_ = std::move(handler); }

  [[nodiscard]] bool IsLinkSlow() const { return socket_backlog_.IsLinkSlow(); }
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  [[nodiscard]] double GetSentByteCount() const { return sent_bytes_.Value(); }

 private:
  void Enqueue(Transfer& transfer);
  void SendBatch();
  void SendSlices();
  void SendSlice(Transfer& transfer, TimePoint now);
  void WaitForChannel(Transfer& transfer);

  EventLoop& loop_;
  double bytes_per_second_;
  TokenBucket link_bytes_;
  TimePoint catch_up_end_time_;
  WorkQueue queue_;
  SocketBacklog socket_backlog_;
  std::multimap<const Channel*, Transfer*> blocked_transfers_;
  std::unique_ptr<Timer> pacing_timer_;
  Callback<> on_progress_ = [] {};
  bool is_send_pending_ = false;
  prometheus::Counter& sent_bytes_;
  prometheus::Counter& backoff_seconds_;
  uint64_t last_transfer_id_ = 0;
  std::map<uint64_t, std::pair<std::unique_ptr<Transfer>, Callback<>>> owned_transfers_;
  Lifetime lifetime_;
};

}  // namespace stripecast
