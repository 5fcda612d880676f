#include "node/scheduling/disk_scheduler.h"

namespace stripecast {
namespace {

constexpr int kMaxActiveReadCount = 6;
constexpr Duration kCpuOverloadTimerDelay = 15ms;
constexpr Duration kCpuOverloadDuration = 100ms;
constexpr Duration kDeferralInterval = 20ms;
constexpr Duration kCatchUpBacklog = 1200ms;
constexpr Duration kSlackGuardTolerance = 300ms;
// A second unit is due after about this time, so it overtakes the units of streams that have a full buffer.
constexpr Duration kSecondUnitLeadTime = 2s;
// A longer backlog may, on another node or after a failover, age until such a unit no longer overtakes it.
constexpr Duration kMaxOvertakenBacklog = 700ms;

}  // namespace

DiskScheduler::DiskScheduler(Runtime runtime, Disk& disk, double disk_mib_s, Duration slack_guard,
                             EgressScheduler& egress)
    : loop_(runtime.loop),
      disk_(disk),
      egress_(egress),
      bytes_per_second_(disk_mib_s * (1 << 20)),
      queue_(GetMaxBytesPerSecond(), slack_guard, loop_.Now()),
      deferral_timer_(loop_.CreateTimer([this] { StartOperations(); })),
      device_read_bytes_(
          GetCounter(runtime.metrics, "device_read_bytes_total", "Piece bytes that were in no cache when read.")) {
  egress.SetProgressHandler(lifetime_.Bind([this] { StartOperations(); }));
}

void DiskScheduler::Read(ReadRequest request, Completion<DiskRead> done) {
  const Priority priority = request.priority;
  const size_t length = request.length;
  Enqueue(priority, length, [this, request = std::move(request), done = std::move(done)]() mutable {
    if (request.owner.expired()) return;
    if (active_read_count_++ == 0) busy_start_time_ = loop_.Now();
    disk_.Read(request.path, request.offset, request.length,
               lifetime_.Bind([this, owner = request.owner, done = std::move(done)](Result<DiskRead> read) mutable {
                 --active_read_count_;
                 if (read && !read->was_cached) {
                   device_read_bytes_.Increment(static_cast<double>(read->data.buffer.size()));
                 }
                 if (!owner.expired()) done(std::move(read));
                 StartOperations();
               }));
  });
}

void DiskScheduler::Acquire(size_t byte_count, Priority priority, Callback<> on_granted) {
  Enqueue(priority, byte_count,
          [this, on_granted = std::move(on_granted)]() mutable { loop_.Post(lifetime_.Bind(std::move(on_granted))); });
}

void DiskScheduler::RecordTimerDelay(Duration delay) {
  if (delay > kCpuOverloadTimerDelay) cpu_overload_end_time_ = loop_.Now() + kCpuOverloadDuration;
}

bool DiskScheduler::IsBehindSchedule() const { return !queue_.HasSlack(loop_.Now() - kSlackGuardTolerance); }

Duration DiskScheduler::EstimateStartupBacklog() const {
  return std::max({GetBacklog(WorkClass::kStartup),
                   queue_.GetBacklog({WorkClass::kScheduled, loop_.Now() + kSecondUnitLeadTime}),
                   GetBacklog(WorkClass::kScheduled) - kMaxOvertakenBacklog});
}

void DiskScheduler::Enqueue(Priority priority, size_t byte_count, Callback<> start) {
  auto operation = std::make_unique<Operation>(WorkQueue::Job{priority, byte_count}, std::move(start));
  queue_.Insert(*operation);
  const uint64_t sequence = operation->sequence;
  operations_.emplace(sequence, std::move(operation));
  StartOperations();
}

void DiskScheduler::StartOperations() {
  while (!operations_.empty() && active_read_count_ < kMaxActiveReadCount) {
    const TimePoint now = loop_.Now();
    const WorkQueue::Job* const job = queue_.SelectJob(now);
    if (egress_.IsSaturated(job->priority)) {
      if (GetBacklog(WorkClass::kScheduled) > kCatchUpBacklog) egress_.BeginCatchUp();
      return;
    }
    if (now < cpu_overload_end_time_ && queue_.IsDeferrable(*job, now)) {
      return deferral_timer_->StartAfter(kDeferralInterval);
    }
    queue_.Remove(*job);
    queue_.RecordService(*job, job->remaining_bytes, loop_.Now());
    operations_.extract(job->sequence).mapped()->start();
  }
}

}  // namespace stripecast
