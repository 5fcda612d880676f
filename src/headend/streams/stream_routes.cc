#include "headend/streams/stream_routes.h"

#include <bit>

#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "base/refusal.h"
#include "headend/accounts/account_streams.h"
#include "headend/accounts/shard_entry.h"
#include "headend/accounts/url_signing.h"
#include "headend/admission/group_admission.h"
#include "headend/admission/replica_choice.h"
#include "headend/admission/track_choice.h"
#include "headend/catalog/title_rights.h"
#include "headend/cluster/command_order.h"
#include "headend/streams/rights_enforcer.h"
#include "headend/streams/stream_id.h"
#include "headend/streams/stream_transition.h"
#include "protocol/experience.h"
#include "protocol/proto_json.h"
#include "protocol/unix_time.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr Duration kMaxRequestAge = 1h;
constexpr Duration kMaxPosition = 10'000'000s;

// Fails if the client has left, because a request that a pause of this process has delayed must evict no viewer.
template <typename Request>
Result<Request> ParseRequest(const ApiCall& call) {
  Request request;
  Result<> result = ParseMessageFromJson(call.body(), request);
  if (result) result = CheckSigningTime("link_signed_unix_ms", request.link_signed_unix_ms());
  if (result) result = CheckClientWaits(call);
  if (!result) return ForwardError(result);
  return request;
}

// `request` is an AdmitRequest or a ResumeRequest. The result lacks start_epoch, max_streams, end_unix_s and
// max_height.
Result<proto::ViewerRequest> MakeViewerRequest(const auto& request, uint64_t request_id, WallTime now) {
  Result<> checked = request.end_unix_s() == 0 ? Result<>() : CheckUnixTime("end_unix_s", request.end_unix_s(), 1s);
  if (checked) checked = CheckHardEnd(request.end_unix_s(), now);
  if (!checked) return ForwardError(checked);
  if (request.age_ms() * 1ms > kMaxRequestAge) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the field \"age_ms\" is {}; expected the milliseconds since the first attempt, at most {}",
                     request.age_ms(), kMaxRequestAge / 1ms);
  }
  if (request.audio().size() > kMaxReferenceLength) {
    return MakeError(ErrorCode::kInvalidArgument, "the field \"audio\" has {} bytes; expected at most {}",
                     request.audio().size(), kMaxReferenceLength);
  }
  proto::ViewerRequest viewer;
  viewer.set_audio_choice(request.audio());
  viewer.set_request_id(request_id);
  viewer.set_link_id(request.link_id());
  viewer.set_issue_unix_ms(request.link_signed_unix_ms());
  // Only a gateway keeps a download within the spare capacity.
  if (request.delivery() > (request.link_id() == 0 ? proto::Ticket::CDN : proto::Ticket::DOWNLOAD))
    return MakeError(ErrorCode::kInvalidArgument, "the field \"delivery\" must be push, gateway, direct or cdn");
  viewer.set_delivery(request.is_adaptive() && !IsAdaptive(request) ? proto::Ticket::GATEWAY : request.delivery());
  viewer.set_audio(GetAudioReservation(request));
  return viewer;
}

