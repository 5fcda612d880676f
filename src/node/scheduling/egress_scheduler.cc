#include "node/scheduling/egress_scheduler.h"

#include <bit>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

// How far the scheduler may run ahead of the link. It must stay below the queue of a switch port or shaper,
// and above the usual lateness of a timer.
constexpr double kBurstSeconds = 0.016;
// Whatever runs ahead waits in that queue, in front of the first units of seeks. Only a node that is catching up
// therefore uses this part of the burst. See journal/startup-latency.md.
constexpr double kCatchUpBurstSeconds = 0.006;
constexpr Duration kCatchUpDuration = 100ms;
// The time that one slice may occupy the link, and the pause between sends on a saturated link.
constexpr double kSliceSeconds = 0.004;
constexpr Duration kSaturatedBacklog = 25ms;
constexpr size_t kMinSliceLength = 8192;
// A slice's framing and short last packet, and the acknowledgements of a slice that arrives from a peer.
constexpr double kSliceOverheadBytes = 200;

}  // namespace

EgressScheduler::Transfer::Transfer(EgressScheduler& scheduler, TransferOptions options)
    : Job{.priority = options.priority}, scheduler_(scheduler), options_(std::move(options)) {}

EgressScheduler::Transfer::~Transfer() {
  scheduler_.queue_.Remove(*this);
  const auto [begin, end] = scheduler_.blocked_transfers_.equal_range(options_.channel);
  const auto entry = std::find_if(begin, end, [this](const auto& candidate) { return candidate.second == this; });
  if (entry != end) scheduler_.blocked_transfers_.erase(entry);
}

void EgressScheduler::Transfer::AddBytes(size_t byte_count) {
  const bool was_idle = remaining_bytes == 0;
  remaining_bytes += byte_count;
  if (was_idle) scheduler_.Enqueue(*this);
}

EgressScheduler::EgressScheduler(Runtime runtime, double link_mbit, Duration slack_guard)
    : loop_(runtime.loop),
      bytes_per_second_(GetLinkGoodput(link_mbit) / 8),
      link_bytes_(bytes_per_second_, bytes_per_second_ * kBurstSeconds, loop_.Now()),
      queue_(bytes_per_second_, slack_guard, loop_.Now()),
      socket_backlog_(bytes_per_second_, loop_.Now()),
      pacing_timer_(loop_.CreateTimer([this] { SendBatch(); })),
      sent_bytes_(GetCounter(runtime.metrics, "egress_bytes_total", "Payload sent to viewers, peers and clients.")),
      backoff_seconds_(GetCounter(runtime.metrics, "egress_backoff_seconds_total",
                                  "Link time left to data that was late in sockets.")) {}

void EgressScheduler::SendPaced(size_t byte_count, Priority priority, std::function<void(size_t, size_t)> send_slice,
                                Callback<> on_sent) {
  const uint64_t id = ++last_transfer_id_;
  const auto count_slice = [this, id, byte_count, send_slice = std::move(send_slice)](size_t offset, size_t length) {
    send_slice(offset, length);
    if (offset + length == byte_count) owned_transfers_.extract(id).mapped().second();
  };
  auto transfer = std::make_unique<Transfer>(
      *this,
      TransferOptions{.priority = priority, .slice_length = LimitSliceLength(byte_count), .send_slice = count_slice});
  transfer->AddBytes(byte_count);
  owned_transfers_.try_emplace(id, std::move(transfer), std::move(on_sent));
}

void EgressScheduler::RecordControlPacket(TimePoint now, size_t length) {
  link_bytes_.Consume(static_cast<double>(length), now);
}

size_t EgressScheduler::LimitSliceLength(size_t preferred_length) const {
  const auto max_length = static_cast<size_t>(bytes_per_second_ * kSliceSeconds);
  return std::min(preferred_length, std::max(kMinSliceLength, std::bit_floor(max_length)));
}

void EgressScheduler::Enqueue(Transfer& transfer) {
  queue_.Insert(transfer);
  if (!std::exchange(is_send_pending_, true)) loop_.Post(lifetime_.Bind([this] { SendBatch(); }));
}

bool EgressScheduler::IsSaturated(const Priority& priority) const {
  return queue_.GetBacklog(priority) >= kSaturatedBacklog;
}

void EgressScheduler::BeginCatchUp() { catch_up_end_time_ = loop_.Now() + kCatchUpDuration; }

void EgressScheduler::SendBatch() {
  SendSlices();
  on_progress_();
}

void EgressScheduler::SendSlices() {
  // One clock reading for the whole call bounds it to one burst, so that sockets are read in between.
  const TimePoint now = loop_.Now();
  socket_backlog_.PollSamples(now);
  while (WorkQueue::Job* const job = queue_.SelectJob(now)) {
    const double min_balance = now < catch_up_end_time_ ? 0 : bytes_per_second_ * kCatchUpBurstSeconds;
    if (link_bytes_.GetBalance(now) <= min_balance) {
      return pacing_timer_->StartAt(now + link_bytes_.GetDelay(min_balance + (bytes_per_second_ * kSliceSeconds), now));
    }
    auto& transfer = static_cast<Transfer&>(*job);
    if (transfer.options_.channel != nullptr && transfer.options_.channel->IsBlocked()) {
      WaitForChannel(transfer);
    } else {
      SendSlice(transfer, now);
    }
  }
  is_send_pending_ = false;
}

void EgressScheduler::SendSlice(Transfer& transfer, TimePoint now) {
  const TransferOptions& options = transfer.options_;
  const size_t length = std::min(transfer.remaining_bytes, options.slice_length);
  const double wire_length = static_cast<double>(length) + kSliceOverheadBytes;
  const double charged_length = wire_length / socket_backlog_.GetRateShare(now);
  link_bytes_.Consume(charged_length, now);
  backoff_seconds_.Increment((charged_length - wire_length) / bytes_per_second_);
  if (options.path) socket_backlog_.RecordSlice(*options.channel, length, *options.path, now);
  queue_.RecordService(transfer, length, now);
  sent_bytes_.Increment(static_cast<double>(length));
  transfer.remaining_bytes -= length;
  if (transfer.remaining_bytes == 0) queue_.Remove(transfer);
  const auto send_slice = options.send_slice;  // A copy, since the call may destroy the transfer.
  send_slice(std::exchange(transfer.offset_, transfer.offset_ + length), length);
}

void EgressScheduler::WaitForChannel(Transfer& transfer) {
  Channel* const channel = transfer.options_.channel;
  queue_.Remove(transfer);
  blocked_transfers_.emplace(channel, &transfer);
  channel->WaitUnblocked([this, channel] {
    while (const auto entry = blocked_transfers_.extract(channel)) Enqueue(*entry.mapped());
  });
}

}  // namespace stripecast
