#include "headend/streams/stream_routes.h"

#include <bit>

#include "base/refusal.h"
#include "headend/accounts/account_streams.h"
#include "headend/accounts/url_signing.h"
#include "headend/admission/group_admission.h"
#include "headend/admission/replica_choice.h"
#include "headend/cluster/command_order.h"
#include "headend/streams/stream_id.h"
#include "protocol/experience.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr Duration kMaxRequestAge = 1h;

// Checks the fields that an AdmitRequest and a ResumeRequest share.
Result<> CheckRequestTimes(const auto& request) {
  if (request.age_ms() * 1ms <= kMaxRequestAge)
    return CheckSigningTime("link_signed_unix_ms", request.link_signed_unix_ms());
  return MakeError(ErrorCode::kInvalidArgument,
                   "the field \"age_ms\" is {}; expected the milliseconds since the first attempt, at most {}",
                   request.age_ms(), kMaxRequestAge / 1ms);
}

// Returns the record of a new stream, without an id or a replica.
Result<proto::StreamRecord> MakeInitialRecord(const CatalogView& catalog, const proto::AdmitRequest& request) {
  if (request.account().size() > kMaxReferenceLength || request.idempotency_key().size() > kMaxReferenceLength) {
    return MakeError(ErrorCode::kInvalidArgument, "account and idempotency_key may have at most {} bytes each",
                     kMaxReferenceLength);
  }
  if (request.max_streams() != 0 && request.account().empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "max_streams requires an account");
  }
  if (const auto checked = CheckRequestTimes(request); !checked) return ForwardError(checked);
  if (request.title().empty()) return MakeError(ErrorCode::kInvalidArgument, "the field \"title\" is required");
  const auto title = catalog.LookUpTitle(request.title());
  if (!title) return ForwardError(title);
  const proto::TitleInfo* version = FindCurrentVersion(**title);
  if (request.title_version() != 0 && request.title_version() != version->version()) {
    return MakeError(ErrorCode::kNotFound, "the current version of \"{}\" is {}, not {}", request.title(),
                     version->version(), request.title_version());
  }

  proto::StreamRecord record;
  record.set_viewer_epoch(1);
  if (!request.account().empty()) record.set_used_start_epoch(0);
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_account(request.account());
  ticket.set_link_id(request.link_id());
  ticket.set_issue_unix_ms(request.link_signed_unix_ms());
  ticket.set_max_streams(request.max_streams());
  ticket.set_title_id((*title)->title_id());
  ticket.set_title_version(version->version());
  ticket.set_rendition(request.rendition());
  ticket.set_has_prefix_xor(request.has_prefix_xor());
  ticket.set_is_adaptive(request.is_adaptive());
  ticket.set_has_separate_audio(request.has_separate_audio());
  ticket.set_needs_any_two_renditions(request.needs_any_two_renditions());
  const proto::RenditionInfo* rendition = FindRendition(catalog, ticket);
  if (rendition == nullptr) {
    return MakeError(ErrorCode::kNotFound, "\"{}\" has no rendition {}; it has {}", request.title(),
                     request.rendition(), version->renditions_size());
  }
  const double duration_s = ToSeconds(Duration(rendition->duration_us()));
  if (request.start_s() < 0 || request.start_s() > duration_s) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot start \"{}\" at {} s: it lasts {} s", request.title(),
                     request.start_s(), duration_s);
  }
  record.set_position_us(FromSeconds(request.start_s()).count());
  return record;
}

// Returns the fields of `config` that a viewer needs.
Json DescribeGroup(const proto::GroupConfig& config) {
  Json group;
  group["group"] = config.group();
  group["version"] = config.version();
  Json& slots = group["slots"];
  for (const auto& slot : config.slots()) slots.emplace_back()["viewer_address"] = slot.viewer_address();
  return group;
}

// Returns GrantInfo.renditions. `version` is that of `ticket`.
Json DescribeRenditions(const ClusterView& cluster, const proto::TitleInfo& version, const proto::Ticket& ticket) {
  Json renditions = Json::array();
  const auto add_rendition = [&](const auto& covered) {
    const GroupView* view = cluster.FindGroup(covered.group());
    if (view == nullptr) return;
    renditions.push_back(
        {{"rendition", covered.rendition()},
         {"bits_per_second", GetMeanBitrate(version.renditions(static_cast<int>(covered.rendition())))},
         {"group", DescribeGroup(view->config)},
         {"unavailable_slots", view->suspected_slots | view->unrebuilt_slots}});
  };
  add_rendition(ticket);
  std::ranges::for_each(ticket.lower_renditions(), add_rendition);
  return renditions;
}

