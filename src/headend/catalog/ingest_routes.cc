#include "headend/catalog/ingest_routes.h"

#include <absl/strings/numbers.h>

#include <bit>

#include "base/hash.h"
#include "headend/catalog/ingest_edits.h"
#include "headend/catalog/part_validation.h"
#include "headend/catalog/refresh.pb.h"
#include "headend/catalog/title_copy.h"
#include "headend/catalog/track_edits.h"
#include "headend/cluster/command_order.h"
#include "headend/jobs/job_store.h"
#include "headend/placement/placement.h"
#include "metadata/group_fence.h"
#include "protocol/auxiliary_kinds.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"
#include "protocol/proto_json.h"
#include "protocol/title_identity.h"
#include "protocol/title_name.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

using Draft = CatalogStore::Draft;

constexpr Duration kRefreshTimeout = 1s;

enum class IngestId : uint64_t {};

Result<uint64_t> GetIngestId(const ApiCall& call) {
  const auto id = ParseId<IngestId>(call.GetParameter("ingest_id"));
  if (!id) return ForwardError(id);
  if (*id == IngestId{}) return MakeError(ErrorCode::kInvalidArgument, "ingest_id must not be zero");
  return std::to_underlying(*id);
}

// A restored snapshot of etcd can list such a group as active, until its removal is applied again.
bool IsBeingRemoved(const CatalogContext& context, GroupIndex group) {
  const proto::GroupEntry* entry = FindGroupEntry(context.store.state().stamp(), group);
  return entry != nullptr && entry->is_removed();
}

// Returns the seed of each group's copy that serves every intact track of the current revision. It may lack a damaged
// one, which cannot be copied, and which an addition then repairs.
std::map<GroupIndex, uint64_t> ListCurrentSeeds(const proto::TitleRecord& title, const ReplicaPredicate& is_intact) {
  PartSet intact_parts;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsServing(replica) && is_intact(replica)) intact_parts.set(GetPartIndex(replica));
  }
  std::map<GroupIndex, uint64_t> seeds;
  for (const TitleCopy& copy : ListActiveCopies(title)) {
    const PartSet parts = copy.GetParts(IsServing);
    if (parts.any() && (intact_parts & ~parts).none()) seeds[copy.group] = copy.seed;
  }
  return seeds;
}

// Turns `request` into one that repairs the current version, which its earlier attempt has published, if necessary.
void ConvertToRepair(const proto::TitleInfo& current, proto::BeginIngestRequest& request) {
  request.clear_replace();
  request.clear_base_version();
  request.clear_source_sha256s();
  for (const auto& rendition : current.renditions()) request.add_source_sha256s(rendition.source_sha256());
}

// A restore of the catalog can have given the title of a backup another name.
bool IsIdOfOtherTitle(const CatalogStore& store, uint64_t title_id, const proto::TitleRecord& title) {
  const auto has_id = [title_id](const auto& entry) { return entry.second.title_id() == title_id; };
  return title_id != title.title_id() &&
         (store.FindById(TitleId{title_id}) != nullptr || std::ranges::any_of(store.uncommitted_titles(), has_id));
}

Result<Json> ReportExistingTitle(const proto::TitleRecord& title) {
  proto::IngestGrant grant;
  *grant.mutable_existing_title() = *FindCurrentVersion(title);
  return ConvertMessageToJson(grant);
}

Result<Json> HandleRenew(const ApiCall& call, Draft& draft) {
  const auto id = GetIngestId(call);
  if (const auto renewed = id ? RenewIngest(draft.title, *id) : ForwardError(id); !renewed)
    return ForwardError(renewed);
  return Json::object();
}

Result<Json> HandleAbort(const ApiCall& call, Draft& draft) {
  const auto id = GetIngestId(call);
  if (!id) return ForwardError(id);
  AbortIngest(draft.title, *id);
  return Json::object();
}

}  // namespace