// The result lacks its viewer.
Result<Operation::Admit> MakeAdmission(const CatalogView& catalog, const proto::AdmitRequest& request) {
  if (request.account().size() > kMaxReferenceLength || request.idempotency_key().size() > kMaxReferenceLength) {
    return MakeError(ErrorCode::kInvalidArgument, "account and idempotency_key may have at most {} bytes each",
                     kMaxReferenceLength);
  }
  if (request.max_streams() != 0 && request.account().empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "max_streams requires an account");
  }
  if (request.title().empty()) return MakeError(ErrorCode::kInvalidArgument, "the field \"title\" is required");
  const auto title = catalog.LookUpTitle(request.title());
  if (!title) return ForwardError(title);
  const proto::TitleInfo* version = FindCurrentVersion(**title);
  if (request.title_version() != 0 && request.title_version() != version->version()) {
    return MakeError(ErrorCode::kNotFound, "the current version of \"{}\" is {}, not {}", request.title(),
                     version->version(), request.title_version());
  }
  if (std::cmp_greater_equal(request.rendition(), version->renditions_size())) {
    return MakeError(ErrorCode::kNotFound, "\"{}\" has no rendition {}; it has {}", request.title(),
                     request.rendition(), version->renditions_size());
  }
  const double duration_s =
      ToSeconds(Duration(version->renditions(static_cast<int>(request.rendition())).duration_us()));
  // The duration of a stub is 0, which means unknown.
  if (request.start_s() < 0 || (duration_s > 0 && request.start_s() > duration_s)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot start \"{}\" at {} s: it lasts {} s", request.title(),
                     request.start_s(), duration_s);
  }
  if (const auto checked = CheckAudioChoice(*version, request.audio()); !checked) return ForwardError(checked);
  Operation::Admit admit;
  admit.set_account(request.account());
  admit.set_title_id((*title)->title_id());
  admit.set_title_version(version->version());
  admit.set_rendition(request.rendition());
  admit.set_has_prefix_xor(request.has_prefix_xor() && request.delivery() != proto::Ticket::DIRECT);
  admit.set_has_start_position(request.has_start_position());
  admit.set_position_us(FromSeconds(request.start_s()).count());
  return admit;
}

// Returns the fields of `config` that a viewer needs.
Json DescribeGroup(const proto::GroupConfig& config) {
  Json group;
  group["group"] = config.group();
  group["version"] = config.version();
  group["parity_count"] = GetErasureScheme(config).parity_count();
  Json& slots = group["slots"];
  for (const auto& slot : config.slots())
    slots.push_back({{"viewer_address", slot.viewer_address()}, {"public_url", slot.public_url()}});
  return group;
}

// Returns GrantInfo.renditions. `version` is that of `ticket`.
Json DescribeRenditions(const GroupView& view, const proto::TitleInfo& version, const proto::Ticket& ticket) {
  Json renditions = Json::array();
  const auto add_rendition = [&](uint32_t rendition, double bits_per_second) {
    renditions.push_back({{"rendition", rendition},
                          {"bits_per_second", bits_per_second},
                          {"group", DescribeGroup(view.config)},
                          {"unavailable_slots", view.suspected_slots | view.unrebuilt_slots}});
  };
  for (const uint32_t index : RankRenditions(version)) {
    const proto::RenditionInfo& rendition = version.renditions(static_cast<int>(index));
    if (!HasTracks(ticket)) {
      if (SelectRendition(ticket, index)) add_rendition(index, GetMeanBitrate(rendition));
    } else if (!rendition.export_tracks().empty() && CoversTrack(ticket, rendition.export_tracks(0))) {
      add_rendition(index, GetMeanBitrate(GetStorageInfo(version, rendition.export_tracks(0))));
    }
  }
  return renditions;
}

// Fills GrantInfo.tracks. `version` is that of `ticket`.
Result<> DescribeTracks(const proto::TitleRecord& title, const proto::TitleInfo& version, const proto::Ticket& ticket,
                        proto::GrantInfo& grant) {
  for (const proto::ReplicaRecord* replica : ListTrackReplicas(title, ticket)) {
    if (replica == nullptr)
      return MakeError(ErrorCode::kUnavailable, "this head-end has not yet read the stream's tracks");
    const proto::TrackInfo& info = version.tracks(static_cast<int>(replica->info().track()));
    proto::TrackGrant& track = *grant.add_tracks();
    track.set_index(replica->info().track());
    track.set_track_id(info.track_id());
    track.set_kind(info.kind());
    track.set_language(info.language());
    track.set_replica_id(replica->info().replica_id());
    track.set_bits_per_second(info.storage().duration_us() > 0 ? GetMeanBitrate(info.storage()) : 0);
  }
  return {};
}

