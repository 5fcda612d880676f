#include "node/scheduling/egress_scheduler.h"

#include <bit>
#include <cmath>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

// How far the scheduler may run ahead of the link. It must stay below the queue of a switch port or shaper,
// and above the usual lateness of a timer.
constexpr double kBurstSeconds = 0.014;
// The time that one slice may occupy the link, and the pause between sends on a saturated link.
constexpr double kSliceSeconds = 0.004;
// Bounds the pause after bytes that were charged at a rate which has since recovered.
constexpr double kMaxDeficitSeconds = 0.1;
constexpr Duration kSaturatedBacklog = 25ms;
constexpr double kBorrowAveragingSeconds = 0.1;
constexpr size_t kMinSliceLength = 8192;
constexpr size_t kMaxProbeLength = size_t{64} << 10;
// A slice's framing and short last packet, and the acknowledgements of a slice that arrives from a peer.
constexpr double kSliceOverheadBytes = 200;
constexpr Duration kStallTimeout = 1s;

}  // namespace

void EgressScheduler::Flow::SetExpectedRate(double bytes_per_second) {
  const double link_rate = scheduler_.max_bytes_per_second_;
  window_.SetExpectedRate(bytes_per_second > 0 ? std::min(bytes_per_second, link_rate) : link_rate);
}

void EgressScheduler::Flow::RecordProbe(size_t length) {
  scheduler_.overhead_byte_count_ += static_cast<double>(length);
  scheduler_.RecordWrite(this, length, scheduler_.loop_.Now());
}

bool EgressScheduler::Flow::IsStalled() const { return window_.GetStallDuration() >= kStallTimeout; }

bool EgressScheduler::Flow::CanSend() {
  if (is_blocked_()) {
    wait_unblocked_(lifetime_.Bind([this] { ResumeTransfers(); }));
    return false;
  }
  if (window_.IsFull() && waiting_transfers_.empty()) window_.Refresh(get_statistics_());
  return !window_.IsFull();
}

void EgressScheduler::Flow::Poll(TimePoint now) {
  if (now >= next_poll_time_) {
    const bool was_stalled = IsStalled();
    const SendWindow::Progress progress = window_.Update(get_statistics_(), now);
    scheduler_.RecordProgress(progress, *this, now);
    if (IsStalled()) next_poll_time_ = now + (kStallTimeout / 4);
    if (IsStalled() && !was_stalled && !is_peer_) ++scheduler_.stalled_flow_count_;
    if (progress.is_late) late_duration_ += progress.duration;
    if ((progress.is_late || IsStalled() != was_stalled) && on_delay_changed_) on_delay_changed_();
    if (!window_.IsFull() && !is_blocked_()) ResumeTransfers();
  }
  if (!window_.is_idle()) scheduler_.SchedulePoll(*this, now);
}

void EgressScheduler::Flow::ResumeTransfers() {
  for (Transfer* transfer : std::exchange(waiting_transfers_, {})) scheduler_.Enqueue(*transfer);
}

EgressScheduler::Transfer::Transfer(EgressScheduler& scheduler, TransferOptions options)
    : Job{.priority = options.priority}, scheduler_(scheduler), options_(std::move(options)) {}

EgressScheduler::Transfer::~Transfer() {
  if (options_.flow != nullptr && !is_queued && remaining_bytes > 0)
    std::erase(options_.flow->waiting_transfers_, this);
  scheduler_.queue_.Remove(*this);
}

void EgressScheduler::Transfer::AddBytes(size_t byte_count) {
  scheduler_.queue_.SetRemainingBytes(*this, remaining_bytes + byte_count);
  if (remaining_bytes == byte_count) scheduler_.Enqueue(*this);
}

EgressScheduler::EgressScheduler(Runtime runtime, double link_mbit, Duration slack_guard,
                                 std::optional<MachineLink> machine_link)
    : loop_(runtime.loop),
      max_bytes_per_second_(GetLinkGoodput(link_mbit) / 8),
      estimator_(max_bytes_per_second_, loop_.Now()),
      link_seconds_(1, kBurstSeconds, loop_.Now()),
      machine_link_(machine_link),
      queue_(max_bytes_per_second_, slack_guard, loop_.Now()),
      pacing_timer_(loop_.CreateTimer([this] { SendBatch(); })),
      poll_timer_(loop_.CreateTimer([this] { PollFlows(); })),
      sent_bytes_(GetCounter(runtime.metrics, "egress_bytes_total", "Payload sent to viewers, peers and clients.")),
      borrowed_bytes_(GetCounter(runtime.metrics, "borrowed_bytes_total",
                                 "Bytes sent beyond the node's share of its machine's link.")) {}