// Returns all slots but the two that send the first units from `position_us` on, if the units are about equally long.
SlotMask EstimateDeferrableSlots(const StripeMap& map, int64_t position_us, int64_t duration_us) {
  constexpr double kRoundingMargin = 0.01;  // A stored position is the start of a unit.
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
  return Duration(rendition == nullptr ? record.position_us()
                                       : std::min(record.position_us(), rendition->duration_us()));
}

const char* GetStateName(const proto::StreamRecord& record) {
  if (record.is_revoked()) return "revoked";
  if (!IsStreamActive(record)) return "stopped";
  return record.is_paused() ? "paused" : "playing";
}

}  // namespace

StreamRoutes::StreamRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, PeerMonitor& peers)
    : context_(context),
      keys_(headend.keys),
      router_(router),
      peers_(peers),
      admission_count_(GetCounter(headend.runtime.metrics, "admissions_total", "Admission requests granted.")),
      resume_count_(GetCounter(headend.runtime.metrics, "resumes_total", "Resume requests granted.")),
      renewal_count_(GetCounter(headend.runtime.metrics, "ticket_renewals_total", "Tickets renewed.")),
      metrics_(headend.runtime.metrics) {
  for (const std::string_view name : kResourceNames) GetRefusalCounter(metrics_, std::string(name));
  JsonApi& api = headend.api;
  api.AddRoute("POST", {"/v1/streams", ListFieldNames(proto::AdmitRequest())}, Role::kBackend,
               [this](const ApiCall& call) { HandleAdmission(call); });
  api.AddRoute(
      "POST", {"/v1/streams/{stream_id}/resume", ListFieldNames(proto::ResumeRequest())}, Role::kBackend,
      [this](const ApiCall& call) { SendForPath(call, Operation::RESUME, ReplyWithGrant(call, resume_count_)); });
  api.AddRoute("GET", "/v1/streams/{stream_id}", Role::kBackend, [this](const ApiCall& call) {
    SendForPath(call, Operation::LOOK_UP, ReplyWithInfo(call, /*needs_title=*/true));
  });
  api.AddRoute("DELETE", "/v1/streams/{stream_id}", Role::kBackend, [this](const ApiCall& call) {
    SendForPath(call, Operation::REVOKE, SynchronizeGroups(ReplyWithInfo(call, /*needs_title=*/false)));
  });
  api.AddRoute("POST",
               {"/v1/streams/{stream_id}/renew",
                {"resume_epoch", "is_takeover", "is_stopping", "needs_new_replicas", "report_sequence", "stopped_epoch",
                 "link_signed_unix_ms"}},
               Role::kBackend, [this](const ApiCall& call) {
                 SendForPath(call, Operation::RENEW, ReplyWithGrant(call, renewal_count_));
               });
}

void StreamRoutes::HandleAdmission(const ApiCall& call) {
  proto::AdmitRequest request;
  if (const auto parsed = ParseMessageFromJson(call.body(), request); !parsed) return call.Fail(ForwardError(parsed));
  auto record = MakeInitialRecord(context_.catalog, request);
  if (record) return AdmitStream(call, request, std::move(*record));
  if (record.error().code == ErrorCode::kInvalidArgument) return call.Fail(ForwardError(record));
  router_.ConfirmCatalog(lifetime_.Bind([this, call, request](const Result<>& complete) {
    auto current_record = complete ? MakeInitialRecord(context_.catalog, request) : ForwardError(complete);
    if (!current_record) return call.Fail(ForwardError(current_record));
    AdmitStream(call, request, std::move(*current_record));
  }));
}

