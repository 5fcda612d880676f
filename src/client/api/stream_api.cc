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
                   grant.admission_id(),
                   {grant.tracks().begin(), grant.tracks().end()}};
}

void RequestGrant(HeadendClient& client, ApiRequest request, Callback<AdmissionResult> done) {
  request.method = "POST";
  request.sends_age = request.body.contains("age_ms");
  client.Call(std::move(request),
              [done = std::move(done)](const ApiResult& response) mutable { done(ParseAdmission(response)); });
}

void RequestInfo(HeadendClient& client, StreamId id, bool allows_stale_position, Completion<proto::StreamInfo> done) {
  const std::string target = GetStreamPath(id) + (allows_stale_position ? "?allow_stale_position=true" : "");
  CallApi(client, {.target = target, .attempt_timeout = kResumeAttemptTimeout}, std::move(done));
}

// Sends a resume or a renewal that is conditional on an epoch of the stream, which its success raises. However long a
// paused head-end or the network delays an attempt, it can thus neither evict a later viewer nor undo a later stop.
// Only a caller that is still waiting looks up the current epochs after a conflict, and tries again.
void RequestConditionally(HeadendClient& client, StreamId id, ApiRequest request, Callback<AdmissionResult> done,
                          int attempt_count = 1) {
  const bool is_resume = request.body.contains("viewer_epoch");
  if (is_resume) request.body["client_id"] = FormatId(RequestToken{client.GenerateRequestId()});
  RequestGrant(client, request, [=, &client, done = std::move(done)](AdmissionResult result) mutable {
    if (result || result.error().code != ErrorCode::kSupersededRequest) return done(std::move(result));
    if (attempt_count == kMaxResumeAttemptCount) {
      if (!is_resume) result.error().code = ErrorCode::kUnavailable;
      return done(std::move(result));
    }
    const bool allows_stale_position = request.body.value("allow_stale_position", false) ||
                                       request.body.contains("position_s") ||
                                       request.body.value("has_no_reports", false);
    RequestInfo(client, id, allows_stale_position, [=, &client, done = std::move(done)](const auto& info) mutable {
      if (!info) return done(std::unexpected(ApiError{info.error()}));
      request.body[is_resume ? "viewer_epoch" : "stopped_epoch"] =
          is_resume ? info->viewer_epoch() : info->resume_epoch();
      RequestConditionally(client, id, request, std::move(done), attempt_count + 1);
    });
  });
}

ApiRequest MakeResumeRequest(StreamId id, uint64_t viewer_epoch, Adaptivity adaptivity) {
  return {.target = GetStreamPath(id) + "/resume",
          .body = {{"viewer_epoch", viewer_epoch},
                   {"age_ms", 0},
                   {"allow_stale_position", adaptivity.allows_stale_position},
                   {"audio", adaptivity.audio},
                   {"is_adaptive", adaptivity.is_adaptive},
                   {"delivery", adaptivity.is_download ? "download"
                                : adaptivity.is_cdn    ? "cdn"
                                : adaptivity.is_direct ? "direct"
                                                       : "push"},
                   {"has_separate_audio", adaptivity.has_separate_audio},
                   {"needs_any_two_renditions", adaptivity.needs_any_two_renditions}},
          .attempt_timeout = kResumeAttemptTimeout};
}

ApiRequest MakeRenewalRequest(StreamId id, uint64_t resume_epoch, bool is_takeover,
                              const std::optional<ViewerPosition>& position = std::nullopt) {
  ApiRequest request{.target = GetStreamPath(id) + "/renew",
                     .body = {{"resume_epoch", resume_epoch}, {"is_takeover", is_takeover}, {"stopped_epoch", 0}}};
  if (!position) return request;
  request.body["position_s"] = ToSeconds(position->media_time);
  request.body["position_version"] = {
      {"epoch", position->epoch}, {"generation", position->generation}, {"sequence", position->sequence}};
  return request;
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
  message.set_allow_stale_position(request.adaptivity.allows_stale_position);
  message.set_max_streams(request.max_streams);
  message.set_max_link_streams(request.max_link_streams);
  message.set_idempotency_key(request.idempotency_key);
  message.set_audio(request.adaptivity.audio);
  message.set_has_prefix_xor(request.has_prefix_xor);
  message.set_is_adaptive(request.adaptivity.is_adaptive);
  if (request.adaptivity.is_direct) message.set_delivery(proto::Ticket::DIRECT);
  if (request.adaptivity.is_cdn) message.set_delivery(proto::Ticket::CDN);
  if (request.adaptivity.is_download) message.set_delivery(proto::Ticket::DOWNLOAD);
  message.set_end_unix_s(request.end_unix_s);
  message.set_max_height(request.max_height);
  message.set_has_start_position(request.has_start_position);
  message.set_has_separate_audio(request.adaptivity.has_separate_audio);
  message.set_needs_any_two_renditions(request.adaptivity.needs_any_two_renditions);
  RequestGrant(client_,
               {.target = "/v1/streams", .body = ConvertMessageToJson(message), .is_aborted = request.is_aborted},
               [&client = client_, message, done = std::move(done)](AdmissionResult result) mutable {
                 // A repeated idempotency key returns a stream whose phase admission has checked at another time.
                 if (result && (message.idempotency_key().empty() || result->admission_id == message.admission_id()))
                   result->admission_time = client.GetMonotonicTime();
                 done(std::move(result));
               });
}

