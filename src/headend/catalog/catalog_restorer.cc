#include "headend/catalog/catalog_restorer.h"

namespace stripecast {
namespace {

constexpr Duration kPageTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kMaxConcurrentMerges = 256;

bool IsTombstone(const proto::ReplicaMarker& marker) { return marker.state() == proto::REPLICA_STATE_DELETED; }

}  // namespace

struct CatalogRestorer::Scan {
  void AddMarker(proto::ReplicaMarker marker) {
    if (marker.title().version() == 0) return;  // An aborted ingest.
    proto::ReplicaMarker& newest =
        markers[TitleId{marker.title().title_id()}][ReplicaId{marker.replica().replica_id()}];
    if (std::pair(IsTombstone(marker), marker.revision()) > std::pair(IsTombstone(newest), newest.revision())) {
      newest = std::move(marker);
    }
  }

  proto::GroupConfig group;
  std::shared_ptr<Outcome> outcome;
  Completion<> done;
  // In the catalog at the start. One that has left it since was deleted after its marker was read.
  std::set<ReplicaId> initial_replicas;
  std::map<TitleId, std::map<ReplicaId, proto::ReplicaMarker>> markers;
  int finished_slot_count = 0;
  std::vector<Error> errors;
};

void CatalogRestorer::RestoreUnknownGroups() {
  std::erase_if(next_attempt_times_, [&](const auto& item) { return item.second <= context_.loop.Now(); });
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.is_owned || context_.IsRestored(group) || next_attempt_times_.contains(index)) continue;
    next_attempt_times_[index] = TimePoint::max();
    const auto outcome = std::make_shared<Outcome>();
    RestoreGroup(group.config, outcome, lifetime_.Bind([this, index = index, outcome](const Result<>& result) {
      next_attempt_times_[index] = context_.loop.Now() + kRetryDelay;
      if (!result || outcome->restored_names.empty()) return;
      context_.cluster.RecordEvent(
          "catalog_restored",
          fmt::format("restored {} titles from the nodes of group {}, {} of them under their title ids",
                      outcome->restored_names.size(), index, outcome->renamed_names.size()));
    }));
  }
}

void CatalogRestorer::RestoreAllGroups(Completion<proto::RestoreReport> done) {
  // A copy from before etcd was replaced by a backup already matches the markers, so a merge would change nothing.
  context_.store.Refresh(lifetime_.Bind([this, done = std::move(done)](const Result<>& refreshed) mutable {
    if (!refreshed) return done(ForwardError(refreshed));
    MergeAllGroups(std::move(done));
  }));
}

void CatalogRestorer::MergeAllGroups(Completion<proto::RestoreReport> done) {
  const auto& groups = context_.cluster.GetGroups();
  if (groups.empty()) return done(MakeError(ErrorCode::kUnavailable, "no group has registered yet"));
  const auto outcome = std::make_shared<Outcome>();
  const auto on_restored =
      JoinCompletions(groups.size(), [outcome, done = std::move(done)](const Result<>& result) mutable {
        if (!result) return done(ForwardError(result));
        proto::RestoreReport report;
        report.set_restored_title_count(outcome->restored_names.size());
        for (const std::string& name : outcome->renamed_names) report.add_renamed_titles(name);
        done(std::move(report));
      });
  for (const auto& [index, group] : groups) RestoreGroup(group.config, outcome, on_restored);
}

void CatalogRestorer::RestoreReplica(const proto::GroupConfig& group, ReplicaId id, Completion<> done) {
  const auto scan = std::make_shared<Scan>(Scan{group, std::make_shared<Outcome>(), std::move(done), {id}});
  proto::GetMarkersRequest request;
  request.add_replica_ids(std::to_underlying(id));
  for (const auto& slot : group.slots()) ReadMarkers(scan, slot.internal_address(), request);
}