// Returns all slots but the two that send the first units from `position_us` on, if the units are about equally long.
SlotMask EstimateDeferrableSlots(const StripeMap& map, int64_t position_us, int64_t duration_us) {
  constexpr double kRoundingMargin = 0.01;  // A stored position is the start of a unit.
  if (duration_us == 0) return 0;
  const double share = static_cast<double>(position_us) / static_cast<double>(duration_us);
  SlotMask needed_slots = 0;
  for (auto unit = static_cast<UnitIndex>((std::min(share, 1.0) * map.unit_count) + kRoundingMargin);
       unit < map.unit_count; ++unit) {
    needed_slots |= GetSlotBit(map.GetSlot(PieceId::ForUnit(unit)));
    if (std::popcount(needed_slots) == 2) return map.scheme.GetAllSlots() & ~needed_slots;
  }
  return 0;
}

// Returns where a resume would start: a stopped stream continues in the current version, which may be shorter.
Duration GetResumePosition(const CatalogView& catalog, const proto::StreamRecord& record) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{record.ticket().title_id()});
  if (title != nullptr && title->current_version() != record.ticket().title_version() && !IsStreamActive(record)) {
    return LimitToCurrentVersion(*title, record);
  }
  const proto::RenditionInfo* rendition = FindRendition(catalog, record.ticket());
  const Duration position(record.position_us());
  return rendition == nullptr ? position : LimitToRendition(*rendition, position);
}

const char* GetStateName(const proto::StreamRecord& record) {
  if (record.is_revoked()) return "revoked";
  if (!IsStreamActive(record)) return "stopped";
  return record.is_paused() ? "paused" : "playing";
}

// Returns the JSON form of the GrantInfo of `record`.
Result<Json> DescribeGrant(StreamContext context, const KeyRing& keys, proto::StreamRecord record) {
  proto::Ticket& ticket = *record.mutable_ticket();
  const GroupView* view = context.cluster.FindGroup(ticket.group());
  const proto::RenditionInfo* rendition = FindRendition(context.catalog, ticket);
  if (view == nullptr || rendition == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "this head-end has not yet read the stream's group or title");
  }
  if (!IsAdaptive(ticket)) ticket.clear_lower_renditions();  // An earlier viewer's reservation may cover them.
  if (ticket.delivery() == proto::Ticket::DIRECT && !view->HasPublicUrls()) ticket.set_delivery(proto::Ticket::GATEWAY);
  ticket.set_expiry_unix_s((context.loop.GetWallTime() + kTicketLifetime).time_since_epoch() / 1s);
  const proto::TitleRecord& title = *context.catalog.FindById(TitleId{ticket.title_id()});
  AddWindowEnd(context.catalog, record);
  if (const auto end_unix_s = FindHardEnd(record.window_end_unix_s(), ticket.end_unix_s());
      end_unix_s && end_unix_s <= ticket.expiry_unix_s()) {
    ticket.set_expiry_unix_s(*end_unix_s);
    ticket.set_has_hard_expiry(true);
  }
  const proto::TitleInfo& version = *FindVersion(title, ticket.title_version());

  proto::GrantInfo grant;
  if (const auto described = DescribeTracks(title, version, ticket, grant); !described) return ForwardError(described);
  grant.set_stream_id(ticket.stream_id());
  grant.set_resume_epoch(ticket.resume_epoch());
  grant.set_ticket(SignTicket(keys, ticket));
  grant.set_delivery(ticket.delivery());
  grant.set_unavailable_slots(view->suspected_slots | view->unrebuilt_slots);
  const StripeMap map{GetErasureScheme(view->config), ticket.seed(), rendition->unit_count()};
  grant.set_deferrable_slots(EstimateDeferrableSlots(map, record.position_us(), rendition->duration_us()));
  grant.set_start_s(ToSeconds(LimitToRendition(*rendition, Duration(record.position_us()))));
  grant.set_bits_per_second(HasTracks(ticket) ? ticket.reserved_bits_per_second() : GetMeanBitrate(*rendition));
  grant.set_is_paused(record.is_paused());
  grant.set_has_player_report(ticket.link_id() != 0 && HasPlayerReport(record));
  grant.set_has_started_download(record.download_state() != proto::DOWNLOAD_STATE_NONE);
  grant.set_has_finished_download(record.download_state() == proto::DOWNLOAD_STATE_FINISHED);
  if (!record.viewer().has_several_holders()) grant.set_admission_id(record.viewer().admission_id());
  grant.set_rendition_count(version.renditions_size());
  Json response = ConvertMessageToJson(grant);
  response["group"] = DescribeGroup(view->config);
  if (IsAdaptive(ticket)) response["renditions"] = DescribeRenditions(*view, version, ticket);
  return Result<Json>(std::in_place, std::move(response));
}

}  // namespace