IngestRoutes::IngestRoutes(const CatalogContext& context, RollbackDetector& detector, MarkerSender& marker_sender)
    : context_(context), detector_(detector), marker_sender_(marker_sender) {
  AddRoute("POST", {"/ingests", ListFieldNames(proto::BeginIngestRequest())}, Role::kIngest,
           std::bind_front(&IngestRoutes::HandleBegin, this));
  AddRoute("POST", "/ingests/{ingest_id}/renew", Role::kIngest, HandleRenew);
  AddRoute("POST",
           {"/ingests/{ingest_id}/publish", ListFieldNames(proto::PublishIngestRequest()), {"job_id", "lease_id"}},
           Role::kIngest, std::bind_front(&IngestRoutes::HandlePublish, this));
  AddRoute("POST", {"/ingests/{ingest_id}/replicas", ListFieldNames(proto::AddIngestReplicasRequest())}, Role::kIngest,
           std::bind_front(&IngestRoutes::HandleAddReplicas, this));
  AddRoute("POST", {"/track-removals", ListFieldNames(proto::RemoveTracksRequest())}, Role::kIngest,
           std::bind_front(&IngestRoutes::HandleRemoveTracks, this));
  AddRoute("POST", "/confirmation", Role::kIngest, [this](const ApiCall& /*call*/, Draft& draft) -> Result<Json> {
    if (draft.title.current_version() == 0) return context_.store.ExplainMissingTitle(draft.title.name());
    return ConvertMessageToJson(*FindCurrentVersion(draft.title));
  });
  AddRoute("DELETE", "/ingests/{ingest_id}", Role::kIngest, HandleAbort);
  AddRoute("DELETE", {"", {}, {"version"}}, Role::kAdmin, std::bind_front(&IngestRoutes::HandleDelete, this));
  context.headend.rpc_server.AddMethod<proto::RefreshCatalogRequest>(
      Role::kServer, [this](const auto& /*request*/, const RpcResponder& responder) {
        context_.store.Refresh([responder](const Result<>& refreshed) {
          refreshed ? responder.Reply(proto::Empty()) : responder.Fail(ForwardError(refreshed));
        });
      });
}

void IngestRoutes::AddRoute(const std::string& method, ApiEndpoint endpoint, Role role, const Handler& handler) {
  const bool changes_version = endpoint.pattern.empty() || endpoint.pattern.ends_with("/publish") ||
                               endpoint.pattern == "/track-removals" || endpoint.pattern == "/confirmation";
  endpoint.pattern.insert(0, "/v1/titles/{name}");
  context_.headend.api.AddRoute(method, endpoint, role, [this, handler, changes_version](const ApiCall& call) {
    if (!call.GetParameter("job_id").empty() || !call.GetParameter("lease_id").empty())
      return job_publications_.AddTask(PublishForJob(call));
    EditTitle(call, handler, changes_version);
  });
}

Task<> IngestRoutes::PublishForJob(ApiCall call) {
  uint64_t lease_id = 0;
  if (call.GetParameter("job_id").empty() || !absl::SimpleAtoi(call.GetParameter("lease_id"), &lease_id)) {
    call.Fail(MakeError(ErrorCode::kInvalidArgument, R"(the parameters must be a "job_id" and an integer "lease_id")"));
    co_return {};
  }
  JobStore jobs(context_.headend.store);
  const std::string job_id = call.GetParameter("job_id");
  const auto stored = co_await jobs.ReadJob(job_id, context_.loop.GetWallTime().time_since_epoch() / 1s);
  if (const Result<> authorized = stored ? AuthorizePublication(stored->job, lease_id) : ForwardError(stored);
      !authorized) {
    const Error& error = authorized.error();
    const ErrorCode code = error.code == ErrorCode::kNotFound ? ErrorCode::kPermissionDenied : error.code;
    call.Fail(MakeError(code, "cannot publish: {}", error.message));
    co_return {};
  }
  // The catalog's transaction also records the publication in the job, and fails if the job has changed since it was
  // read. The edit runs again after any failed condition, and cannot tell a change of the job from one of the catalog,
  // so it gives up after a few runs. The client then repeats the call, which reads the job again.
  const Handler publish = [this, stored = *stored, run_count = std::make_shared<int>()](const ApiCall& request,
                                                                                        Draft& draft) -> Result<Json> {
    constexpr int kMaxRunCount = 4;
    if (++*run_count > kMaxRunCount)
      return MakeError(ErrorCode::kUnavailable, "the job or the catalog has changed during the publication; retry");
    Result<Json> response = HandlePublish(request, draft);
    const proto::TitleInfo* version = FindCurrentVersion(draft.title);
    if (!response || version == nullptr) return response;
    Job job = stored.job;
    RecordPublication(job, version->version(), FindAuxiliaryTrack(*version, proto::TrackInfo::IFRAMES).has_value());
    const Transaction replacement = JobStore::MakeReplacement(stored, job);
    draft.conditions.push_back(replacement.conditions.front());
    draft.mutation = replacement.mutations.front();
    return response;
  };
  EditTitle(call, publish, /*changes_version=*/true);
  co_return {};
}

