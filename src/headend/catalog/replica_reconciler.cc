#include "headend/catalog/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/ingest_edits.h"
#include "headend/recovery/marker_evidence.h"
#include "metadata/group_fence.h"

namespace stripecast {
namespace {

constexpr Duration kRetryDelay = 1s;
// A mirror layer that takes longer continues on the node, and its request is repeated.
constexpr Duration kMirrorTimeout = 30s;
// Covers a viewer that has adopted a mirror level which its reservation does not show yet.
constexpr Duration kLayerReleaseDelay = 10s;

using Draft = CatalogStore::Draft;

// Returns whether `replica` retires, but may hold the only readable copy of a current part.
bool IsIndispensable(const CatalogContext& context, const proto::TitleRecord& title,
                     const proto::ReplicaRecord& replica) {
  return IsRetiring(replica) && IsCurrentPart(title, replica) &&
         std::ranges::none_of(ListServingReplicas(title, GetPartIndex(replica)),
                              [&](const auto* other) { return context.IsIntact(*other); });
}

// Returns whether `replica` retires although no replica serves its part, as after a group was abandoned.
bool HasLostSuccessor(const CatalogContext& context, const proto::TitleRecord& title,
                      const proto::ReplicaRecord& replica) {
  return IsRetiring(replica) && IsCurrentPart(title, replica) &&
         ListServingReplicas(title, GetPartIndex(replica)).empty() && context.CheckComplete();
}

// Returns what the release of `replica` depends on. The release of another replica does not change it, so all tracks of
// a copy can be released in one round.
auto GetReleaseInputs(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  std::vector<std::pair<ReplicaId, bool>> successors;
  for (const proto::ReplicaRecord* other : ListServingReplicas(title, GetPartIndex(replica)))
    successors.emplace_back(GetReplicaId(*other), other->is_damaged());
  return std::tuple(GetEpoch(title.revision()), title.current_version(), IsCurrentPart(title, replica),
                    FeedsPartialReplica(title, replica), std::move(successors), replica.SerializeAsString());
}

}  // namespace

void ReplicaReconciler::StartSteps() {
  const TimePoint now = context_.loop.Now();
  const auto& pending_replicas = context_.store.index().pending_replicas();
  std::erase_if(progress_, [&](const auto& item) { return !pending_replicas.contains(item.first); });
  for (const auto& [id, pending] : pending_replicas) {
    const auto& [title, replica] = std::tie(pending.title, *pending.record);
    const GroupView* group = context_.FindOwnedGroup(replica);
    if (group == nullptr) continue;
    if (IsCopying(replica) || IsWithdrawn(replica))
      copy_driver_.StartStep(TitleId{title->title_id()}, group->config.group());
    if (IsCopying(replica)) continue;
    const decltype(Progress::phase) phase(replica.state(), replica.write().renewal_count(),
                                          replica.info().mirror_level());
    Progress& progress = progress_.try_emplace(id, phase, now, now).first->second;
    if (std::exchange(progress.phase, phase) != phase) progress.phase_start_time = now;
    if (progress.next_step_time > now) continue;

    auto on_done = [this, id = id](const Result<>& result) {
      if (!result) spdlog::info("replica {}: {}", FormatId(id), result.error().message);
      if (const auto finished = progress_.find(id); finished != progress_.end()) {
        finished->second.phase_start_time = context_.loop.Now();
        finished->second.next_step_time = context_.loop.Now() + (result ? Duration() : kRetryDelay);
      }
    };
    if (StartStep(*title, replica, *group, now - progress.phase_start_time, lifetime_.Bind(on_done))) {
      progress.next_step_time = TimePoint::max();
    }
  }
}

bool ReplicaReconciler::StartStep(const proto::TitleRecord& title, const proto::ReplicaRecord& replica,
                                  const GroupView& group, Duration phase_age, Completion<> done) {
  if (IsWithdrawn(replica)) return ReleaseUnpinned(title, replica, group, std::move(done));
  if (IsWriting(replica)) {
    if (phase_age < context_.options.ingest_timeout) return false;
    ExpireIngest(replica, group, std::move(done));
  } else if (replica.target_mirror_level() != 0 && group.IsReadable()) {
    if (!marker_sender_.IsSendable(title, replica)) return false;
    BuildMirror(title, replica, group, std::move(done));
  } else if (IsReinstatementPending(title)) {
    const auto is_later_candidate = [&](const proto::ReplicaRecord& other) {
      return other.version() > replica.version() && MayBeReinstated(title, other);
    };
    if (!MayBeReinstated(title, replica) || std::ranges::any_of(title.replicas(), is_later_candidate) ||
        !context_.CheckComplete()) {
      return false;
    }
    checks_.AddTask(ResolveLostReplacement(group.config, GetReplicaId(replica), title.revision(), std::move(done)));
  } else if (HasLostSuccessor(context_, title, replica)) {
    const auto reinstate = [this](Draft& draft, proto::ReplicaRecord& current) {
      if (HasLostSuccessor(context_, draft.title, current)) current.set_state(proto::REPLICA_STATE_SERVING);
    };
    context_.UpdateReplica(GetReplicaId(replica), reinstate, std::move(done));
  } else {
    const bool has_expired_layers =
        IsServing(replica) && replica.retained_mirror_level() != 0 && phase_age >= kLayerReleaseDelay;
    return (has_expired_layers || replica.state() == proto::REPLICA_STATE_RETIRING) &&
           ReleaseUnpinned(title, replica, group, std::move(done));
  }
  return true;
}

bool ReplicaReconciler::ReleaseUnpinned(const proto::TitleRecord& title, const proto::ReplicaRecord& replica,
                                        const GroupView& group, Completion<> done) {
  const auto pins = context_.demand.GetReplicaPins(group.config.group(), GetReplicaId(replica));
  if (!pins ||
      (IsServing(replica) ? pins->max_mirror_level > replica.info().mirror_level()
                          : pins->reservation_count > 0 || replica.needs_marker_quorum() ||
                                FeedsPartialReplica(title, replica) || IsIndispensable(context_, title, replica))) {
    return false;
  }
  // Only the owner admits, so the pins are valid only if this head-end still is the owner.
  auto release = [owner_condition = MakeOwnerCondition(group.config), inputs = GetReleaseInputs(title, replica)](
                     Draft& draft, proto::ReplicaRecord& current) {
    if (GetReleaseInputs(draft.title, current) != inputs) return;
    draft.conditions.push_back(owner_condition);
    current.clear_retained_mirror_level();
    if (!IsServing(current)) current.set_state(proto::REPLICA_STATE_DELETED);
  };
  if (!IsRetiring(replica) || !IsCurrentPart(title, replica)) {
    context_.UpdateReplica(GetReplicaId(replica), std::move(release), std::move(done));
  } else {
    checks_.AddTask(UpdateAfterCheck(CheckSuccessorIsCommitted(context_, title, replica), GetReplicaId(replica),
                                     std::move(release), std::move(done)));
  }
  return true;
}

Task<> ReplicaReconciler::UpdateAfterCheck(Task<> check, ReplicaId id,
                                           std::function<void(Draft&, proto::ReplicaRecord&)> edit, Completion<> done) {
  Result<> result = co_await check;
  if (result) result = co_await CallAsync(&CatalogContext::UpdateReplica, context_, id, edit);
  PostResult(context_.loop, std::move(done), std::move(result));
  co_return {};
}

Task<> ReplicaReconciler::ResolveLostReplacement(proto::GroupConfig group, ReplicaId id, uint64_t revision,
                                                 Completion<> done) {
  const Result<bool> is_withdrawn = co_await IsWithdrawalStored(context_, std::move(group), id);
  if (!is_withdrawn) {
    PostResult(context_.loop, std::move(done), ForwardError(is_withdrawn));
    co_return {};
  }
  const auto resolve = [revision, is_withdrawn = *is_withdrawn](Draft& draft, proto::ReplicaRecord& replica) {
    if (draft.title.revision() != revision) return;
    if (is_withdrawn) return replica.clear_needs_marker_quorum();
    draft.title.set_current_version(replica.version());
    for (proto::ReplicaRecord& other : *draft.title.mutable_replicas()) {
      if (IsRetiring(other) && other.version() == replica.version() &&
          FindActiveReplica(draft.title, GetPartIndex(other), other.info().group()) == nullptr) {
        other.set_state(proto::REPLICA_STATE_SERVING);
      }
    }
  };
  context_.UpdateReplica(id, resolve, std::move(done));
  co_return {};
}

void ReplicaReconciler::ExpireIngest(const proto::ReplicaRecord& replica, const GroupView& group, Completion<> done) {
  const auto abort = [renewal_count = replica.write().renewal_count()](Draft& draft, proto::ReplicaRecord& current) {
    if (current.write().renewal_count() == renewal_count) AbortIngest(draft.title, current.ingest_id());
  };
  const ReplicaId id = GetReplicaId(replica);
  checks_.AddTask(UpdateAfterCheck(CheckReplicaIsUnpublished(context_, group.config, id), id, abort, std::move(done)));
}

void ReplicaReconciler::BuildMirror(const proto::TitleRecord& title, const proto::ReplicaRecord& replica,
                                    const GroupView& group, Completion<> done) {
  auto on_built = [this, id = GetReplicaId(replica), level = replica.target_mirror_level(),
                   assignment_hash = HashAssignments(group.config),
                   done = std::move(done)](const Result<>& result) mutable {
    if (!result && (result.error().code == ErrorCode::kTimeout || result.error().code == ErrorCode::kUnavailable)) {
      return done(result);
    }
    if (!result) spdlog::warn("cannot mirror replica {}: {}", FormatId(id), result.error().message);
    const auto finish = [this, level, assignment_hash, result](Draft& draft, proto::ReplicaRecord& current) {
      if (current.target_mirror_level() != level) return;
      if (!result) {
        RecordRefusedAddition(result.error(), current.info().group(), level, draft.title);
        return current.clear_target_mirror_level();
      }
      if (RequireAssignments(context_.cluster.FindGroup(current.info().group()), assignment_hash, draft)) {
        current.mutable_info()->set_mirror_level(level);
      }
    };
    context_.UpdateReplica(id, finish, std::move(done));
  };
  proto::BuildMirrorRequest request;
  *request.mutable_marker() = MakeMarker(title, replica);
  *request.mutable_stamp() = context_.store.state().stamp();
  request.set_faulty_slots(group.GetFaultySlots());
  context_.CallSlots(group.config, ~group.GetFaultySlots(), std::move(request), kMirrorTimeout,
                     lifetime_.Bind(std::move(on_built)));
}

}  // namespace stripecast