void EgressScheduler::SendPaced(size_t byte_count, Priority priority, std::function<void(size_t, size_t)> send_slice,
                                Callback<> on_sent) {
  const uint64_t id = ++last_transfer_id_;
  const auto count_slice = [this, id, byte_count, send_slice = std::move(send_slice)](size_t offset, size_t length) {
    send_slice(offset, length);
    if (offset + length == byte_count) owned_transfers_.extract(id).mapped().second();
  };
  auto transfer = std::make_unique<Transfer>(
      *this, TransferOptions{.priority = priority, .max_slice_length = byte_count, .send_slice = count_slice});
  transfer->AddBytes(byte_count);
  owned_transfers_.try_emplace(id, std::move(transfer), std::move(on_sent));
}

void EgressScheduler::RecordControlPacket(TimePoint now, size_t length) {
  ChargeLink(static_cast<double>(length), now);
  estimator_.RecordOverhead(static_cast<double>(length));
}

size_t EgressScheduler::LimitSliceLength(size_t preferred_length) const {
  const auto max_length = static_cast<size_t>(estimator_.bytes_per_second() * kSliceSeconds);
  return std::min(preferred_length, std::max(kMinSliceLength, std::bit_floor(max_length)));
}

size_t EgressScheduler::GetProbeLength() const {
  return std::min(kMaxProbeLength, static_cast<size_t>(estimator_.bytes_per_second() * kSliceSeconds / 2) + 1);
}

bool EgressScheduler::IsSaturated(const Priority& priority) const {
  if (!machine_link_) return queue_.HasBacklogBefore(priority, kSaturatedBacklog);
  // The queue predicts from the node's share, but drains faster while it borrows.
  return queue_.HasBacklogBefore(priority,
                                 FromSeconds(ToSeconds(kSaturatedBacklog) * (1 + GetBorrowedRatio(loop_.Now()))));
}

// Late viewers may be the first sign of a slow link, which the estimator can measure only within the node's share.
bool EgressScheduler::MayBorrow() const {
  return machine_link_ && !is_limited_to_share_ && IsAtFullRate() && !estimator_.are_viewers_late();
}

double EgressScheduler::GetBorrowedRatio(TimePoint now) const {
  return borrowed_ratio_ * std::exp(-ToSeconds(now - borrow_time_) / kBorrowAveragingSeconds);
}

void EgressScheduler::ChargeLink(double byte_count, TimePoint now) {
  if (machine_link_) machine_link_->ChargeBytes(byte_count, now);
  if (std::exchange(is_borrowing_, false)) {
    borrowed_bytes_.Increment(byte_count);
    borrowed_ratio_ = GetBorrowedRatio(now) + (byte_count / max_bytes_per_second_ / kBorrowAveragingSeconds);
    borrow_time_ = now;
    return;
  }
  const double max_seconds = link_seconds_.GetBalance(now) + kMaxDeficitSeconds;
  link_seconds_.Consume(std::min(byte_count / estimator_.bytes_per_second(), max_seconds), now);
}

void EgressScheduler::RecordProgress(const SendWindow::Progress& progress, const Flow& flow, TimePoint now) {
  // A lower estimate counts delivered bytes, so it already leaves room for retransmissions.
  if (estimator_.bytes_per_second() == max_bytes_per_second_) {
    ChargeLink(progress.retransmitted_bytes, now);
    overhead_byte_count_ += progress.retransmitted_bytes;
  }
  // An unreachable receiver says nothing about the link's rate.
  if (!flow.IsStalled()) estimator_.RecordProgress(progress, flow.is_peer_);
  if (!flow.is_peer_ && progress.delivered_bytes > 0) {
    last_viewer_delivery_time_ = now;
    stalled_flow_count_ = 0;
  }
}