void StreamRoutes::AdmitStream(const ApiCall& call, const proto::AdmitRequest& request, proto::StreamRecord record) {
  if (const auto awaited = CheckClientWaits(call); !awaited) return call.Fail(ForwardError(awaited));
  RecordCompletion done = [this, call, ticket = record.ticket()](Result<proto::StreamRecord> admitted) {
    if (admitted || admitted.error().code != ErrorCode::kNotFound)
      return ReplyWithGrant(call, admission_count_)(std::move(admitted));
    // The owner of a keyed stream may have read a replacement before this head-end.
    context_.catalog.Refresh(lifetime_.Bind([this, call, ticket, admitted](const Result<>& /*refreshed*/) {
      IsReplacedSince(context_.catalog, ticket, admitted.error()) ? HandleAdmission(call)
                                                                  : call.Fail(ForwardError(admitted));
    }));
  };
  record.mutable_ticket()->set_start_epoch(peers_.ReadStartClock() - (request.age_ms() * 1ms / 1us));
  if (request.idempotency_key().empty()) {
    // A replica that answers too late leaves a second stream, as does a repetition by the client.
    const uint64_t admission_id = request.admission_id() != 0 ? request.admission_id() : context_.loop.GenerateRandom();
    if (!request.account().empty()) record.mutable_ticket()->set_admission_id(admission_id);
    return router_.ReserveStream(std::move(record), /*may_downgrade=*/true, /*guard=*/nullptr, std::move(done));
  }
  record.mutable_ticket()->set_admission_id(request.admission_id());
  // Every head-end derives the same id, so the owner of its home group sees all repetitions.
  const GroupIndex home_group = GetTitleHomeGroup(*context_.catalog.FindByName(request.title()));
  const Json key = {request.idempotency_key(), request.account(), record.ticket().title_id(), request.rendition()};
  record.mutable_ticket()->set_stream_id(std::to_underlying(DeriveStreamId(home_group, SerializeJson(key))));
  Operation operation;
  operation.set_kind(Operation::ADMIT_ONCE);
  *operation.mutable_record() = std::move(record);
  router_.SendOperation(home_group, std::move(operation), std::move(done));
}

void StreamRoutes::SendForPath(const ApiCall& call, Operation::Kind kind, RecordCompletion done) {
  const auto id = ParseId<StreamId>(call.GetParameter("stream_id"));
  if (!id) return call.Fail(ForwardError(id));
  if (const auto awaited = CheckClientWaits(call); !awaited && kind != Operation::REVOKE)
    return call.Fail(ForwardError(awaited));
  Operation operation;
  operation.set_kind(kind);
  proto::StreamRecord& record = *operation.mutable_record();
  record.mutable_ticket()->set_stream_id(std::to_underlying(*id));
  if (kind == Operation::RENEW) {
    const auto resume_epoch = call.GetField<uint64_t>("resume_epoch");
    if (!resume_epoch) return call.Fail(ForwardError(resume_epoch));
    record.mutable_ticket()->set_resume_epoch(*resume_epoch);
    const auto is_takeover = call.GetField<bool>("is_takeover", false);
    if (!is_takeover) return call.Fail(ForwardError(is_takeover));
    operation.set_is_takeover(*is_takeover);
    const auto is_stopping = call.GetField<bool>("is_stopping", false);
    if (!is_stopping) return call.Fail(ForwardError(is_stopping));
    record.mutable_ticket()->set_is_stopping(*is_stopping);
    const auto needs_new_replicas = call.GetField<bool>("needs_new_replicas", false);
    if (!needs_new_replicas) return call.Fail(ForwardError(needs_new_replicas));
    operation.set_needs_new_replicas(*needs_new_replicas);
    const auto link_signed_unix_ms = call.GetField<int64_t>("link_signed_unix_ms", 0);
    if (!link_signed_unix_ms) return call.Fail(ForwardError(link_signed_unix_ms));
    if (const auto checked = CheckSigningTime("link_signed_unix_ms", *link_signed_unix_ms); !checked)
      return call.Fail(ForwardError(checked));
    record.mutable_ticket()->set_issue_unix_ms(*link_signed_unix_ms);
    if (call.body().contains("stopped_epoch")) {
      const auto stopped_epoch = call.GetField<uint64_t>("stopped_epoch");
      if (!stopped_epoch) return call.Fail(ForwardError(stopped_epoch));
      operation.set_stopped_epoch(*stopped_epoch);
    }
    if (call.body().contains("report_sequence")) {
      const auto sequence = call.GetField<uint64_t>("report_sequence");
      if (!sequence) return call.Fail(ForwardError(sequence));
      GetReportVersion(*resume_epoch, *sequence).ToProto(*record.mutable_position_version());
    }
  } else if (kind == Operation::RESUME) {
    proto::ResumeRequest request;
    if (const auto parsed = ParseMessageFromJson(call.body(), request); !parsed) return call.Fail(ForwardError(parsed));
    if (const auto checked = CheckRequestTimes(request); !checked) return call.Fail(ForwardError(checked));
    record.mutable_ticket()->mutable_resume_request()->set_client_id(request.client_id());
    record.mutable_ticket()->mutable_resume_request()->set_sequence(request.sequence());
    record.mutable_ticket()->set_is_adaptive(request.is_adaptive());
    record.mutable_ticket()->set_has_separate_audio(request.has_separate_audio());
    record.mutable_ticket()->set_needs_any_two_renditions(request.needs_any_two_renditions());
    record.mutable_ticket()->set_link_id(request.link_id());
    record.mutable_ticket()->set_issue_unix_ms(request.link_signed_unix_ms());
    record.mutable_ticket()->set_max_streams(request.max_streams());
    operation.set_has_max_streams(call.body().contains("max_streams"));
    record.mutable_ticket()->set_start_epoch(peers_.ReadStartClock() - (request.age_ms() * 1ms / 1us));
    record.set_viewer_epoch(request.viewer_epoch());
  }
  router_.SendOperation(GetHomeGroup(*id), std::move(operation), std::move(done));
}

