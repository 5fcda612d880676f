#include "node/scheduling/disk_scheduler.h"

#include "protocol/capacity.h"

namespace stripecast {
namespace {

// About 10 ms of reads of 1 MiB.
int ComputeQueueDepth(double disk_mib_s) { return static_cast<int>(std::clamp(disk_mib_s / 100, 6.0, 32.0)); }

}  // namespace

DiskScheduler::DiskScheduler(Runtime runtime, Disk& disk, double disk_mib_s, double disk_iops, Duration slack_guard,
                             EgressScheduler& egress)
    : loop_(runtime.loop),
      disk_(disk),
      egress_(egress),
      max_active_read_count_(ComputeQueueDepth(disk_mib_s)),
      disk_bytes_per_second_(disk_mib_s * (1 << 20)),
      read_overhead_bytes_(disk_bytes_per_second_ / GetDiskIops(disk_mib_s, disk_iops)),
      max_bytes_per_second_(std::min(disk_bytes_per_second_, egress.max_bytes_per_second())),
      queue_(max_bytes_per_second_, slack_guard, loop_.Now()),
      payload_meter_(max_bytes_per_second_, loop_.Now()),
      capacity_meter_(payload_meter_),
      device_read_bytes_(
          GetCounter(runtime.metrics, "device_read_bytes_total", "Piece bytes that were in no cache when read.")) {
  egress.SetProgressHandler(lifetime_.Bind([this] { StartOperations(); }));
}

DiskScheduler::OperationId DiskScheduler::Read(ReadRequest request, Completion<DiskRead> done) {
  const Priority priority = request.priority;
  const double disk_byte_count = static_cast<double>(request.length) + read_overhead_bytes_;
  const size_t byte_count =
      std::max(request.length, static_cast<size_t>(disk_byte_count * (max_bytes_per_second_ / disk_bytes_per_second_)));
  return Enqueue(priority, byte_count,
                 [this, byte_count, request = std::move(request), done = std::move(done)]() mutable {
                   excess_byte_count_ += static_cast<double>(byte_count - request.length);
                   ++active_read_count_;
                   disk_.Read(request.path, request.offset, request.length,
                              lifetime_.Bind([this, done = std::move(done)](Result<DiskRead> read) mutable {
                                --active_read_count_;
                                if (read && !read->was_cached) {
                                  device_read_bytes_.Increment(static_cast<double>(read->data.buffer.size()));
                                }
                                done(std::move(read));
                                StartOperations();
                              }));
                 });
}

void DiskScheduler::Acquire(size_t byte_count, Priority priority, Callback<> on_granted) {
  Enqueue(priority, byte_count,
          [this, on_granted = std::move(on_granted)]() mutable { loop_.Post(lifetime_.Bind(std::move(on_granted))); });
}

void DiskScheduler::SetPriority(OperationId id, const Priority& priority) {
  if (const auto entry = operations_.find(id); entry != operations_.end()) queue_.SetPriority(*entry->second, priority);
}

void DiskScheduler::Cancel(OperationId id) {
  if (const auto entry = operations_.extract(id)) queue_.Remove(*entry.mapped());
}

void DiskScheduler::MeasureServiceRate() {
  egress_.UpdateEstimate();
  was_busy_ = !std::exchange(was_queue_empty_, false) && !operations_.empty();
  read_efficiency_ = 1 - (std::exchange(excess_byte_count_, 0) / std::max(started_byte_count_, 1.0));
  // The link also carries data from caches, and a hop may read several pieces for one transfer.
  const double sent_bytes = egress_.GetSentByteCount() - std::exchange(sent_byte_count_, egress_.GetSentByteCount());
  const double payload_bytes = std::max(sent_bytes, std::exchange(started_byte_count_, 0));
  const double overhead_bytes =
      egress_.overhead_byte_count() - std::exchange(overhead_byte_count_, egress_.overhead_byte_count());
  payload_meter_.EndInterval(payload_bytes, was_busy_, loop_.Now());
  capacity_meter_.EndInterval(payload_bytes + overhead_bytes, was_busy_, loop_.Now());
  // The meters would remember a slow link for another 2 s, in which the node would shed streams that it can serve.
  if (egress_.GetConfirmedRate() < egress_.max_bytes_per_second()) was_link_slow_ = true;
  if (egress_.IsAtFullRate() && std::exchange(was_link_slow_, false)) {
    payload_meter_ = capacity_meter_ = ServiceRateMeter(max_bytes_per_second_, loop_.Now());
  }
  queue_.set_bytes_per_second(payload_meter_.rate_share() * max_bytes_per_second_);
  StartOperations();  // Nothing else may, if only background work has waited for CPU time.
}

void DiskScheduler::SetAdmissionCutoff(AdmissionTime cutoff) {
  queue_.SetAdmissionCutoff(cutoff);
  egress_.SetAdmissionCutoff(cutoff);
}

void DiskScheduler::SetSlackUse(SlackUse slack_use) {
  queue_.set_slack_use(slack_use);
  egress_.SetSlackUse(slack_use);
}

DiskScheduler::OperationId DiskScheduler::Enqueue(Priority priority, size_t byte_count, Callback<> start) {
  if (operations_.empty()) was_queue_empty_ = true;
  auto operation = std::make_unique<Operation>(WorkQueue::Job{priority, byte_count}, std::move(start));
  queue_.Insert(*operation);
  const OperationId id = operation->sequence;
  operations_.emplace(id, std::move(operation));
  StartOperations();
  return id;
}

void DiskScheduler::StartOperations() {
  while (!operations_.empty() && active_read_count_ < max_active_read_count_) {
    const TimePoint now = loop_.Now();
    WorkQueue::Job* const selected_job = queue_.SelectJob(now, !has_spare_cpu_time_ || has_spare_cpu_time_());
    if (selected_job == nullptr) {
      was_queue_empty_ = true;  // Work that is held back shows no limit of the disk or the link.
      return;
    }
    WorkQueue::Job& job = *selected_job;
    if (egress_.IsSaturated(job.priority)) return;
    queue_.Remove(job);
    queue_.RecordService(job, job.remaining_bytes, now);
    started_byte_count_ += static_cast<double>(job.remaining_bytes);
    operations_.extract(job.sequence).mapped()->start();
  }
}

}  // namespace stripecast
