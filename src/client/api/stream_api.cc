#include "client/api/stream_api.h"

#include "auth/credentials.h"
#include "auth/signed_url.h"
#include "client/api/typed_call.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

constexpr int kMaxResumeAttemptCount = 5;
// For the requests of a resume. A repeated admission could take a second reservation.
constexpr Duration kResumeAttemptTimeout = 2s;
// That of a stream that was never resumed. Assuming it saves a lookup.
constexpr uint64_t kInitialViewerEpoch = 1;

enum class RequestToken : uint64_t {};

std::string GetStreamPath(StreamId id) { return "/v1/streams/" + FormatId(id); }

proto::DownloadState GetDownloadState(const proto::GrantInfo& grant) {
  if (grant.has_finished_download()) return proto::DOWNLOAD_STATE_FINISHED;
  return grant.has_started_download() ? proto::DOWNLOAD_STATE_STARTED : proto::DOWNLOAD_STATE_NONE;
}

AdmissionResult ParseAdmission(const ApiResult& response) {
  if (!response) return std::unexpected(response.error());
  proto::GrantInfo grant;
  if (const auto parsed = ParseMessageFromJson(*response, grant, UnknownKeys::kIgnore); !parsed) {
    return std::unexpected(ApiError{parsed.error()});
  }
  return Admission{{.stream_id = StreamId{grant.stream_id()},
                    .ticket = grant.ticket(),
                    .group = std::move(*grant.mutable_group()),
                    .unavailable_slots = grant.unavailable_slots(),
                    .start_time = FromSeconds(grant.start_s()),
                    .deferrable_slots = grant.deferrable_slots()},
                   grant.bits_per_second(),
                   grant.rendition_count(),
                   {grant.renditions().begin(), grant.renditions().end()},
                   grant.is_paused(),
                   grant.has_player_report(),
                   GetDownloadState(grant),
                   grant.admission_id()};
}

void RequestGrant(HeadendClient& client, std::string target, Json body, const std::function<bool()>& is_aborted,
                  Callback<AdmissionResult> done, std::optional<Duration> attempt_timeout = std::nullopt) {
  const bool sends_age = body.contains("age_ms");
  client.Call({.method = "POST",
               .target = std::move(target),
               .body = std::move(body),
               .sends_age = sends_age,
               .attempt_timeout = attempt_timeout,
               .is_aborted = is_aborted},
              [done = std::move(done)](const ApiResult& response) mutable { done(ParseAdmission(response)); });
}

Json DescribeAdaptivity(Adaptivity adaptivity) {
  return {{"is_adaptive", adaptivity.is_adaptive},
          {"has_separate_audio", adaptivity.has_separate_audio},
          {"needs_any_two_renditions", adaptivity.needs_any_two_renditions}};
}

// The request is conditional on `viewer_epoch`, so it cannot evict a later viewer, however long a paused head-end or
// the network delays it. Only a caller that is still waiting looks up the current epoch after a conflict, and tries
// again.
void AttemptResume(HeadendClient& client, StreamId id, const Json& fields, uint64_t viewer_epoch, int attempt_count,
                   const std::function<bool()>& is_aborted, Callback<AdmissionResult> done) {
  Json body = {
      {"client_id", FormatId(RequestToken{client.GenerateRequestId()})}, {"viewer_epoch", viewer_epoch}, {"age_ms", 0}};
  body.update(fields);
  auto handle_result = [=, &client, done = std::move(done)](AdmissionResult result) mutable {
    const bool has_conflict = !result && result.error().code == ErrorCode::kSupersededRequest;
    if (!has_conflict || attempt_count == kMaxResumeAttemptCount) return done(std::move(result));
    StreamApi(client).LookUpStream(id, [=, &client, done = std::move(done)](const auto& info) mutable {
      if (!info) return done(std::unexpected(ApiError{info.error()}));
      AttemptResume(client, id, fields, info->viewer_epoch(), attempt_count + 1, is_aborted, std::move(done));
    });
  };
  RequestGrant(client, GetStreamPath(id) + "/resume", std::move(body), is_aborted, std::move(handle_result),
               kResumeAttemptTimeout);
}

// The request restarts a stream that has stopped only at `stopped_epoch`, which its success raises. A delayed attempt
// thus cannot undo a later stop.
void AttemptRenewal(HeadendClient& client, StreamId id, Json body, uint64_t stopped_epoch, int attempt_count,
                    const std::function<bool()>& is_aborted, Callback<AdmissionResult> done) {
  body["stopped_epoch"] = stopped_epoch;
  auto handle_result = [=, &client, done = std::move(done)](AdmissionResult result) mutable {
    if (result || result.error().code != ErrorCode::kSupersededRequest) return done(std::move(result));
    if (attempt_count == kMaxResumeAttemptCount) {
      return done(std::unexpected(ApiError{{ErrorCode::kUnavailable, result.error().message}}));
    }
    StreamApi(client).LookUpStream(id, [=, &client, done = std::move(done)](const auto& info) mutable {
      if (!info) return done(std::unexpected(ApiError{info.error()}));
      AttemptRenewal(client, id, body, info->resume_epoch(), attempt_count + 1, is_aborted, std::move(done));
    });
  };
  RequestGrant(client, GetStreamPath(id) + "/renew", std::move(body), is_aborted, std::move(handle_result));
}

}  // namespace