StreamRoutes::StreamRoutes(HeadendContext headend, StreamContext context, StreamRouter& router,
                           StreamRegistry& registry, AccountDirectory& accounts, PeerMonitor& peers,
                           ClusterView& cluster)
    : context_(context),
      keys_(headend.keys),
      router_(router),
      registry_(registry),
      accounts_(accounts),
      peers_(peers),
      cluster_(cluster),
      metrics_(headend.runtime.metrics) {
  for (const std::string_view name : kResourceNames) GetRefusalCounter(metrics_, std::string(name));
  GetRefusalCounter(metrics_, "unavailable");
  const auto add_grant_route = [&](const ApiEndpoint& endpoint, auto handler, prometheus::Counter& success_count) {
    headend.api.AddRoute("POST", endpoint, Role::kBackend, [this, handler, &success_count](const ApiCall& call) {
      calls_.AddTask(ReplyWithGrant(call, std::invoke(handler, this, call), success_count,
                                    /*is_start=*/handler != &StreamRoutes::RenewStream));
    });
  };
  add_grant_route({"/v1/streams", ListFieldNames(proto::AdmitRequest()), {}, RequestPriority::kStart},
                  &StreamRoutes::AdmitStream, GetCounter(metrics_, "admissions_total", "Admission requests granted."));
  add_grant_route({"/v1/streams/{stream_id}/resume", ListFieldNames(proto::ResumeRequest())},
                  &StreamRoutes::ResumeStream, GetCounter(metrics_, "resumes_total", "Resume requests granted."));
  add_grant_route({"/v1/streams/{stream_id}/renew", ListFieldNames(proto::RenewRequest())}, &StreamRoutes::RenewStream,
                  GetCounter(metrics_, "ticket_renewals_total", "Tickets renewed."));
  headend.api.AddRoute("GET", {"/v1/streams/{stream_id}", {}, {QueryParameter::MakeBoolean("allow_stale_position")}},
                       Role::kBackend,
                       [this](const ApiCall& call) { calls_.AddTask(ReplyWithInfo(call, LookUpStream(call))); });
  headend.api.AddRoute("DELETE", "/v1/streams/{stream_id}", Role::kBackend,
                       [this](const ApiCall& call) { calls_.AddTask(ReplyWithInfo(call, RevokeStream(call))); });
}