RecordCompletion StreamRoutes::SynchronizeGroups(RecordCompletion done, bool is_start) {
  return [this, is_start, done = std::move(done)](const Result<proto::StreamRecord>& record) mutable {
    if (!record) return done(record);
    is_start ? router_.SynchronizeStart(*record, std::move(done)) : router_.SynchronizeGroups(*record, std::move(done));
  };
}

RecordCompletion StreamRoutes::ReplyWithGrant(const ApiCall& call, prometheus::Counter& success_count) {
  auto reply = [this, call, &success_count](Result<proto::StreamRecord> record) {
    if (const auto refusal = record ? std::nullopt : record.error().refusal) {
      GetRefusalCounter(metrics_, std::string(GetResourceName(refusal->resource))).Increment();
      return call.Fail(ForwardError(record), refusal->retry_delay);
    }
    if (!record) return call.Fail(ForwardError(record));
    proto::Ticket& ticket = *record->mutable_ticket();
    const GroupView* view = context_.cluster.FindGroup(ticket.group());
    const proto::RenditionInfo* rendition = FindRendition(context_.catalog, ticket);
    if (view == nullptr || rendition == nullptr) {
      return call.Fail(
          MakeError(ErrorCode::kUnavailable, "this head-end has not yet read the stream's group or title"));
    }
    if (!ticket.is_adaptive()) ticket.clear_lower_renditions();  // An earlier viewer's reservation may cover them.
    ticket.set_expiry_unix_s((context_.loop.GetWallTime() + kTicketLifetime).time_since_epoch() / 1s);
    const proto::TitleInfo& version =
        *FindVersion(*context_.catalog.FindById(TitleId{ticket.title_id()}), ticket.title_version());

    proto::GrantInfo grant;
    grant.set_stream_id(ticket.stream_id());
    grant.set_resume_epoch(ticket.resume_epoch());
    grant.set_ticket(SignTicket(keys_, ticket));
    grant.set_unavailable_slots(view->suspected_slots | view->unrebuilt_slots);
    const StripeMap map{GetErasureScheme(view->config), ticket.seed(), rendition->unit_count()};
    grant.set_deferrable_slots(EstimateDeferrableSlots(map, record->position_us(), rendition->duration_us()));
    grant.set_start_s(ToSeconds(Duration(std::min(record->position_us(), rendition->duration_us()))));
    grant.set_bits_per_second(GetMeanBitrate(*rendition));
    grant.set_is_paused(record->is_paused());
    grant.set_has_player_report(ticket.link_id() != 0 && HasPlayerReport(*record));
    grant.set_has_started_download(record->download_state() != proto::DOWNLOAD_STATE_NONE);
    grant.set_has_finished_download(record->download_state() == proto::DOWNLOAD_STATE_FINISHED);
    grant.set_rendition_count(version.renditions_size());
    Json response = ConvertMessageToJson(grant);
    response["group"] = DescribeGroup(view->config);
    if (ticket.is_adaptive()) response["renditions"] = DescribeRenditions(context_.cluster, version, ticket);
    success_count.Increment();
    call.Reply(std::move(response));
  };
  return SynchronizeGroups(std::move(reply), /*is_start=*/&success_count != &renewal_count_);
}

RecordCompletion StreamRoutes::ReplyWithInfo(const ApiCall& call, bool needs_title) {
  return [this, call, needs_title](const Result<proto::StreamRecord>& record) {
    if (!record) return call.Fail(ForwardError(record));
    const auto title = context_.catalog.LookUpTitle(TitleId{record->ticket().title_id()});
    if (needs_title && !title && title.error().code != ErrorCode::kNotFound) return call.Fail(ForwardError(title));
    call.Reply(DescribeStream(context_.catalog, *record));
  };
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
  info.set_state(GetStateName(record));
  info.set_update_unix_s(GetUpdateTime(record).time_since_epoch() / 1s);
  info.set_viewer_epoch(record.viewer_epoch());
  info.set_resume_epoch(ticket.resume_epoch());
  return ConvertMessageToJson(info);
}

}  // namespace stripecast
