#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "io/runtime.h"
#include "node/scheduling/link_rate_estimator.h"
#include "node/scheduling/machine_link.h"
#include "node/scheduling/work_queue.h"
#include "rpc/channel.h"

namespace stripecast {

// What a short message or a TCP acknowledgement occupies on a link.
constexpr size_t kControlPacketLength = 100;

// Paces all of a node's bulk traffic to the estimated rate of its link, one slice at a time in WorkQueue order. The
// queue stays here instead of in socket buffers: a transfer is skipped while its channel is blocked or its SendWindow
// is full. The link is also charged for retransmissions. On a machine with several nodes, "the link" is this node's
// reserved share, and slices beyond it are borrowed from the MachineLink. Not thread-safe.
class EgressScheduler {
 public:
  class Transfer;

  // The scheduler's state for one connection. It is polled only while it has undelivered bytes.
  class Flow {
   public:
    // `output` is a Channel or an HttpSession. It and `scheduler` must outlive the flow, and the flow its transfers.
    template <typename Output>
    Flow(EgressScheduler& scheduler, Output& output, bool is_peer)
        : scheduler_(scheduler),
          is_blocked_([&output] { return output.IsBlocked(); }),
          wait_unblocked_([&output](Callback<> on_unblocked) { output.WaitUnblocked(std::move(on_unblocked)); }),
          get_statistics_([&output] { return output.GetSendStatistics(); }),
          is_peer_(is_peer) {
      SetExpectedRate(0);
    }

    // `bytes_per_second` is the receiver's downlink, or 0 if that is unknown.
    void SetExpectedRate(double bytes_per_second);
    // See SendWindow::LearnExpectedRate.
    void LearnExpectedRate() { window_.LearnExpectedRate(); }
    // While many viewers are late, transfers start at `bytes_per_second`. What a congested path has not taken from a
    // socket leaves it unpaced when that path recovers, and overflows the link's queue.
    void SetCongestedRate(double bytes_per_second) { congested_bytes_per_second_ = bytes_per_second; }
    // Charges a probe of `length` bytes, which the caller sends at once.
    void RecordProbe(size_t length);

    [[nodiscard]] bool is_idle() const { return window_.is_idle(); }
    // Returns whether the network has delivered nothing for a while, although the receiver has room.
    [[nodiscard]] bool IsStalled() const;
    // A running total of the time in which the network was late; see SendWindow::Progress.
    [[nodiscard]] Duration late_duration() const { return late_duration_; }
    // `handler` runs when IsStalled or late_duration changes. It may destroy transfers, but not the flow.
    void SetDelayHandler(Callback<> handler) { on_delay_changed_ = std::move(handler); }

   private:
    friend class EgressScheduler;

    [[nodiscard]] bool CanSend();
    void Poll(TimePoint now);
    void ResumeTransfers();

    EgressScheduler& scheduler_;
    std::function<bool()> is_blocked_;
    std::function<void(Callback<>)> wait_unblocked_;
    std::function<SendStatistics()> get_statistics_;
    bool is_peer_;
    double congested_bytes_per_second_ = scheduler_.max_bytes_per_second_;
    SendWindow window_;
    TimePoint next_poll_time_;
    std::vector<Transfer*> waiting_transfers_;
    Duration late_duration_{};
    Callback<> on_delay_changed_;
    Lifetime lifetime_;
  };

  struct TransferOptions {
    Priority priority;
    Flow* flow = nullptr;
    size_t max_slice_length = 0;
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
    void SetPriority(const Priority& new_priority) { scheduler_.queue_.SetPriority(*this, new_priority); }

   private:
    friend class EgressScheduler;

    EgressScheduler& scheduler_;
    TransferOptions options_;
    size_t offset_ = 0;
  };

  EgressScheduler(Runtime runtime, double link_mbit, Duration slack_guard,
                  std::optional<MachineLink> machine_link = std::nullopt);

  // Passes the slices of `byte_count` bytes to `send_slice` as they get their turn, and then runs `on_sent`.
  void SendPaced(size_t byte_count, Priority priority, std::function<void(size_t offset, size_t length)> send_slice,
                 Callback<> on_sent);
  // Runs `on_granted` once `byte_count` bytes, about a slice that the caller sends itself, have had their turn.
  void Acquire(size_t byte_count, Priority priority, Callback<> on_granted) {
    SendPaced(byte_count, priority, [](size_t /*offset*/, size_t /*length*/) {}, std::move(on_granted));
  }

  // Charges the link for `length` bytes that are not paced. With small units, these add up to a tenth of its rate.
  void RecordControlPacket(TimePoint now, size_t length = kControlPacketLength);

