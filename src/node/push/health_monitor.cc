#include "node/push/health_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr double kMaxProbeRateShare = 0.7;
constexpr size_t kMaxFailureSurplus = 8;
// An excluded node has no reads that could fail. This exceeds the default spare_delay_s.
constexpr Duration kDiskFaultDuration = 20s;
constexpr int kMinStalledFlowCount = 8;
// A round trip, and the wait for the poll of a flow.
constexpr Duration kViewerProbeTimeout = 350ms;
// Only viewers that try the node again can show that a partition has ended.
constexpr Duration kPartitionDuration = 3s;

}  // namespace

HealthMonitor::HealthMonitor(const NodeContext& context, Membership& membership, const ReplicaStore& store,
                             DataPath& data_path, ViewerHandlers handlers)
    : loop_(context.runtime.loop),
      membership_(membership),
      egress_(data_path.egress()),
      handlers_(std::move(handlers)),
      max_bytes_per_second_(data_path.disk_scheduler().max_bytes_per_second()),
      probe_(context, membership, store, data_path) {}

void HealthMonitor::RecordRead(ReplicaId replica, UnitIndex unit, bool has_failed) {
  if (has_failed) {
    failed_units_.emplace(replica, unit);
  } else if (!failed_units_.empty()) {
    failed_units_.erase(failed_units_.begin());
  }
  if (failed_units_.size() < kMaxFailureSurplus) return;
  failed_units_.clear();
  disk_fault_end_time_ = loop_.Now() + kDiskFaultDuration;
}

void HealthMonitor::Update(const proto::NodeLoad& load) {
  const TimePoint now = loop_.Now();
  UpdateDetector(load, now);
  CheckViewerReachability(now);
  // A node that was replaced for its disk must not be reinstated merely because time has passed.
  if (membership_.GetSlot()) has_disk_fault_ = now < disk_fault_end_time_;

  const bool is_lagging = has_disk_fault_ || now < partition_end_time_ || detector_.is_lagging();
  if (std::exchange(is_lagging_, is_lagging) == is_lagging) return;
  membership_.SetLagging(is_lagging);
  if (!is_lagging) return spdlog::info("this node no longer lags");
  if (has_disk_fault_) return spdlog::warn("this node lags: most of its reads fail");
  if (now < partition_end_time_) return spdlog::warn("this node lags: it reaches no viewer");
  if (detector_.has_frequent_pauses())
    return spdlog::warn("this node lags: its process is paused for {:.0f}% of the time", 100 * load.pause_share());
  if (detector_.has_failed_probes()) return spdlog::warn("this node lags: it has failed two throughput probes");
  spdlog::warn("this node lags: it has a backlog of {:.1f} s at {:.0f}% of its configured rate", load.backlog_s(),
               100 * load.capacity_share());
}

void HealthMonitor::CheckViewerReachability(TimePoint now) {
  const int stall_count = egress_.stalled_flow_count();
  handled_stall_count_ = std::min(handled_stall_count_, stall_count);
  if (stall_count - handled_stall_count_ < kMinStalledFlowCount) return viewer_probe_time_.reset();
  const std::vector<proto::NodeLoad> peer_loads = membership_.ListPeerLoads();
  if (2 * std::ranges::count(peer_loads, 0U, &proto::NodeLoad::reachable_slot_mask) >= std::ssize(peer_loads)) {
    // These stalls say nothing about this node, also if its connections recover later than those of its peers.
    handled_stall_count_ = stall_count;
    return viewer_probe_time_.reset();
  }
  // The stalled viewers may have lost their own network, while no unit happened to be due for the others.
  if (!viewer_probe_time_ || egress_.last_viewer_delivery_time() > *viewer_probe_time_) {
    viewer_probe_time_ = now;
    return handlers_.probe_viewers();
  }
  if (now - *viewer_probe_time_ < kViewerProbeTimeout) return;
  handled_stall_count_ = stall_count;
  partition_end_time_ = now + kPartitionDuration;
  viewer_probe_time_.reset();
  handlers_.on_partitioned();
}

void HealthMonitor::UpdateDetector(const proto::NodeLoad& load, TimePoint now) {
  const SlotMask own_slot = membership_.GetSlot().transform(GetSlotBit).value_or(0);
  const SlotMask suspected_slots = membership_.GetSuspectedSlots();
  const GroupLayout layout = GetGroupLayout(membership_.GetGroupConfig());
  std::vector<proto::NodeLoad> peer_loads = membership_.ListPeerLoads();
  detector_.Update({.load = load,
                    .peer_loads = peer_loads,
                    .is_suspected = membership_.GetLastSuspicionTime() >= std::exchange(update_time_, now),
                    .can_be_excluded = layout.scheme().CountTolerableFaults(suspected_slots & ~own_slot) > 0},
                   now);

  // While its viewers exclude as many other slots as admission has reserved for, they need all of this node.
  const bool is_needed = layout.IsReserveInUse(suspected_slots) && (suspected_slots & own_slot) == 0;
  // A node that has just been replaced may have heard only from its successor, which sends nothing yet.
  const int min_peer_count = own_slot != 0 ? 1 : GetMajority(membership_.GetGroupConfig().slots_size());
  if (!detector_.NeedsProbe(now) || std::ssize(peer_loads) < min_peer_count || is_needed) return;
  // In a shortfall of the group, any node would fail the probe, and excluding one would add to the others' load.
  if (!detector_.is_lagging() && load.is_late() &&
      2 * std::ranges::count_if(peer_loads, &proto::NodeLoad::is_late) > std::ssize(peer_loads))
    return;
  std::ranges::sort(peer_loads, {}, &proto::NodeLoad::egress_bytes_per_second);
  probe_.Start(std::min<double>(kMaxProbeRateShare * max_bytes_per_second_,
                                peer_loads[peer_loads.size() / 2].egress_bytes_per_second()),
               [this](bool has_passed) { detector_.RecordProbe(has_passed); });
}

}  // namespace stripecast