void StreamApi::AdmitStream(const AdmissionRequest& request, Callback<AdmissionResult> done) {
  proto::AdmitRequest message;
  message.set_title(request.title);
  message.set_rendition(request.rendition);
  message.set_title_version(request.title_version);
  message.set_start_s(ToSeconds(request.start_time));
  message.set_account(request.account);
  message.set_link_id(request.link_id);
  message.set_link_signed_unix_ms(request.link_signed_unix_ms);
  message.set_admission_id(client_.GenerateRequestId());
  message.set_max_streams(request.max_streams);
  message.set_idempotency_key(request.idempotency_key);
  message.set_has_prefix_xor(request.has_prefix_xor);
  message.set_is_adaptive(request.adaptivity.is_adaptive);
  message.set_has_separate_audio(request.adaptivity.has_separate_audio);
  message.set_needs_any_two_renditions(request.adaptivity.needs_any_two_renditions);
  RequestGrant(client_, "/v1/streams", ConvertMessageToJson(message), request.is_aborted,
               [&client = client_, message, done = std::move(done)](AdmissionResult result) mutable {
                 // A repeated idempotency key returns a stream whose phase admission has checked at another time.
                 if (result && (message.idempotency_key().empty() || result->admission_id == message.admission_id()))
                   result->admission_time = client.GetMonotonicTime();
                 done(std::move(result));
               });
}

void StreamApi::ResumeStreamAs(StreamId id, Adaptivity adaptivity, Callback<AdmissionResult> done) {
  AttemptResume(client_, id, DescribeAdaptivity(adaptivity), kInitialViewerEpoch, /*attempt_count=*/1,
                /*is_aborted=*/nullptr, std::move(done));
}

void StreamApi::ResumeStreamWithLink(StreamId id, uint64_t viewer_epoch, Adaptivity adaptivity,
                                     const proto::LinkClaims& link, const std::function<bool()>& is_aborted,
                                     Callback<AdmissionResult> done) {
  Json fields = DescribeAdaptivity(adaptivity);
  fields["link_id"] = FormatId(LinkId{link.link_id()});
  fields["link_signed_unix_ms"] = GetSigningTime(link);
  fields["max_streams"] = link.max_streams();
  AttemptResume(client_, id, fields, viewer_epoch, /*attempt_count=*/1, is_aborted, std::move(done));
}

void StreamApi::RenewStream(StreamId id, uint64_t resume_epoch, bool is_takeover, Callback<AdmissionResult> done) {
  AttemptRenewal(client_, id, {{"resume_epoch", resume_epoch}, {"is_takeover", is_takeover}}, /*stopped_epoch=*/0,
                 /*attempt_count=*/1, /*is_aborted=*/nullptr, std::move(done));
}

void StreamApi::TakeOverStream(StreamId id, uint64_t resume_epoch, TakeoverOptions options,
                               Callback<AdmissionResult> done) {
  Json body = {{"resume_epoch", resume_epoch},
               {"is_takeover", true},
               {"is_stopping", options.is_stopping},
               {"needs_new_replicas", options.needs_new_replicas},
               {"link_signed_unix_ms", options.link_signed_unix_ms}};
  if (options.report_sequence) body["report_sequence"] = *options.report_sequence;
  AttemptRenewal(client_, id, std::move(body), /*stopped_epoch=*/0, /*attempt_count=*/1, options.is_aborted,
                 std::move(done));
}

void StreamApi::LookUpStream(StreamId id, Completion<proto::StreamInfo> done) {
  CallApi(client_, {.target = GetStreamPath(id), .attempt_timeout = kResumeAttemptTimeout}, std::move(done));
}

void StreamApi::RevokeStream(StreamId id, Completion<> done) {
  CallApi(client_, {.method = "DELETE", .target = GetStreamPath(id)}, std::move(done));
}

void StreamApi::CheckLink(const proto::LinkClaims& link, Completion<> done) {
  CallApi(client_, {.method = "POST", .target = "/v1/url-checks", .body = ConvertMessageToJson(link)}, std::move(done));
}

GrantRenewer StreamApi::CreateGrantRenewer() const {
  return [&client = client_](const std::string& signed_ticket, Completion<StreamGrant> done) {
    // A malformed ticket names no stream, which the head-end reports.
    const proto::Ticket ticket = ReadUnverifiedTicket(signed_ticket).value_or(proto::Ticket());
    StreamApi(client).RenewStream(StreamId{ticket.stream_id()}, ticket.resume_epoch(), /*is_takeover=*/false,
                                  std::move(done));
  };
}

}  // namespace stripecast
