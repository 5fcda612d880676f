#pragma once

#include <set>
#include <span>

#include "auth/key_ring.h"
#include "base/recent_counter.h"
#include "base/time.h"
#include "headend/cluster/cluster_view.h"
#include "metadata/cluster_records.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {

// How often a head-end reads etcd, writes its heartbeat, and polls its nodes and the other head-ends.
constexpr Duration kControlInterval = 500ms;
// A node or head-end is unreachable when its last report is older than this.
constexpr Duration kReportTimeout = 2s;
// A head-end whose polls are further apart has been paused.
constexpr Duration kMaxPollGap = kControlInterval + (kReportTimeout / 2);

// A running node that no head-end polls registers within this time.
constexpr Duration kMaxRegistrationDelay = 4s;

struct NodeObservation {
  proto::NodeReport report;
  TimePoint receive_time;
  std::optional<TimePoint> direct_receive_time;  // Of the last report that no other head-end relayed.
};

struct Spare {
  proto::NodeProperties properties;
  proto::StorageStatus storage;
};

// Everything that one head-end knows about the cluster: the input of every decision in this directory.
struct ClusterState {
  // Returns the last report of a reachable node, and otherwise nullptr.
  [[nodiscard]] const proto::NodeReport* FindReport(NodeId id, TimePoint now) const;
  // Returns the reports of the reachable holders of the slots of `config` that know of that group.
  [[nodiscard]] std::vector<const proto::NodeReport*> GetGroupReports(const proto::GroupConfig& config,
                                                                      TimePoint now) const;
  // Returns whether a majority of those holders answers this head-end directly.
  [[nodiscard]] bool CanReachMajority(const proto::GroupConfig& config, TimePoint now) const;
  [[nodiscard]] int CountReachableSlots(const proto::GroupConfig& config, TimePoint now) const;
  // Also requires a read quorum, which resumes need, unless the group has too few working nodes for one.
  [[nodiscard]] bool CanServeGroup(const proto::GroupConfig& config, TimePoint now) const;
  // Returns the recorded group that a node says it belongs to; nullptr for a spare or if etcd has no such group.
  [[nodiscard]] const proto::GroupConfig* FindReportedGroup(const proto::NodeReport& report) const;

  // Returns the groups that have not been removed.
  [[nodiscard]] std::vector<const proto::GroupConfig*> GetGroupConfigs() const;
  // Returns whether `config` names this process, is not being removed, and lacks nothing that its nodes have reported.
  [[nodiscard]] bool OwnsGroup(const proto::GroupConfig& config) const;
  // Returns whether a node of the group has reported a change that `config` lacks.
  [[nodiscard]] bool LacksReportedChange(const proto::GroupConfig& config) const;
  // Returns whether a node of the group has a later version or term than `config`, unless that node has long been
  // silent.
  [[nodiscard]] bool IsConfigOutdated(const proto::GroupConfig& config) const;
  // Fails with kUnavailable while a node or the catalog's stamp shows a group or a version that `records` lacks.
  [[nodiscard]] Result<> CheckNoGroupIsMissing(TimePoint now) const;
  // Also fails while this head-end has yet to hear the nodes that could show one.
  [[nodiscard]] Result<> CheckGroupsAreCurrent(TimePoint now) const;
  // Fails with kUnavailable while a running spare may be missing from GetSpares, as after a loss of etcd.
  [[nodiscard]] Result<> CheckSparesAreKnown(TimePoint now) const;
  // Returns whether `report` names a group that the catalog has never listed, and that cannot be adopted because other
  // groups have taken its index or too many of its nodes.
  [[nodiscard]] bool IsFormationLost(const proto::NodeReport& report) const;
  // Returns whether the node would refuse new tokens of this head-end, or this head-end those of the node.
  [[nodiscard]] bool HasOtherKeys(const proto::NodeReport& report) const;
  // Returns whether the node's clock is so far ahead that tickets of this head-end expire there at once, or nearly.
  [[nodiscard]] bool HasLaterClock(const proto::NodeReport& report) const;
  [[nodiscard]] bool RefusesViewers(const proto::NodeReport& report) const {
    return HasOtherKeys(report) || HasLaterClock(report) || report.has_expired_certificate();
  }
  // Fails with kUnavailable if more slot holders reject this head-end's credentials than accept them.
  [[nodiscard]] Result<> CheckCredentialsAreAccepted(TimePoint now) const;
  // Returns how far the median clock of the other nodes in `reports` is ahead of this head-end's. A maintenance period
  // of `slot` is recorded by that clock, which every owner can read.
  [[nodiscard]] Duration GetPeerClockOffset(const proto::SlotAssignment& slot,
                                            std::span<const proto::NodeReport* const> reports) const;
  // Returns whether the stamp has a mount point of an earlier disk of `node`, which `node` lacks.
  [[nodiscard]] bool LacksListedMount(const proto::NodeProperties& node) const;
  // Returns the reachable nodes that no group needs, the least recently assigned or registered first, but those
  // with known damage, or on a machine in maintenance, last.
  [[nodiscard]] std::vector<Spare> GetSpares(TimePoint now) const;