Task<proto::StreamRecord> StreamRoutes::AdmitStream(ApiCall call) {
  const auto request = ParseRequest<proto::AdmitRequest>(call);
  if (!request) co_return ForwardError(request);
  auto viewer = MakeViewerRequest(*request, request->admission_id(), context_.loop.GetWallTime());
  if (!viewer) co_return ForwardError(viewer);
  const TimePoint start_time = context_.loop.Now() - (request->age_ms() * 1ms);
  viewer->set_max_streams(request->max_streams());
  viewer->set_end_unix_s(request->end_unix_s());
  viewer->set_max_height(request->max_height());
  auto admit = MakeAdmission(context_.catalog, *request);
  if (!admit && admit.error().code != ErrorCode::kInvalidArgument) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    admit = confirmed ? MakeAdmission(context_.catalog, *request) : ForwardError(confirmed);
  }
  if (!admit) co_return ForwardError(admit);
  const auto start_epoch = co_await peers_.IssueStartEpoch(start_time);
  if (!start_epoch) co_return ForwardError(start_epoch);
  viewer->set_start_epoch(*start_epoch);
  *admit->mutable_viewer() = std::move(*viewer);

  auto record = co_await SendAdmission(*request, *admit);
  if (!record && record.error().code == ErrorCode::kNotFound) {
    // The owner of a keyed stream may have read a replacement before this head-end.
    co_await CallAsync(&CatalogView::Refresh, context_.catalog);
    if (IsReplacedSince(context_.catalog, MakeInitialRecord(*admit).ticket(), record.error()))
      co_return co_await AdmitStream(call);
  }
  if (record && request->title_version() != 0 && record->ticket().title_version() > request->title_version()) {
    co_return MakeError(ErrorCode::kNotFound, "version {} of \"{}\" was replaced during the admission",
                        request->title_version(), request->title());
  }
  co_return record;
}

Task<proto::StreamRecord> StreamRoutes::SendAdmission(const proto::AdmitRequest& request, Operation::Admit admit) {
  // 1. Read the revocations, and the key's stream. Every head-end derives the same id for a key.
  proto::Ticket ticket = MakeInitialRecord(admit).ticket();
  const bool has_key = !request.idempotency_key().empty();
  if (has_key) {
    const Json key = {request.idempotency_key(), request.account(), admit.title_id(), request.rendition()};
    const auto shard = request.account().empty() ? std::nullopt : std::optional(GetAccountShard(request.account()));
    ticket.set_stream_id(std::to_underlying(DeriveStreamId(SerializeJson(key), shard)));
    const Result<> built = co_await registry_.ConfirmShardsAreBuilt();
    if (!built) co_return ForwardError(built);
  }
  const bool has_link_limit = ticket.link_id() != 0 && request.max_link_streams() != 0;
  const Task<StreamRegistry::StreamCopy> read =
      has_link_limit && !has_key ? registry_.ReadLink(ticket)
                                 : registry_.ReadStream(ticket, /*link_id=*/0, ShardConsistency::kRevocations);
  auto copy = co_await read;
  if (!copy) co_return ForwardError(copy);
  if (ticket.issue_unix_ms() == 0 && !ticket.account().empty()) {
    const int64_t revocation_unix_ms = copy->revocations.GetRevocationTime(ticket.account());
    const WallTime now = context_.loop.GetWallTime();
    // Only the clock can place the stream after a revocation that the answers lack.
    ticket.set_issue_unix_ms(copy->completeness ? GetIssueTime(revocation_unix_ms, now)
                                                : GetNextRevocationTime(revocation_unix_ms, now));
    admit.mutable_viewer()->set_issue_unix_ms(ticket.issue_unix_ms());
  }
  const bool opens_url = request.link_id() != 0 && request.link_signed_unix_ms() != 0;
  if (opens_url ? copy->revocations.CoversLink(ticket) : copy->revocations.CoversTicket(ticket))
    co_return MakeRevokedUrlError();
  if (opens_url && !copy->completeness) co_return ForwardError(copy->completeness);
  const StreamId id{copy->record.has_ticket() ? copy->record.ticket().stream_id() : ticket.stream_id()};
  const Result<> limited = co_await accounts_.CheckLinkLimit(
      request.link_id(), request.account(), request.max_link_streams(), id, std::move(copy->link_streams));
  if (!limited) co_return ForwardError(limited);

  // 2. Reserve.
  if (!has_key) {
    // A replica that answers too late leaves a second stream, as does a repetition by the client. Only the lists of an
    // account need to recognize them.
    const uint64_t request_id = request.admission_id() != 0 ? request.admission_id() : context_.loop.GenerateRandom();
    admit.mutable_viewer()->set_request_id(request.account().empty() ? 0 : request_id);
    co_return co_await router_.ReserveStream(MakeInitialRecord(admit), /*may_downgrade=*/true, /*guard=*/nullptr);
  }
  Operation operation;
  operation.set_allows_stale_position(request.allow_stale_position());
  *operation.mutable_admit() = std::move(admit);
  auto record = co_await registry_.SendOperation(id, std::move(operation));
  if (!record) co_return record;
  const Result<> confirmed = co_await registry_.ConfirmKeyStream(*record);
  if (!confirmed) co_return ForwardError(confirmed);
  co_return record;
}