void IngestRoutes::EditTitle(const ApiCall& call, const Handler& handler, bool changes_version) {
  const auto name = std::make_shared<std::string>(call.GetParameter("name"));
  if (const auto valid = ValidateTitleName(*name); !valid) return call.Fail(ForwardError(valid));
  // A call that names a version or an ingest may be a repetition, for a title that has been deleted since.
  const bool is_repeatable = !call.GetParameter("version").empty() || !call.GetParameter("ingest_id").empty();
  const auto response = std::make_shared<Json>();
  const auto edit = [this, handler, call, name, response](Draft& draft) -> Result<> {
    *name = draft.title.name();
    Result<Json> result = handler(call, draft);
    if (!result) return ForwardError(result);
    *response = std::move(*result);
    return {};
  };
  context_.store.UpdateNamedTitle(*name, is_repeatable, edit,
                                  [this, name, call, response, changes_version](const Result<>& result) {
                                    if (!result) return call.Fail(ForwardError(result));
                                    // The answer that the title exists acknowledges an ingest too.
                                    if (changes_version || response->value("existing_title", Json()).is_object()) {
                                      return replications_.AddTask(ReplicateChange(*name, call, std::move(*response)));
                                    }
                                    call.Reply(std::move(*response));
                                  });
}

Task<> IngestRoutes::ReplicateChange(const std::string& name, ApiCall call, Json response) {
  const proto::TitleRecord& title = *context_.store.index().FindByExactName(name);
  // Only a group's owner admits viewers to it. One that cannot read the change loses the group within seconds.
  std::map<std::string, std::optional<GroupIndex>> groups_by_headend;
  if (!IsFirstPublication(title)) {
    for (const auto& headend : context_.cluster.GetLiveHeadends()) groups_by_headend[headend.rpc_address()];
  }
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const GroupView* group = context_.cluster.FindGroup(replica.info().group());
    if (group != nullptr && (IsRetiring(replica) || IsWithdrawn(replica)) && !IsCurrentPart(title, replica)) {
      groups_by_headend[group->config.owner().rpc_address()] = replica.info().group();
    }
  }
  std::vector<std::pair<Task<>, std::optional<GroupIndex>>> refreshes;
  for (const auto& [address, group] : groups_by_headend) {
    refreshes.emplace_back(
        CallRpc(context_.headend.rpc_client, address, proto::RefreshCatalogRequest(), kRefreshTimeout), group);
  }
  const std::pair change(context_.store.state().stamp().epoch(), context_.store.index().entries().at(name).sequence);
  Result<> replicated = co_await marker_sender_.SendTitleMarkers(title, /*is_media_change=*/true);
  for (const auto& refresh : refreshes) {
    const Result<> refreshed = co_await refresh.first;
    if (refreshed || !refresh.second || !replicated || HasOwnerRead(*refresh.second, change)) continue;
    replicated = MakeError(ErrorCode::kUnavailable,
                           "the change is in the catalog, but the owner of group {} has not read it: {}",
                           *refresh.second, refreshed.error().message);
  }
  replicated ? call.Reply(std::move(response)) : call.Fail(ForwardError(replicated));
  co_return {};
}