  // A head-end is dead when two reads of etcd show no new heartbeat and it has answered no poll for 2 s, or when its
  // heartbeat alone is absent for about 8 s. Heartbeats age only with rounds in which this head-end has read and
  // written etcd, so an outage of etcd, or a pause of this process, changes nothing.
  [[nodiscard]] bool HasRecentHeartbeat(const std::string& name, TimePoint now) const;
  // A head-end that most nodes reject counts as dead too, unless they reject every other one as well.
  [[nodiscard]] bool IsHeadendLive(const std::string& name, TimePoint now) const;
  [[nodiscard]] bool HasOtherAcceptedHeadend(const std::string& name, TimePoint now) const;
  // Like IsHeadendLive, but while etcd is unavailable it goes by the head-end's responses.
  [[nodiscard]] bool IsHeadendUp(const std::string& name, TimePoint now) const;
  // Returns the time since the last response of the head-end `name`, or since `start_time`.
  [[nodiscard]] Duration GetHeadendSilence(const std::string& name, TimePoint now) const;

  // Returns whether this process has just been paused for so long that reports may have timed out meanwhile.
  [[nodiscard]] bool HasJustWoken(TimePoint now) const {
    return now - last_poll_time.value_or(now) > kMaxPollGap || (wake_time && now - *wake_time < kReportTimeout);
  }

  proto::HeadendRecord self;
  const KeyRing* keys = nullptr;
  std::function<WallTime()> get_wall_time;
  TimePoint start_time;
  uint32_t reserved_faults = 0;  // See HeadendOptions.
  ClusterRecords records;
  bool is_metadata_available = false;
  TimePoint last_read_time;        // Of `records` from etcd.
  TimePoint metadata_return_time;  // When is_metadata_available last became true.
  std::map<NodeId, NodeObservation> nodes;
  std::map<NodeId, TimePoint> rejected_poll_times;  // Of the nodes whose last answer has refused the token.
  // For each group, when a node that does not answer polls last reported it as readable in a registration.
  std::map<GroupIndex, TimePoint> readable_report_times;
  // The spares and rebuilding nodes that have neither a recent report nor a failed poll, as after a start or a pause of
  // this process.
  std::set<NodeId> awaited_nodes;
  // Its group directory may list groups that `records` has lost, and removals that `records` does not have yet.
  std::function<const proto::CatalogStamp&()> get_catalog_stamp = proto::CatalogStamp::default_instance;
  std::map<std::string, TimePoint> headend_response_times;
  std::map<std::string, TimePoint> machine_down_times;  // See RecordDownMachines.
  std::map<GroupIndex, proto::AdmissionStatus> admission;
  std::optional<TimePoint> last_poll_time;  // Of the other head-ends.
  std::optional<TimePoint> wake_time;       // The end of the last pause of this process.
  RecentCounter unavailable_starts;
  std::map<std::string, uint32_t> peer_unavailable_counts;  // The same count, by the name of each other head-end.
};

// Returns whether the node has files of an abandoned group that a new slot must not erase; see proto::FileRetention.
bool HasRetainedFiles(const proto::NodeReport& report);

// Returns whether the data directory of `node` is at or below `mount_point`, but on the file system of an ancestor.
bool LacksMount(const proto::NodeProperties& node, const std::string& mount_point);

// Returns how long a majority of the group has suspected the current holder of `slot`; zero if it does not. `reports`
// is from ClusterState::GetGroupReports.
Duration GetSuspicionDuration(const proto::GroupConfig& config, int slot,
                              std::span<const proto::NodeReport* const> reports);

}  // namespace stripecast
