#include "headend/recovery/catalog_restorer.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "headend/catalog/group_directory.h"
#include "headend/catalog/marker_merge.h"
#include "headend/recovery/marker_evidence.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "protocol/replica_marker.h"

namespace stripecast {
namespace {

using Draft = CatalogStore::Draft;

constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxConcurrentMerges = 256;

// A change is on a write quorum, so a read without the tolerated faults finds it even if another slot has lost its
// disk.
Result<> CheckSlotCount(const proto::GroupConfig& group, SlotMask slots) {
  if (GetErasureScheme(group).IsReadableFrom(std::popcount(slots))) return {};
  return MakeError(ErrorCode::kUnavailable, "{} of its nodes do not answer", group.slots_size() - std::popcount(slots));
}

// Of two titles with one name, the one with the greater rank keeps it.
auto GetNameRank(const proto::TitleRecord& title) {
  return std::pair(title.marker_epoch(), GetNamedVersion(title) != 0);
}

}  // namespace

struct CatalogRestorer::Scan {
  void AddMarker(proto::ReplicaMarker marker) {
    // Version 0 is that of an aborted ingest. A node may still have markers of its previous group.
    if (marker.title().version() == 0 || marker.replica().group() != group.group()) return;
    const auto [newest, is_first] =
        markers[TitleId{marker.title().title_id()}].try_emplace(ReplicaId{marker.replica().replica_id()});
    if (is_first || SupersedesMarker(marker, newest->second)) newest->second = std::move(marker);
  }

  proto::GroupConfig group;
  uint64_t epoch = 0;
  SlotMask read_slots = 0;
  std::optional<uint64_t> digest;    // Of the markers of the first slot that was read.
  proto::CatalogStamp known_groups;  // The union of the nodes' group directories.
  std::map<TitleId, std::map<ReplicaId, proto::ReplicaMarker>> markers;
};

void CatalogRestorer::RestoreUnknownGroups() {
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (group.is_owned && !context_.store.HasMarkersOfGroup(group.config.group_id()) &&
        running_groups_.insert(index).second) {
      attempts_.AddTask(RunAttempt(group.config));
    }
  }
}

Task<> CatalogRestorer::RunAttempt(proto::GroupConfig group) {
  const GroupIndex index = group.group();
  Scan scan{std::move(group), context_.store.state().stamp().epoch()};
  const Result<> restored = co_await RestoreGroup(scan);
  if (!restored) {
    spdlog::debug("cannot restore group {}: {}", index, restored.error().message);
    co_await SleepFor(context_.loop, kRetryDelay);
  } else if (const size_t count = context_.store.index().GetGroupContents(index).replicas.size(); count > 0) {
    context_.cluster.RecordEvent("catalog_restored",
                                 fmt::format("restored {} replicas from the nodes of group {}", count, index));
  }
  running_groups_.erase(index);
  co_return {};
}

Task<> CatalogRestorer::RestoreGroup(Scan& scan) {
  const std::set<GroupIndex> groups{scan.group.group()};
  auto accepting_slots = co_await detector_.ExchangeStamp(groups, /*includes_spares=*/false);
  if (!accepting_slots) co_return ForwardError(accepting_slots);
  const SlotMask fenced_slots = (*accepting_slots)[scan.group.group()];
  if (auto enough = CheckSlotCount(scan.group, fenced_slots); !enough) co_return enough;

  const auto permit = co_await scan_permits_.Acquire();
  TaskGroup tasks;
  for (SlotIndex slot = 0; std::cmp_less(slot, scan.group.slots_size()); ++slot) {
    if (!HasSlot(fenced_slots, slot)) continue;
    tasks.AddTask(ReadMarkers(scan, slot));
    // The other nodes usually have the same markers as the first, and then send none.
    if (!scan.digest) co_await tasks.WaitForResult();
  }
  co_await tasks.WaitForResult();
  Result<> result = CheckSlotCount(scan.group, scan.read_slots);

  while (result && !scan.markers.empty()) {
    for (size_t count = 0; count < kMaxConcurrentMerges && !scan.markers.empty(); ++count) {
      std::vector<proto::ReplicaMarker> markers;
      for (auto& [id, marker] : scan.markers.begin()->second) markers.push_back(std::move(marker));
      scan.markers.erase(scan.markers.begin());
      tasks.AddTask(MergeTitle(scan, std::move(markers)));
    }
    result = co_await tasks.WaitForResult();
    co_await SleepFor(context_.loop, Duration::zero());  // Titles that need no change do not wait for etcd.
  }
  if (!result) co_return result;

  proto::GroupEntry entry;
  entry.set_group(scan.group.group());
  entry.set_group_id(scan.group.group_id());
  SetProbeAddresses(scan.group, entry);
  MergeGroupEntry(scan.known_groups, entry);
  const CatalogStore::StateEdit add_group = [&store = context_.store, scan](CatalogStore::StateDraft& draft) {
    if (!store.HasMarkersOfGroup(scan.group.group_id())) {
      MergeStampContents(*draft.state.mutable_stamp(), scan.known_groups);
      draft.state.add_restored_group_ids(scan.group.group_id());
      if (std::popcount(scan.read_slots) < scan.group.slots_size()) {
        draft.state.add_partly_read_group_ids(scan.group.group_id());
      }
      draft.state.set_is_complete(false);
    }
    return store.CheckEpoch(scan.epoch);
  };
  co_return co_await CallAsync(&CatalogStore::UpdateState, context_.store, add_group);
}

