#pragma once

#include <map>
#include <memory>

#include "io/disk.h"
#include "io/runtime.h"
#include "node/scheduling/egress_scheduler.h"

namespace stripecast {

// Orders a node's disk operations by WorkQueue. Few are in flight at once, so that an urgent read never waits behind a
// long queue in the kernel.
//
// Reads also wait while the link is saturated. A backlog of seconds therefore waits here, where it takes no memory, and
// data is sent while it is still in the processor's cache. Not thread-safe.
class DiskScheduler {
 public:
  struct ReadRequest {
    std::string path;
    uint64_t offset = 0;
    size_t length = 0;
    Priority priority;
    std::weak_ptr<void> owner;  // The read is dropped once this expires.
  };

  DiskScheduler(Runtime runtime, Disk& disk, double disk_mib_s, Duration slack_guard, EgressScheduler& egress);

  void Read(ReadRequest request, Completion<DiskRead> done);
  // Runs `on_granted` when a write of `byte_count` bytes, which the caller performs itself, has its turn.
  void Acquire(size_t byte_count, Priority priority, Callback<> on_granted);

  // Late timers show that the node is short of CPU time. Work that can wait then does, so that the first units of seeks
  // and starts go first on the processor as they do on the link.
  void RecordTimerDelay(Duration delay);
  [[nodiscard]] TimePoint cpu_overload_end_time() const { return cpu_overload_end_time_; }

  [[nodiscard]] Duration GetBacklog(WorkClass work_class) const {
    return queue_.GetBacklog({work_class, TimePoint::max()});
  }
  // Returns whether a scheduled unit will have clearly less slack than the guard, which bursts of seeks do not cause.
  [[nodiscard]] bool IsBehindSchedule() const;
  // Returns how long the next unit of a stream that starts now may wait here, behind other starts or playing streams.
  [[nodiscard]] Duration EstimateStartupBacklog() const;
  // Returns for how long some read has been in progress without a gap.
  [[nodiscard]] Duration GetBusyTime(TimePoint now) const {
    return active_read_count_ > 0 ? now - busy_start_time_ : 0s;
  }
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  // Returns the configured rate of the link or the disk, whichever is less.
  [[nodiscard]] double GetMaxBytesPerSecond() const { return std::min(bytes_per_second_, egress_.bytes_per_second()); }
  [[nodiscard]] double GetDeviceReadByteCount() const { return device_read_bytes_.Value(); }

 private:
  struct Operation : WorkQueue::Job {
    Callback<> start;
  };

  void Enqueue(Priority priority, size_t byte_count, Callback<> start);
  void StartOperations();

  EventLoop& loop_;
  Disk& disk_;
  EgressScheduler& egress_;
  double bytes_per_second_;
  WorkQueue queue_;
  std::map<uint64_t, std::unique_ptr<Operation>> operations_;  // By sequence.
  int active_read_count_ = 0;
  TimePoint busy_start_time_;
  TimePoint cpu_overload_end_time_;
  std::unique_ptr<Timer> deferral_timer_;
  prometheus::Counter& device_read_bytes_;
  Lifetime lifetime_;
};

}  // namespace stripecast