Task<proto::StreamRecord> StreamRoutes::ResumeStream(ApiCall call) {
  const auto request = ParseRequest<proto::ResumeRequest>(call);
  if (!request) co_return ForwardError(request);
  auto viewer =
      MakeViewerRequest(*request, MakeResumeId(request->client_id(), request->sequence()), context_.loop.GetWallTime());
  if (!viewer) co_return ForwardError(viewer);
  const auto start_epoch = co_await peers_.IssueStartEpoch(context_.loop.Now() - (request->age_ms() * 1ms));
  if (!start_epoch) co_return ForwardError(start_epoch);
  viewer->set_start_epoch(*start_epoch);
  if (request->has_max_streams()) viewer->set_max_streams(request->max_streams());
  if (request->has_end_unix_s()) viewer->set_end_unix_s(request->end_unix_s());
  if (request->has_max_height()) viewer->set_max_height(request->max_height());
  if (!request->audio().empty()) {
    // A mistyped choice must not evict the viewer.
    const auto stream = co_await LookUpStream(call);
    if (!stream) co_return stream;
    const auto title = context_.catalog.LookUpTitle(TitleId{stream->ticket().title_id()});
    const proto::TitleInfo* version = title ? FindCurrentVersion(**title) : nullptr;
    if (version != nullptr) {
      if (const auto checked = CheckAudioChoice(*version, request->audio()); !checked) co_return ForwardError(checked);
    }
  }
  Operation operation;
  *operation.mutable_resume()->mutable_viewer() = std::move(*viewer);
  if (request->has_max_rendition()) operation.mutable_resume()->set_max_rendition(request->max_rendition());
  operation.mutable_resume()->set_viewer_epoch(request->viewer_epoch());
  operation.set_allows_stale_position(request->allow_stale_position());
  const auto id = ParseId<StreamId>(call.GetParameter("stream_id"));
  if (!id) co_return ForwardError(id);
  const Result<> limited = co_await accounts_.CheckLinkLimit(request->link_id(), "", request->max_link_streams(), *id);
  if (!limited) co_return ForwardError(limited);
  co_return co_await SendForPath(call, operation);
}

Task<proto::StreamRecord> StreamRoutes::RenewStream(ApiCall call) {
  const auto request = ParseRequest<proto::RenewRequest>(call);
  if (!request) co_return ForwardError(request);
  if (!request->has_resume_epoch())
    co_return MakeError(ErrorCode::kInvalidArgument, "the field \"resume_epoch\" is required");
  Operation operation;
  Operation::Renew& renew = *operation.mutable_renew();
  renew.set_resume_epoch(request->resume_epoch());
  if (request->is_takeover()) renew.set_scope(Operation::Renew::EPOCH);
  if (request->needs_new_replicas()) renew.set_scope(Operation::Renew::REPLICAS);
  renew.set_is_stopping(request->is_stopping());
  renew.set_issue_unix_ms(request->link_signed_unix_ms());
  if (request->position_s() < 0 || request->position_s() > ToSeconds(kMaxPosition)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the field \"position_s\" is {}; expected seconds from 0 to {}",
                        request->position_s(), kMaxPosition / 1s);
  }
  if (request->has_position_s()) renew.set_position_us(FromSeconds(request->position_s()).count());
  if (request->has_position_version()) *renew.mutable_position_version() = request->position_version();
  renew.set_has_no_reports(request->has_no_reports());
  if (request->has_stopped_epoch()) renew.set_stopped_epoch(request->stopped_epoch());
  if (request->has_report_sequence()) renew.set_report_sequence(request->report_sequence());
  const auto id = ParseId<StreamId>(call.GetParameter("stream_id"));
  if (!id) co_return ForwardError(id);
  const Result<> limited = co_await accounts_.CheckLinkLimit(request->link_id(), "", request->max_link_streams(), *id);
  if (!limited) co_return ForwardError(limited);
  co_return co_await SendForPath(call, operation);
}