void EgressScheduler::Enqueue(Transfer& transfer) {
  queue_.Insert(transfer);
  if (!std::exchange(is_send_pending_, true)) loop_.Post(lifetime_.Bind([this] { SendBatch(); }));
}

void EgressScheduler::SendBatch() {
  PollFlows();
  SendSlices();
  on_progress_();
}

void EgressScheduler::SendSlices() {
  // One clock reading for the whole call bounds it to one burst, so that sockets are read in between.
  const TimePoint now = loop_.Now();
  while (WorkQueue::Job* const job = queue_.SelectJob(now)) {
    const bool is_share_spent = link_seconds_.GetBalance(now) <= 0;
    if (const WorkClass work_class = job->priority.work_class;
        is_share_spent && !(MayBorrow() && machine_link_->CanBorrow(work_class, now))) {
      const TimePoint retry_time = MayBorrow() ? machine_link_->GetRetryTime(work_class) : TimePoint::max();
      return pacing_timer_->StartAt(std::min(retry_time, now + link_seconds_.GetDelay(kSliceSeconds, now)));
    }
    auto& transfer = static_cast<Transfer&>(*job);
    if (Flow* const flow = transfer.options_.flow; flow != nullptr && !flow->CanSend()) {
      queue_.Remove(transfer);
      flow->waiting_transfers_.push_back(&transfer);
    } else {
      is_borrowing_ = is_share_spent;
      SendSlice(transfer, now);
    }
  }
  is_send_pending_ = false;
}

void EgressScheduler::SendSlice(Transfer& transfer, TimePoint now) {
  const TransferOptions& options = transfer.options_;
  size_t length = LimitSliceLength(std::min(transfer.remaining_bytes, options.max_slice_length));
  if (options.flow != nullptr) length = std::min(length, options.flow->window_.GetLength() / 2);
  RecordWrite(options.flow, length, now);
  queue_.RecordService(transfer, length, now);
  if (transfer.priority.work_class < WorkClass::kExcess) reserved_byte_count_ += static_cast<double>(length);
  sent_bytes_.Increment(static_cast<double>(length));
  if (length == transfer.remaining_bytes) queue_.Remove(transfer);
  queue_.SetRemainingBytes(transfer, transfer.remaining_bytes - length);
  const auto send_slice = options.send_slice;  // A copy, since the call may destroy the transfer.
  send_slice(std::exchange(transfer.offset_, transfer.offset_ + length), length);
}

void EgressScheduler::RecordWrite(Flow* flow, size_t length, TimePoint now) {
  ChargeLink(static_cast<double>(length) + kSliceOverheadBytes, now);
  estimator_.RecordOverhead(kSliceOverheadBytes);
  if (flow == nullptr) return;
  if (flow->window_.is_idle()) {
    SchedulePoll(*flow, now);
    // Short messages since the last poll are no evidence that the viewer is still reachable.
    if (!flow->is_peer_) flow->window_.SkipDeliveredBytes(flow->get_statistics_());
  }
  if (estimator_.are_viewers_late()) flow->window_.LimitInitialRate(flow->congested_bytes_per_second_, now);
  flow->window_.RecordWrite(length, now);
}

void EgressScheduler::SchedulePoll(Flow& flow, TimePoint now) {
  pending_polls_.push_back({now + SendWindow::kPollInterval, &flow, flow.lifetime_.GetToken()});
  if (!poll_timer_->IsRunning()) poll_timer_->StartAt(pending_polls_.back().time);
}

void EgressScheduler::PollFlows() {
  const TimePoint now = loop_.Now();
  for (; !pending_polls_.empty() && pending_polls_.front().time <= now; pending_polls_.pop_front()) {
    if (!pending_polls_.front().flow_token.expired()) pending_polls_.front().flow->Poll(now);
  }
  // On a busy link, each batch of sends polls the flows that are due.
  if (!pending_polls_.empty() && !poll_timer_->IsRunning()) poll_timer_->StartAt(pending_polls_.back().time);
  if (estimator_.Update(now)) probe_peers_();
  if (machine_link_ && !IsAtFullRate()) machine_link_->SuspendBorrowing(now);
  queue_.set_bytes_per_second(estimator_.bytes_per_second());
}

}  // namespace stripecast