bool IngestRoutes::HasOwnerRead(GroupIndex index, std::pair<uint64_t, uint64_t> epoch_and_sequence) const {
  const GroupView* group = context_.cluster.FindGroup(index);
  return group != nullptr && std::ranges::any_of(context_.cluster.GetLiveHeadends(), [&](const auto& headend) {
           return headend.instance_id() == group->config.owner().instance_id() &&
                  std::pair(headend.catalog_epoch(), headend.catalog_sequence()) >= epoch_and_sequence;
         });
}

Result<> IngestRoutes::CheckOrderIsKnown(const proto::TitleRecord& title) const {
  const Result<> confirmed = detector_.CheckQuorum();
  if (confirmed) return {};
  return MakeError(ErrorCode::kUnavailable, "cannot change \"{}\": {}", title.name(), confirmed.error().message);
}

// A first version is acknowledged without a quorum of the witnesses, so its own group must be asked too.
Result<> IngestRoutes::CheckNameIsUnused(const proto::TitleRecord& title) const {
  if (const auto witnessed = detector_.CheckHalfOfWitnesses(); !witnessed) {
    return MakeError(ErrorCode::kUnavailable, "cannot save \"{}\": {}", title.name(), witnessed.error().message);
  }
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (title.last_version() != 0 || context_.store.IsComparedWithGroup(group.config.group_id())) continue;
    detector_.ConfirmState([](const Result<>&) {});  // The group may be new.
    return MakeError(ErrorCode::kUnavailable,
                     "cannot save \"{0}\": group {1} may have a title with this name, and fewer than {2} of its nodes "
                     "have answered since this head-end started; {3}",
                     title.name(), index, GetQuorumPolicy(group.config).GetReadQuorum(), context_.SuggestRemedy(index));
  }
  return {};
}

Result<> IngestRoutes::CheckWithdrawalIsPossible(const proto::TitleRecord& title) const {
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const GroupView* group = context_.cluster.FindGroup(replica.info().group());
    if (group == nullptr || (!IsServing(replica) && replica.state() != proto::REPLICA_STATE_RETIRING)) continue;
    const QuorumPolicy quorums = GetQuorumPolicy(group->config);
    if (quorums.IsMarkerWriteQuorum(~group->unreachable_slots)) continue;
    return MakeError(
        ErrorCode::kUnavailable,
        "cannot replace \"{0}\": group {1} has an earlier version, and fewer than {2} of its nodes answer; {3}",
        title.name(), replica.info().group(), quorums.GetMarkerWriteQuorum(),
        context_.SuggestRemedy(replica.info().group()));
  }
  return {};
}

// With the `version` parameter, a repeated request succeeds and leaves a later version in place.
Result<Json> IngestRoutes::HandleDelete(const ApiCall& call, Draft& draft) {
  uint64_t version = draft.title.current_version();
  const std::string text = call.GetParameter("version");
  if (const auto awaited = CheckClientWaits(call); text.empty() && !awaited) return ForwardError(awaited);
  if (!text.empty() && !absl::SimpleAtoi(text, &version)) {
    return MakeError(ErrorCode::kInvalidArgument, "the parameter \"version\" must be a positive integer");
  }
  if (const auto known = CheckOrderIsKnown(draft.title); !known) return ForwardError(known);
  if (version == 0 || version > draft.title.last_version())
    return context_.store.ExplainMissingTitle(draft.title.name());
  if (version == GetNamedVersion(draft.title)) {
    draft.title.clear_current_version();
    draft.title.clear_lost_version();
  }
  return Json::object();
}

Result<> IngestRoutes::CheckIngestIsPossible(const proto::TitleRecord& title,
                                             const proto::BeginIngestRequest& request) const {
  if (request.base_track_revision() != 0) return CheckOrderIsKnown(title);
  const bool may_replace = request.replace() || request.base_version() != 0;
  Result<> result;
  if (title.last_version() != 0 && (may_replace || !IsFirstPublication(title))) result = CheckOrderIsKnown(title);
  if (result && (may_replace || title.current_version() == 0)) result = CheckWithdrawalIsPossible(title);
  if (result && title.current_version() == 0) result = CheckNameIsUnused(title);
  return result;
}

