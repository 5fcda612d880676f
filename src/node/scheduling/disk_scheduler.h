#pragma once

#include <map>
#include <memory>

#include "io/disk/disk.h"
#include "io/runtime.h"
#include "node/scheduling/egress_scheduler.h"
#include "node/scheduling/service_rate_meter.h"

namespace stripecast {

// Orders a node's disk operations by WorkQueue. Few are in flight at once, so that an urgent read never waits behind a
// long queue in the kernel.
//
// The queue and the meters count a read as the bytes that max_bytes_per_second delivers in the disk's time for it,
// which includes 1 / disk_iops, but at least as its length.
//
// Reads also wait while the link is saturated. A backlog of seconds therefore waits here, where it takes no memory, and
// data is sent while it is still in the processor's cache. Not thread-safe.
class DiskScheduler {
 public:
  using OperationId = uint64_t;  // Never 0.

  struct ReadRequest {
    std::string path;
    uint64_t offset = 0;
    size_t length = 0;
    Priority priority;
  };

  DiskScheduler(Runtime runtime, Disk& disk, double disk_mib_s, double disk_iops, Duration slack_guard,
                EgressScheduler& egress);

  OperationId Read(ReadRequest request, Completion<DiskRead> done);
  // Runs `on_granted` when a write of `byte_count` bytes, which the caller performs itself, has its turn.
  void Acquire(size_t byte_count, Priority priority, Callback<> on_granted);
  // Both ignore an operation that is not waiting.
  void SetPriority(OperationId id, const Priority& priority);
  void Cancel(OperationId id);

  // Updates the rate from which the queue predicts. Call about five times a second.
  void MeasureServiceRate();
  // Both apply to the link's queue too; see WorkQueue.
  void SetAdmissionCutoff(AdmissionTime cutoff);
  void SetSlackUse(SlackUse slack_use);
  // Rebuilds and idle work start only while `has_spare_cpu_time` returns true, or while it is null.
  void SetBackgroundCondition(std::function<bool()> has_spare_cpu_time) {
    has_spare_cpu_time_ = std::move(has_spare_cpu_time);
  }

  [[nodiscard]] const WorkQueue& queue() const { return queue_; }
  // Returns the configured rate of the link or the disk, whichever is less.
  [[nodiscard]] double max_bytes_per_second() const { return max_bytes_per_second_; }
  // Returns the share of that rate which the node achieves, including what it retransmits to congested viewers.
  // While work is waiting, the link's estimate bounds it, because reads and writes to sockets can run ahead of a slow
  // link for seconds.
  [[nodiscard]] double GetCapacityShare() const {
    if (!was_busy_) return capacity_meter_.rate_share();
    return std::min(capacity_meter_.rate_share(), egress_.GetConfirmedRate() / max_bytes_per_second_);
  }
  // Returns the bytes of the reads that began in the last measured interval, over what they counted as.
  [[nodiscard]] double read_efficiency() const { return read_efficiency_; }

 private:
  struct Operation : WorkQueue::Job {
    Callback<> start;
  };

  OperationId Enqueue(Priority priority, size_t byte_count, Callback<> start);
  void StartOperations();

  EventLoop& loop_;
  Disk& disk_;
  EgressScheduler& egress_;
  int max_active_read_count_;
  double disk_bytes_per_second_;
  double read_overhead_bytes_;  // What the disk transfers in 1 / disk_iops.
  double max_bytes_per_second_;
  WorkQueue queue_;
  std::function<bool()> has_spare_cpu_time_;
  std::map<OperationId, std::unique_ptr<Operation>> operations_;
  int active_read_count_ = 0;
  ServiceRateMeter payload_meter_;
  ServiceRateMeter capacity_meter_;
  bool was_busy_ = false;          // Throughout the last measured interval.
  bool was_link_slow_ = false;     // Since the link last had its full rate.
  bool was_queue_empty_ = true;    // Since the last measurement.
  double started_byte_count_ = 0;  // Since the last measurement.
  double excess_byte_count_ = 0;   // The part of that by which reads counted as more than their lengths.
  double read_efficiency_ = 1;
  double sent_byte_count_ = 0;      // At the last measurement.
  double overhead_byte_count_ = 0;  // At the last measurement.
  prometheus::Counter& device_read_bytes_;
  Lifetime lifetime_;
};

}  // namespace stripecast
