#pragma once

#include <array>
#include <optional>

#include "node/push/group_load.h"
#include "node/push/pause_meter.h"
#include "node/reconstruction/data_path.h"
#include "node/scheduling/input_scheduler.h"

namespace stripecast {

// Measures a node's load, exchanges it with the group through the heartbeats, and applies the group's admission cutoff
// to the node's queues. Not thread-safe.
class LoadMonitor {
 public:
  // `on_measured` runs after each measurement. The referents must outlive the monitor.
  LoadMonitor(EventLoop& loop, Membership& membership, DataPath& data_path, const InputScheduler& input_scheduler,
              Callback<const proto::NodeLoad&> on_measured);
  LoadMonitor(const LoadMonitor&) = delete;
  LoadMonitor& operator=(const LoadMonitor&) = delete;
  ~LoadMonitor() { data_path_.disk_scheduler().SetBackgroundCondition(nullptr); }

  [[nodiscard]] const GroupLoad& group_load() const { return group_load_; }
  // Returns the class in which a scheduled unit of `slot` is reconstructed. Admission reserves reconstructions only for
  // a slot that has recently failed to serve viewers. For another, they use spare slack, or in a shortfall of most
  // slots only idle capacity.
  [[nodiscard]] WorkClass GetChainClass(SlotIndex slot) const;
  // See proto::UnitSlice::backlog_ms.
  [[nodiscard]] Duration EstimateStartupBacklog() const;
  // See proto::DeliveryStatus::has_startup_backlog. A backlog of playing streams counts too, since starts wait for it.
  [[nodiscard]] bool HasStartupBacklog() const;
  // Returns when the group last shed load or was late because of that, if that was recently.
  [[nodiscard]] std::optional<TimePoint> FindSheddingTime() const;
  // Returns the lowest admission cutoff since the group began to shed load, for as long as FindSheddingTime succeeds.
  [[nodiscard]] AdmissionTime lowest_cutoff() const { return lowest_cutoff_; }

 private:
  void Update();
  [[nodiscard]] proto::NodeLoad MeasureLoad(TimePoint now);
  [[nodiscard]] SlackUse ChooseSlackUse(const proto::NodeLoad& load, size_t unsuspected_slot_count) const;
  // Returns the slack that the streams which play on keep in a shortfall.
  [[nodiscard]] Duration GetShortfallSlack(TimePoint now) const;
  [[nodiscard]] Duration GetBacklog(WorkClass work_class) const;

  EventLoop& loop_;
  Membership& membership_;
  DataPath& data_path_;
  const InputScheduler& input_scheduler_;
  Callback<const proto::NodeLoad&> on_measured_;
  GroupLoad group_load_;
  PauseMeter pause_meter_;
  bool is_peer_late_ = false;
  TimePoint update_time_ = loop_.Now();
  double sent_byte_count_ = 0;                 // At update_time_.
  TimePoint empty_queue_time_ = update_time_;  // When no start, seek or stalled stream was last waiting.
  double egress_bytes_per_second_ = 0;
  double reserved_byte_count_ = 0;  // At update_time_.
  double reserved_bytes_per_second_ = 0;
  TimePoint excess_time_ = TimePoint::min();  // When work beyond a reservation was last waiting.
  TimePoint shortfall_end_time_;
  TimePoint slow_link_end_time_;
  TimePoint shedding_start_time_;
  std::optional<TimePoint> shedding_time_;
  AdmissionTime lowest_cutoff_ = kNoCutoff;
  std::array<TimePoint, kMaxGroupSize> fault_times_{};
  std::array<TimePoint, kMaxGroupSize> unreachable_times_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
