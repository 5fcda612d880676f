#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/ids.h"
#include "protocol/group_config.h"

namespace stripecast {

namespace proto {
class CatalogStamp;
}  // namespace proto

struct SlotView {
  proto::NodeProperties properties;
  proto::NodeStatus status;      // The last one received; empty before the first.
  Duration peer_clock_offset{};  // See ClusterState::GetPeerClockOffset.
};

struct GroupView {
  proto::GroupConfig config;  // Includes the owner, its term and addresses, and the draining flag.
  bool is_owned = false;      // By this head-end. It stays set while etcd is down, until a newer term is seen.
  std::vector<SlotView> slots;
  SlotMask suspected_slots = 0;    // By a majority of the group, or the holder's own report shows that it cannot serve.
  SlotMask unreachable_slots = 0;  // No recent report has reached the owner.
  // Unreachable, and no reporting node hears it either. With half of the group down, no majority can suspect it.
  // It is 0 without any report, since the head-end itself may be cut off.
  SlotMask silent_slots = 0;
  SlotMask unrebuilt_slots = 0;  // The holder is rebuilding or catching up.
  // The holder serves, but its data may not cover the loss of another slot: it has yet to verify or repair files, or
  // its disk has failed.
  SlotMask unverified_slots = 0;
  bool has_spare = false;       // A live spare could take a suspected slot, or any slot if there is none.
  bool may_rebuild = false;     // A rebuild runs or a spare exists, or a node that could show either has yet to answer.
  bool awaits_reports = false;  // This head-end has just started, and several slots have yet to answer.
  bool is_config_outdated = false;  // Its nodes have a later one, as after a restore of etcd.
  proto::AdmissionStatus admission;
  // The name of a slot's holder without a public_url, or else of such a live spare; empty if there is none.
  std::string node_without_public_url;

  // Returns whether players can fetch from the nodes, also after a spare has taken a slot. If not, they use gateways.
  [[nodiscard]] bool HasPublicUrls() const { return node_without_public_url.empty(); }
  // Returns the slots that may be unable to serve.
  [[nodiscard]] SlotMask GetFaultySlots() const { return suspected_slots | unreachable_slots | unrebuilt_slots; }
  // Returns whether the group can serve all of its intact replicas without those slots.
  [[nodiscard]] bool IsReadable() const { return CanTolerate(GetFaultySlots()); }
  [[nodiscard]] bool CanTolerate(SlotMask faulty_slots) const {
    return GetErasureScheme(config).CanTolerate(faulty_slots);
  }
  // Returns how many more slots can fail without a loss or an interruption.
  [[nodiscard]] uint32_t CountTolerableFaults() const {
    return GetErasureScheme(config).CountTolerableFaults(GetUnreliableSlots());
  }
  // Returns 0 if the group has full redundancy.
  [[nodiscard]] SlotMask GetUnreliableSlots() const { return GetFaultySlots() | unverified_slots; }
};

// What a head-end knows about every group, also those of other owners. Reports are at most about 0.5 s old for owned
// groups and 1 s for others. To make a write conditional on ownership or assignments, see metadata/group_fence.h.
// References are valid until the current callback returns.
class ClusterView {
 public:
  virtual ~ClusterView() = default;

  // Returns false until the first read from etcd; there are no groups before that.
  [[nodiscard]] virtual bool IsLoaded() const = 0;
  // Returns whether the last attempt to read and write etcd has succeeded.
  [[nodiscard]] virtual bool IsMetadataAvailable() const = 0;
  // Returns the RPC address that this head-end advertises.
  [[nodiscard]] virtual std::string GetOwnAddress() const = 0;
  // Returns the stamp of this head-end's copy of the catalog.
  [[nodiscard]] virtual const proto::CatalogStamp& GetCatalogStamp() const = 0;
  // Indexes have gaps where groups were removed.
  [[nodiscard]] virtual const std::map<GroupIndex, GroupView>& GetGroups() const = 0;
  // Returns nullptr for an unknown group.
  [[nodiscard]] const GroupView* FindGroup(GroupIndex group) const {
    const auto it = GetGroups().find(group);
    return it == GetGroups().end() ? nullptr : &it->second;
  }
  // Returns true if etcd has a record of the removal, and GetGroups() lacks no group that may be the successor. Any
  // other unknown group may return after a loss of etcd.
  [[nodiscard]] virtual bool IsGroupRemoved(GroupIndex group) const = 0;
  // Returns the live head-ends, this one included, sorted by name.
  [[nodiscard]] virtual std::vector<proto::HeadendRecord> GetLiveHeadends() const = 0;

  // Returns the number of listed gateways, up or down.
  [[nodiscard]] virtual uint32_t GetGatewayCount() const = 0;

  // `observer(group, is_owned)` runs after this head-end has gained or lost a group. A new term is a loss followed by a
  // gain. After a loss, the group may no longer exist. The end of another head-end's term also counts as a loss.
  virtual void AddOwnershipObserver(Callback<GroupIndex, bool> observer) = 0;

  // `get_status` is called for each owned group about twice a second; every head-end sees the result in GroupView.
  virtual void SetAdmissionSource(std::function<proto::AdmissionStatus(GroupIndex)> get_status) = 0;
  // The owner removes a draining group only if every check succeeds. The error tells the operator what remains.
  // Checks run from the last added to the first, so a service releases the group before the services that it uses.
  virtual void AddRemovalCheck(std::function<Result<>(GroupIndex)> check) = 0;

  // Logs an event and lists it in every head-end's status. `type` is a snake_case name such as "spare_assigned".
  virtual void RecordEvent(const std::string& type, const std::string& message) = 0;
  // Counts, for every head-end's status, a start or resume that has failed with kUnavailable.
  virtual void RecordUnavailableStart() = 0;
};

}  // namespace stripecast