Task<proto::StreamRecord> StreamRoutes::LookUpStream(ApiCall call) {
  Operation operation;
  operation.mutable_look_up();
  operation.set_allows_stale_position(call.GetParameter("allow_stale_position") == "true");
  auto record = co_await SendForPath(call, operation);
  if (!record) co_return record;
  // The answer has the title's name, so it fails while that may be missing from the catalog.
  const auto title = context_.catalog.LookUpTitle(TitleId{record->ticket().title_id()});
  if (!title && title.error().code != ErrorCode::kNotFound) co_return ForwardError(title);
  co_return record;
}

Task<proto::StreamRecord> StreamRoutes::RevokeStream(ApiCall call) {
  Operation operation;
  operation.mutable_revoke();
  co_return co_await SendForPath(call, operation);
}

Task<proto::StreamRecord> StreamRoutes::SendForPath(const ApiCall& call, Operation operation) {
  const auto id = ParseId<StreamId>(call.GetParameter("stream_id"));
  if (!id) co_return ForwardError(id);
  co_return co_await registry_.SendOperation(*id, std::move(operation));
}

Task<> StreamRoutes::ReplyWithGrant(ApiCall call, Task<proto::StreamRecord> task, prometheus::Counter& success_count,
                                    bool is_start) {
  Result<proto::StreamRecord> record = co_await task;
  Result<Json> grant = record ? DescribeGrant(context_, keys_, *record) : Result<Json>(ForwardError(record));
  if (record && !grant) {
    // The owner has chosen the replicas from a later catalog.
    co_await CallAsync(&CatalogView::Refresh, context_.catalog);
    grant = DescribeGrant(context_, keys_, std::move(*record));
  }
  if (grant) {
    success_count.Increment();
    call.Reply(std::move(*grant));
  } else if (const std::optional<Refusal> refusal = grant.error().refusal) {
    GetRefusalCounter(metrics_, std::string(GetResourceName(refusal->resource))).Increment();
    call.Fail(ForwardError(grant), refusal->retry_delay);
  } else {
    if (is_start && grant.error().code == ErrorCode::kUnavailable) {
      GetRefusalCounter(metrics_, "unavailable").Increment();
      cluster_.RecordUnavailableStart();
    }
    call.Fail(ForwardError(grant));
  }
  co_return {};
}

Task<> StreamRoutes::ReplyWithInfo(ApiCall call, Task<proto::StreamRecord> task) {
  const Result<proto::StreamRecord> record = co_await task;
  record ? call.Reply(DescribeStream(context_.catalog, *record)) : call.Fail(ForwardError(record));
  co_return {};
}

Json DescribeStream(const CatalogView& catalog, const proto::StreamRecord& record) {
  const proto::Ticket& ticket = record.ticket();
  proto::StreamInfo info;
  info.set_stream_id(ticket.stream_id());
  info.set_account(ticket.account());
  info.set_title_id(ticket.title_id());
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  if (title != nullptr) info.set_title(title->name());
  info.set_title_version(ticket.title_version());
  info.set_rendition(ticket.rendition());
  info.set_group(ticket.group());
  info.set_position_s(ToSeconds(GetResumePosition(catalog, record)));
  info.set_state(IsUnderTitleRevocation(catalog, record) ? "revoked" : GetStateName(record));
  info.set_update_unix_s(GetUpdateTime(record).time_since_epoch() / 1s);
  info.set_viewer_epoch(record.viewer_epoch());
  info.set_resume_epoch(ticket.resume_epoch());
  info.set_is_stale(record.may_be_stale());
  return ConvertMessageToJson(info);
}

}  // namespace stripecast