Result<Json> IngestRoutes::HandleBegin(const ApiCall& call, Draft& draft) {
  proto::TitleRecord& title = draft.title;
  proto::BeginIngestRequest request;
  if (const auto parsed = ParseMessageFromJson(call.body(), request); !parsed) return ForwardError(parsed);
  if (const auto valid = ValidateIngestRequest(request); !valid) return ForwardError(valid);
  const bool adds_tracks = request.base_track_revision() != 0;
  const auto is_published = request.has_retried_publish() ? ResolveRetriedPublish(title, request) : false;
  if (!is_published) return ForwardError(is_published);
  if (*is_published && adds_tracks) return ReportExistingTitle(title);
  if (*is_published) ConvertToRepair(*FindCurrentVersion(title), request);
  const auto is_needed = IsIngestNeeded(title, request, context_.GetIntactPredicate());
  if (!is_needed) return ForwardError(is_needed);
  if (!*is_needed) return ReportExistingTitle(title);

  if (const auto possible = CheckIngestIsPossible(title, request); !possible) return ForwardError(possible);
  const auto index = ChooseGroup(title, request);
  if (!index) return MakeError(index.error().code, "cannot save \"{}\": {}", title.name(), index.error().message);
  const proto::GroupConfig& group = context_.cluster.FindGroup(*index)->config;
  draft.conditions.push_back(MakeDrainCondition(group));

  const uint32_t replica_count = request.track_count() != 0 ? request.track_count() : request.rendition_count();
  proto::PendingWrite write;
  write.set_may_replace(request.replace());
  write.set_repaired_version(*is_published ? title.current_version() : 0);
  write.set_base_version(request.base_version());
  write.set_base_track_revision(request.base_track_revision());
  write.set_estimated_bytes(EstimateStoredBytes(request.estimated_bytes() / replica_count, GetErasureScheme(group)));
  write.set_assignment_hash(HashAssignments(group));
  const uint64_t ingest_id = context_.loop.GenerateRandom();
  const auto seeds =
      adds_tracks ? ListCurrentSeeds(title, context_.GetIntactPredicate()) : std::map<GroupIndex, uint64_t>();
  const uint64_t track_seed = seeds.contains(*index) ? seeds.at(*index) : MixHash(ingest_id, 0);
  for (uint32_t part = 0; part < replica_count; ++part) {
    auto& replica = AddReplica(title, context_.GenerateReplicaId(), request.track_count() != 0 ? 0 : part, group);
    replica.set_ingest_id(ingest_id);
    *replica.mutable_write() = write;
    if (request.track_count() == 0) continue;
    replica.mutable_info()->set_track(0);
    replica.mutable_info()->set_seed(track_seed);
  }
  return MakeGrant(title, ingest_id);
}

Result<Json> IngestRoutes::MakeGrant(proto::TitleRecord& title, uint64_t ingest_id) const {
  proto::IngestGrant grant;
  grant.set_ingest_id(ingest_id);
  grant.set_name(title.name());
  grant.set_title_id(title.title_id());
  grant.set_last_version(title.last_version());
  for (const proto::ReplicaRecord* replica : ListIngestReplicas(title, ingest_id))
    *grant.add_replicas() = replica->info();
  const GroupIndex index = grant.replicas(0).group();
  const GroupView* group = context_.cluster.FindGroup(index);
  if (group == nullptr) {
    return MakeError(ErrorCode::kFailedPrecondition, "cannot save \"{}\": group {} was removed during the ingest",
                     title.name(), index);
  }
  *grant.mutable_group() = group->config;
  return ConvertMessageToJson(grant);
}

