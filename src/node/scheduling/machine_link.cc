#include "node/scheduling/machine_link.h"

#include "io/loop_tasks.h"
#include "protocol/capacity.h"

namespace stripecast {
namespace {

using std::chrono::nanoseconds;

// Borrowers fill the link only to this share, so that the queue of its switch port drains.
constexpr double kMaxUtilization = 0.9;
// How far the clock may be ahead when a node borrows. With the siblings' own bursts, it must stay below that queue.
// Viewers that borrow keep the clock above the limit of rebuilds, and so go first on the whole machine.
constexpr Duration kMaxViewerBacklog = 6ms;
constexpr Duration kMaxRebuildBacklog = 4ms;
constexpr Duration kBorrowedBurst = 2ms;
// Reserved shares can exceed kMaxUtilization for any time, which must not delay borrowing afterwards.
constexpr Duration kMaxBacklog = 100ms;
constexpr Duration kSuspensionDuration = 1s;
constexpr double kPacerBurstSeconds = 0.014;

std::optional<Duration> GetBacklogLimit(WorkClass work_class) {
  if (work_class < WorkClass::kExcess) return kMaxViewerBacklog;
  return work_class == WorkClass::kRebuild ? std::optional(kMaxRebuildBacklog) : std::nullopt;
}

int64_t ToNanoseconds(TimePoint time) { return nanoseconds(time.time_since_epoch()).count(); }

// Sets `clock` to `get_value(clock)`, unless that is earlier.
void AdvanceClock(std::atomic<int64_t>& clock, const auto& get_value) {
  int64_t value = clock.load(std::memory_order_relaxed);
  while (!clock.compare_exchange_weak(value, std::max(value, get_value(value)), std::memory_order_relaxed)) {
  }
}

}  // namespace

std::optional<MachineLink> MachineLink::Create(const NodeOptions& options, TimePoint now) {
  if (options.machine_link_clock == nullptr) return std::nullopt;
  std::atomic<int64_t>& clock = *options.machine_link_clock;
  // Such a value is from before a reboot, which has restarted the monotonic clock.
  if (clock > ToNanoseconds(now + (2 * kSuspensionDuration))) clock = 0;
  return MachineLink(clock, kMaxUtilization * GetLinkGoodput(options.machine_link_mbit) / 8);
}

void MachineLink::ChargeBytes(double byte_count, TimePoint now) {
  const auto cost = static_cast<int64_t>(byte_count / bytes_per_second_ * 1e9);
  AdvanceClock(*clock_, [&](int64_t value) {
    return std::min(std::max(value, ToNanoseconds(now)) + cost, ToNanoseconds(now + kMaxBacklog));
  });
}

void MachineLink::SuspendBorrowing(TimePoint now) {
  AdvanceClock(*clock_, [&](int64_t /*value*/) { return ToNanoseconds(now + kSuspensionDuration); });
}

bool MachineLink::CanBorrow(WorkClass work_class, TimePoint now) const {
  const std::optional<Duration> limit = GetBacklogLimit(work_class);
  return limit && ReadClock() < now + *limit;
}

TimePoint MachineLink::GetRetryTime(WorkClass work_class) const {
  const std::optional<Duration> limit = GetBacklogLimit(work_class);
  return limit ? ReadClock() - *limit + kBorrowedBurst : TimePoint::max();
}

TimePoint MachineLink::ReadClock() const {
  return TimePoint(std::chrono::floor<Duration>(nanoseconds(clock_->load(std::memory_order_relaxed))));
}

RebuildPacer::RebuildPacer(EventLoop& loop, MachineLink link, double link_mbit)
    : loop_(loop),
      link_(link),
      reserved_bytes_(GetLinkGoodput(link_mbit) / 8, GetLinkGoodput(link_mbit) / 8 * kPacerBurstSeconds, loop.Now()) {}

Task<> RebuildPacer::AcquireBytes(size_t byte_count) {
  TimePoint now = loop_.Now();
  while (reserved_bytes_.GetBalance(now) <= 0 && !link_.CanBorrow(WorkClass::kRebuild, now)) {
    const Duration delay = std::min(reserved_bytes_.GetDelay(1, now), link_.GetRetryTime(WorkClass::kRebuild) - now);
    co_await SleepFor(loop_, delay);
    now = loop_.Now();
  }
  if (reserved_bytes_.GetBalance(now) > 0) reserved_bytes_.Consume(static_cast<double>(byte_count), now);
  link_.ChargeBytes(static_cast<double>(byte_count), now);
  co_return {};
}

}  // namespace stripecast