Task<> CatalogRestorer::ReadMarkers(Scan& scan, SlotIndex slot) {
  uint64_t digest = 0;
  const std::function<void(proto::MarkerPage&)> add_page = [&scan, &digest](proto::MarkerPage& page) {
    for (auto& marker : *page.mutable_markers()) {
      digest ^= HashMarker(marker);
      scan.AddMarker(std::move(marker));
    }
    MergeStampContents(scan.known_groups, page.stamp());
  };
  const Result<> listed = co_await ListSlotMarkers(context_, scan.group, slot, add_page, scan.digest);
  if (listed) scan.read_slots |= GetSlotBit(slot);
  if (listed && !scan.digest) scan.digest = digest;
  co_return {};
}

Task<> CatalogRestorer::MergeTitle(const Scan& scan, std::vector<proto::ReplicaMarker> markers) {
  const uint64_t title_id = markers.front().title().title_id();
  std::string name = std::ranges::max_element(markers, {}, &proto::ReplicaMarker::revision)->title().name();
  uint64_t displaced_id = 0;
  if (const proto::TitleRecord* known = context_.store.FindById(TitleId{title_id})) {
    name = known->name();
    proto::TitleRecord merged = *known;
    MergeMarkers(merged, markers);
    if (!FinishEdit(*known, merged, scan.epoch)) co_return {};
  } else if (const proto::TitleRecord* other = context_.store.index().FindByExactName(name)) {
    proto::TitleRecord merged;
    MergeMarkers(merged, markers);
    if (GetNameRank(merged) <= GetNameRank(*other)) {
      name = FormatId(TitleId{title_id});
    } else {
      displaced_id = other->title_id();
      const CatalogStore::TitleEdit rename = [record = *other](Draft& draft) {
        draft.title = RenameTitle(record, draft.title.name());
        return Result<>();
      };
      const std::string new_name = FormatId(TitleId{displaced_id});
      Result<> renamed = co_await UpdateTitle(scan, new_name, rename);
      if (!renamed) co_return renamed;
    }
  }

  const auto shared_markers = std::make_shared<std::vector<proto::ReplicaMarker>>(std::move(markers));
  const CatalogStore::TitleEdit merge = [name, title_id, displaced_id, shared_markers](Draft& draft) -> Result<> {
    if (draft.title.revision() == 0 || draft.title.title_id() == displaced_id) {
      draft.title.Clear();
      draft.title.set_name(name);
      draft.title.set_title_id(title_id);
    }
    if (draft.title.title_id() != title_id) {
      return MakeError(ErrorCode::kUnavailable, "the name \"{}\" was taken during the restore", name);
    }
    MergeMarkers(draft.title, *shared_markers);
    return {};
  };
  co_return co_await UpdateTitle(scan, name, merge);
}

Task<> CatalogRestorer::UpdateTitle(const Scan& scan, const std::string& name, CatalogStore::TitleEdit edit) {
  return CallAsync(&CatalogStore::UpdateTitle, context_.store, name,
                   [&store = context_.store, epoch = scan.epoch, group_id = scan.group.group_id(),
                    edit = std::move(edit)](Draft& draft) -> Result<> {
                     if (auto same = store.CheckEpoch(epoch); !same) return same;
                     // The markers may have changed since another head-end finished the same restore.
                     return store.HasMarkersOfGroup(group_id) ? Result<>() : edit(draft);
                   });
}

}  // namespace stripecast