Result<Json> IngestRoutes::HandleAddReplicas(const ApiCall& call, Draft& draft) {
  const auto id = GetIngestId(call);
  if (!id) return ForwardError(id);
  proto::AddIngestReplicasRequest request;
  Result<> result = ParseMessageFromJson(call.body(), request);
  if (result) result = AddIngestReplicas(draft.title, *id, request.replica_count(), context_.GetReplicaIdGenerator());
  return result ? MakeGrant(draft.title, *id) : ForwardError(result);
}

Result<Json> IngestRoutes::HandleRemoveTracks(const ApiCall& call, Draft& draft) {
  proto::RemoveTracksRequest request;
  if (const auto parsed = ParseMessageFromJson(call.body(), request); !parsed) return ForwardError(parsed);
  if (draft.title.current_version() == 0) return context_.store.ExplainMissingTitle(draft.title.name());
  if (const auto known = CheckOrderIsKnown(draft.title); !known) return ForwardError(known);
  const auto version = RemoveTracks(draft.title, request);
  if (!version) return ForwardError(version);
  return ConvertMessageToJson(*version);
}

Result<Json> IngestRoutes::HandlePublish(const ApiCall& call, Draft& draft) {
  const auto id = GetIngestId(call);
  if (!id) return ForwardError(id);
  proto::PublishIngestRequest request;
  if (const auto parsed = ParseMessageFromJson(call.body(), request); !parsed) return ForwardError(parsed);
  for (const auto& replica : draft.title.replicas()) {
    const GroupIndex group = replica.info().group();
    if (IsWriting(replica) && replica.ingest_id() == *id &&
        (IsBeingRemoved(context_, group) ||
         !RequireAssignments(context_.cluster.FindGroup(group), replica.write().assignment_hash(), draft))) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "cannot save \"{}\": a slot of group {} changed its node during the ingest; ingest it again",
                       draft.title.name(), group);
    }
  }
  if (IsIdOfOtherTitle(context_.store, request.identity().title_id(), draft.title))
    ClearTitleId(*request.mutable_identity());
  const uint64_t previous_version = draft.title.current_version();
  const Result<> possible = CheckWithdrawalIsPossible(draft.title);
  const auto version = PublishIngest(draft.title, *id, request, context_.GetIntactPredicate());
  if (!version) return ForwardError(version);
  if (!possible && draft.title.current_version() != previous_version) return ForwardError(possible);
  const bool is_first = version->version() == 1 && version->track_revisions_size() <= 1;
  if (const auto known = CheckOrderIsKnown(draft.title); !known && !is_first) return ForwardError(known);
  return ConvertMessageToJson(*version);
}

Result<GroupIndex> IngestRoutes::ChooseGroup(const proto::TitleRecord& title,
                                             const proto::BeginIngestRequest& request) const {
  GroupSpaces spaces = GetGroupSpaces(context_.cluster.GetGroups(), context_.store.index());
  // Without such a copy, or if it is draining, the tracks wait until the planner has made one.
  if (request.base_track_revision() != 0) {
    const auto seeds = ListCurrentSeeds(title, context_.GetIntactPredicate());
    std::erase_if(spaces, [&](const auto& entry) { return !seeds.contains(entry.first); });
    if (std::ranges::all_of(spaces, [](const auto& entry) { return entry.second.is_draining; })) {
      return MakeError(ErrorCode::kUnavailable, "its tracks are being moved to another group; retry after that");
    }
  }
  for (auto& [index, space] : spaces) {
    std::string& cause = space.refusal_cause;
    if (IsBeingRemoved(context_, index)) cause = "is being removed";
    if (cause.empty() && std::ranges::count(request.excluded_groups(), index) != 0) cause = "failed an earlier attempt";
  }
  for (const auto& [name, uncommitted] : context_.store.uncommitted_titles()) {
    for (const auto& replica : uncommitted.replicas()) {
      const auto space = spaces.find(replica.info().group());
      if (space != spaces.end() && context_.store.FindByReplica(GetReplicaId(replica)) == nullptr) {
        space->second.AddBytes(replica.write().estimated_bytes());
      }
    }
  }
  return ChooseIngestGroup(spaces, request.estimated_bytes());
}

}  // namespace stripecast