  // Call several times a second, so that the link's estimate also recovers while nothing is sent.
  void UpdateEstimate() { PollFlows(); }

  // Returns `preferred_length`, or less on a link so slow that such a slice would delay urgent traffic.
  [[nodiscard]] size_t LimitSliceLength(size_t preferred_length) const;
  // Returns the length of a probe of a peer: half a slice, without the lower limit that would fill a slow link.
  [[nodiscard]] size_t GetProbeLength() const;

  // Returns whether the data that is ready and goes before `priority` keeps the link busy until a disk read completes.
  [[nodiscard]] bool IsSaturated(const Priority& priority) const;
  // See WorkQueue.
  void SetAdmissionCutoff(AdmissionTime cutoff) { queue_.SetAdmissionCutoff(cutoff); }
  void SetSlackUse(SlackUse slack_use) { queue_.set_slack_use(slack_use); }
  // While it is set, the node borrows nothing from its MachineLink.
  void set_is_limited_to_share(bool is_limited) { is_limited_to_share_ = is_limited; }
  // `handler` runs after each batch of sends.
  void SetProgressHandler(Callback<> handler) { on_progress_ = std::move(handler); }
  // `handler` must write to the flow of each peer; see LinkRateEstimator.
  void SetProbeHandler(Callback<> handler) { probe_peers_ = std::move(handler); }

  [[nodiscard]] double max_bytes_per_second() const { return max_bytes_per_second_; }
  // Returns the link's estimate if it is known to be slow, and otherwise its configured rate.
  [[nodiscard]] double GetConfirmedRate() const {
    return estimator_.IsLimitConfirmed() ? estimator_.bytes_per_second() : max_bytes_per_second_;
  }
  [[nodiscard]] bool IsAtFullRate() const { return estimator_.bytes_per_second() == max_bytes_per_second_; }
  [[nodiscard]] double GetSentByteCount() const { return sent_bytes_.Value(); }
  // Of the units and partial XORs within streams' reservations.
  [[nodiscard]] double reserved_byte_count() const { return reserved_byte_count_; }
  // Of retransmissions and probes at the link's full rate.
  [[nodiscard]] double overhead_byte_count() const { return overhead_byte_count_; }
  [[nodiscard]] TimePoint last_viewer_delivery_time() const { return last_viewer_delivery_time_; }
  // Of the flows to viewers that have stalled since that time.
  [[nodiscard]] int stalled_flow_count() const { return stalled_flow_count_; }

 private:
  struct PendingPoll {
    TimePoint time;
    Flow* flow = nullptr;
    std::weak_ptr<void> flow_token;
  };

  [[nodiscard]] bool MayBorrow() const;
  // Returns the rate at which the node has just borrowed, over that of its share.
  [[nodiscard]] double GetBorrowedRatio(TimePoint now) const;
  void ChargeLink(double byte_count, TimePoint now);
  void RecordProgress(const SendWindow::Progress& progress, const Flow& flow, TimePoint now);
  void Enqueue(Transfer& transfer);
  void SendBatch();
  void SendSlices();
  void SendSlice(Transfer& transfer, TimePoint now);
  void RecordWrite(Flow* flow, size_t length, TimePoint now);
  void SchedulePoll(Flow& flow, TimePoint now);
  void PollFlows();

  EventLoop& loop_;
  double max_bytes_per_second_;
  LinkRateEstimator estimator_;
  TokenBucket link_seconds_;
  std::optional<MachineLink> machine_link_;
  bool is_limited_to_share_ = false;
  bool is_borrowing_ = false;  // For the slice that is being charged.
  double borrowed_ratio_ = 0;  // At borrow_time_.
  TimePoint borrow_time_;
  WorkQueue queue_;
  std::deque<PendingPoll> pending_polls_;  // In time order.
  std::unique_ptr<Timer> pacing_timer_;
  std::unique_ptr<Timer> poll_timer_;
  Callback<> on_progress_ = [] {};
  Callback<> probe_peers_ = [] {};
  bool is_send_pending_ = false;
  double reserved_byte_count_ = 0;
  double overhead_byte_count_ = 0;
  TimePoint last_viewer_delivery_time_;
  int stalled_flow_count_ = 0;
  prometheus::Counter& sent_bytes_;
  prometheus::Counter& borrowed_bytes_;
  uint64_t last_transfer_id_ = 0;
  std::map<uint64_t, std::pair<std::unique_ptr<Transfer>, Callback<>>> owned_transfers_;
  Lifetime lifetime_;
};

}  // namespace stripecast