void CatalogRestorer::RestoreGroup(const proto::GroupConfig& group, std::shared_ptr<Outcome> outcome,
                                   Completion<> done) {
  const auto add_group = [this, group](proto::CatalogState& state) {
    if (std::ranges::count(state.restored_group_ids(), group.group_id()) != 0) return;
    state.add_restored_group_ids(group.group_id());
    if (group.is_adopted()) state.set_restore_time_unix_us(context_.loop.GetWallTime().time_since_epoch().count());
  };
  auto on_merged = [this, add_group, done = std::move(done)](const Result<>& result) mutable {
    if (!result) return done(result);
    context_.store.UpdateState(add_group, std::move(done));
  };
  const auto scan = std::make_shared<Scan>(Scan{group, std::move(outcome), std::move(on_merged)});
  for (const auto& [id, title] : context_.store.index().GetGroupContents(group.group()).replicas) {
    scan->initial_replicas.insert(id);
  }
  for (const auto& slot : group.slots()) ReadMarkers(scan, slot.internal_address(), proto::ListMarkersRequest());
}

void CatalogRestorer::ReadMarkers(const std::shared_ptr<Scan>& scan, const std::string& address,
                                  const google::protobuf::MessageLite& request) {
  auto on_page = [this, scan, address](Result<proto::MarkerPage> page) {
    if (page) {
      for (auto& marker : *page->mutable_markers()) scan->AddMarker(std::move(marker));
      proto::ListMarkersRequest next_request;
      next_request.set_after_replica_id(page->next_after_replica_id());
      if (next_request.after_replica_id() != 0) return ReadMarkers(scan, address, next_request);
    } else {
      scan->errors.push_back(page.error());
    }
    if (++scan->finished_slot_count < scan->group.slots_size()) return;
    if (scan->errors.size() <= 1) return MergeNextTitles(scan);
    scan->done(MakeError(ErrorCode::kUnavailable, "cannot restore group {}: {} of its nodes do not answer: {}",
                         scan->group.group(), scan->errors.size(), scan->errors.front().message));
  };
  context_.headend.rpc_client.Call<proto::MarkerPage>(address, request, kPageTimeout,
                                                      lifetime_.Bind(std::move(on_page)));
}

void CatalogRestorer::MergeNextTitles(const std::shared_ptr<Scan>& scan) {
  const size_t title_count = std::min(scan->markers.size(), kMaxConcurrentMerges);
  if (title_count == 0) return scan->done({});
  const auto on_merged = JoinCompletions(title_count, lifetime_.Bind([this, scan](const Result<>& result) {
    if (!result) return scan->done(result);
    MergeNextTitles(scan);
  }));
  for (size_t i = 0; i < title_count; ++i) {
    std::vector<proto::ReplicaMarker> markers;
    for (auto& [id, marker] : scan->markers.begin()->second) {
      if (scan->initial_replicas.contains(id) && context_.store.FindByReplica(id) == nullptr) {
        marker.set_state(proto::REPLICA_STATE_DELETED);
      }
      markers.push_back(std::move(marker));
    }
    scan->markers.erase(scan->markers.begin());
    MergeTitle(std::move(markers), *scan->outcome, on_merged);
  }
}

void CatalogRestorer::MergeTitle(std::vector<proto::ReplicaMarker> markers, Outcome& outcome, Completion<> done) {
  const TitleId id{markers.front().title().title_id()};
  const bool has_data = !std::ranges::all_of(markers, IsTombstone);
  std::string name = markers.front().title().name();
  if (const proto::TitleRecord* known = context_.store.FindById(id)) {
    name = known->name();
    proto::TitleRecord merged = *known;
    MergeMarkers(merged, markers);
    if (!FinishEdit(*known, merged)) return PostResult(context_.loop, std::move(done), Result<>());
  } else if (context_.store.FindByName(name) != nullptr) {
    if (has_data) outcome.renamed_names.insert(name);
    name = FormatId(id);
  }
  if (has_data) outcome.restored_names.insert(name);
  context_.store.UpdateTitle(
      name,
      [id, markers = std::move(markers)](CatalogStore::Draft& draft) -> Result<> {
        if (draft.title.revision() == 0) draft.title.set_title_id(std::to_underlying(id));
        if (TitleId{draft.title.title_id()} != id) {
          return MakeError(ErrorCode::kUnavailable, "the name \"{}\" was taken during the restore", draft.title.name());
        }
        MergeMarkers(draft.title, markers);
        return {};
      },
      std::move(done));
}

}  // namespace stripecast