void StreamApi::ResumeStreamAs(StreamId id, Adaptivity adaptivity, Callback<AdmissionResult> done) {
  RequestConditionally(client_, id, MakeResumeRequest(id, kInitialViewerEpoch, adaptivity), std::move(done));
}

void StreamApi::ResumeStreamWithLink(StreamId id, uint64_t viewer_epoch, Adaptivity adaptivity,
                                     const proto::LinkClaims& link, uint32_t max_link_streams,
                                     const std::function<bool()>& is_aborted, Callback<AdmissionResult> done) {
  ApiRequest request = MakeResumeRequest(id, viewer_epoch, adaptivity);
  request.body["link_id"] = FormatId(LinkId{link.link_id()});
  request.body["link_signed_unix_ms"] = GetSigningTime(link);
  request.body["max_streams"] = link.max_streams();
  request.body["end_unix_s"] = link.end_unix_s();
  request.body["max_height"] = link.max_height();
  request.body["max_link_streams"] = max_link_streams;
  if (adaptivity.max_rendition) request.body["max_rendition"] = *adaptivity.max_rendition;
  request.is_aborted = is_aborted;
  RequestConditionally(client_, id, std::move(request), std::move(done));
}

void StreamApi::RenewStream(StreamId id, uint64_t resume_epoch, bool is_takeover, Callback<AdmissionResult> done) {
  RequestConditionally(client_, id, MakeRenewalRequest(id, resume_epoch, is_takeover), std::move(done));
}

void StreamApi::RenewActiveStream(StreamId id, uint64_t resume_epoch, Callback<AdmissionResult> done) {
  RequestGrant(client_, MakeRenewalRequest(id, resume_epoch, /*is_takeover=*/false), std::move(done));
}

void StreamApi::RenewPlayback(StreamId id, uint64_t resume_epoch, RenewalOptions options,
                              Callback<AdmissionResult> done) {
  ApiRequest request = MakeRenewalRequest(id, resume_epoch, /*is_takeover=*/false, options.position);
  request.body["has_no_reports"] = options.has_no_reports;
  request.body["is_stopping"] = options.is_stopping;
  request.body["link_signed_unix_ms"] = options.link_signed_unix_ms;
  if (options.report_sequence) request.body["report_sequence"] = *options.report_sequence;
  if (options.max_link_streams != 0) {
    request.body["link_id"] = FormatId(LinkId{options.link_id});
    request.body["max_link_streams"] = options.max_link_streams;
  }
  request.is_aborted = std::move(options.is_aborted);
  if (!options.may_restart) return RequestGrant(client_, std::move(request), std::move(done));
  RequestConditionally(client_, id, std::move(request), std::move(done));
}

void StreamApi::TakeOverStream(StreamId id, uint64_t resume_epoch, TakeoverOptions options,
                               Callback<AdmissionResult> done) {
  ApiRequest request = MakeRenewalRequest(id, resume_epoch, /*is_takeover=*/true);
  request.body["is_stopping"] = options.is_stopping;
  request.body["needs_new_replicas"] = options.needs_new_replicas;
  request.body["link_signed_unix_ms"] = options.link_signed_unix_ms;
  if (options.report_sequence) request.body["report_sequence"] = *options.report_sequence;
  request.is_aborted = std::move(options.is_aborted);
  RequestConditionally(client_, id, std::move(request), std::move(done));
}

void StreamApi::LookUpStream(StreamId id, Completion<proto::StreamInfo> done) {
  RequestInfo(client_, id, /*allows_stale_position=*/false, std::move(done));
}

void StreamApi::LookUpForResume(StreamId id, bool allows_stale_position, Completion<proto::StreamInfo> done) {
  RequestInfo(client_, id, allows_stale_position, std::move(done));
}

void StreamApi::RevokeStream(StreamId id, Completion<> done) {
  CallApi(client_, {.method = "DELETE", .target = GetStreamPath(id)}, std::move(done));
}

void StreamApi::CheckLink(const proto::LinkClaims& link, Completion<> done) {
  CallApi(client_, {.method = "POST", .target = "/v1/url-checks", .body = ConvertMessageToJson(link)}, std::move(done));
}

GrantRenewer StreamApi::CreateGrantRenewer() const {
  return [&client = client_](const GrantRequest& request, Completion<StreamGrant> done) {
    // A malformed ticket names no stream, which the head-end reports.
    const proto::Ticket ticket = ReadUnverifiedTicket(request.ticket).value_or(proto::Ticket());
    const StreamId id{ticket.stream_id()};
    RequestConditionally(client, id,
                         MakeRenewalRequest(id, ticket.resume_epoch(), /*is_takeover=*/false, request.position),
                         std::move(done));
  };
}

}  // namespace stripecast
