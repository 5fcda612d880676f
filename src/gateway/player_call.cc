#include "gateway/player_call.h"

#include "gateway/playback/playback_metrics.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

// A paused player stops reading inside a segment, and some take a truncated segment for the end of the title.
constexpr Duration kPausedDownloadTimeout = 12h;
// The typical length of a response's header.
constexpr uint64_t kHeaderLength = 400;

// A browser rejects the wildcard for a player that sends cookies. No route reads them, so any origin may do that.
void AllowOrigin(const HttpRequest& request, HttpResponse& response) {
  const auto origin = request.headers.find("origin");
  response.headers["access-control-allow-origin"] = origin == request.headers.end() ? "*" : origin->second;
  if (origin != request.headers.end()) response.headers["access-control-allow-credentials"] = "true";
  std::string& vary = response.headers["vary"];
  vary += vary.empty() ? "origin" : ", origin";
}

}  // namespace

struct PlayerCall::State {
  EventLoop& server_loop;
  GatewayCapacity& capacity;
  HttpRequest request;
  HttpResponder responder;
  Counters counters;
  std::function<std::shared_ptr<void>(uint64_t byte_count)> reserve_memory;
  uint64_t charged_byte_count = 0;
};

PlayerCall::Counters::Counters(prometheus::Registry& registry)
    : sent_bytes(GetSentByteCounter(registry)),
      refusals(GetCounter(registry, "gateway_refusals_total", "Requests that were refused for lack of capacity.")) {}

PlayerCall::PlayerCall(EventLoop& server_loop, GatewayCapacity& capacity, HttpRequest request, HttpResponder responder,
                       Counters counters)
    : state_(
          std::make_shared<State>(State{server_loop, capacity, std::move(request), std::move(responder), counters})) {}

const std::string& PlayerCall::GetParameter(const std::string& name) const { return state_->request.parameters[name]; }

std::string_view PlayerCall::GetHeader(std::string_view name) const {
  const auto header = state_->request.headers.find(name);
  return header == state_->request.headers.end() ? std::string_view() : header->second;
}

Result<Json> PlayerCall::ParseBody(const std::vector<std::string>& known_fields) const {
  constexpr size_t kMaxBodyLength = 4096;
  const std::string& body = state_->request.body;
  if (body.size() <= kMaxBodyLength) return ParseJsonObject(body, known_fields);
  return MakeError(ErrorCode::kInvalidArgument, "the body has {} bytes; the limit is {}", body.size(), kMaxBodyLength);
}

bool PlayerCall::IsHeadRequest() const { return state_->request.method == "HEAD"; }

TimePoint PlayerCall::GetReceiveTime() const { return state_->request.receive_time; }

std::shared_ptr<const std::atomic<bool>> PlayerCall::GetAbortFlag() const { return state_->request.is_aborted; }

void PlayerCall::ChargeReplyTo(const ResponseBudget& budget, uint64_t link_id, StreamId stream) const {
  state_->reserve_memory = [=](uint64_t byte_count) { return budget.TryReserve(byte_count, link_id, stream); };
}

void PlayerCall::SetChargedByteCount(uint64_t byte_count) const { state_->charged_byte_count = byte_count; }

void PlayerCall::Reply(std::string content_type, std::vector<Buffer> body_parts) const {
  SendWithinBudget({.headers = {{"content-type", std::move(content_type)}}, .body_parts = std::move(body_parts)});
}

void PlayerCall::ReplyFile(std::string content_type, std::vector<Buffer> body_parts, std::optional<uint64_t> entity_tag,
                           GzipCache& gzip_cache, bool is_immutable) const {
  HttpResponse response =
      MakeFileResponse(state_->request.headers, std::move(content_type), std::move(body_parts), entity_tag, gzip_cache);
  if (is_immutable && response.status < 400) response.headers["cache-control"] = "public, max-age=31536000, immutable";
  SendWithinBudget(std::move(response));
}

void PlayerCall::ReplyEmpty(std::string cache_control) const {
  SendResponse({.status = 204, .headers = {{"cache-control", std::move(cache_control)}}});
}

void PlayerCall::SendWithinBudget(HttpResponse response) const {
  uint64_t byte_count = 0;
  for (const Buffer& part : response.body_parts) byte_count += part.size();
  if (state_->reserve_memory) {
    response.write_timeout = kPausedDownloadTimeout;
    response.reservation = state_->reserve_memory(byte_count);
    if (!response.reservation) {
      return Fail(MakeRetryable(MakeError(ErrorCode::kUnavailable,
                                          "too many responses for this URL are unread; read or close them first"))
                      .error());
    }
  }
  SendResponse(std::move(response));
}

void PlayerCall::ReplyText(std::string content_type, std::string_view text) const {
  Reply(std::move(content_type), {Buffer::CopyFrom(AsBytes(text))});
}

void PlayerCall::ReplyJson(const Json& body) const { ReplyText("application/json", SerializeJson(body)); }

void PlayerCall::Fail(ApiError error) const {
  if (error.code == ErrorCode::kResourceExhausted) {
    state_->counters.refusals.Increment();
    if (error.retry_after == 0s) error.retry_after = kRefusalRetryDelay;
  }
  HttpResponse response = EncodeApiResult(std::unexpected(error));
  // nginx can try the next gateway after a 403 without taking this one for failed; see packaging/nginx.conf.
  if (error.code == ErrorCode::kResourceExhausted && GetHeader("stripecast-refusal-status") == "403")
    response.status = 403;
  SendResponse(std::move(response));
}

void PlayerCall::SendResponse(HttpResponse response) const {
  AllowOrigin(state_->request, response);
  response.headers["access-control-expose-headers"] = "content-range, etag, retry-after";
  response.headers.try_emplace("cache-control", "no-store");  // A cached response would hide the player's progress.
  response.headers["x-content-type-options"] = "nosniff";
  uint64_t body_length = 0;
  for (const Buffer& part : response.body_parts) body_length += IsHeadRequest() ? 0 : part.size();
  state_->counters.sent_bytes.Increment(static_cast<double>(body_length));
  const int64_t uncharged_byte_count = static_cast<int64_t>(kHeaderLength + response.body.size() + body_length) -
                                       static_cast<int64_t>(state_->charged_byte_count);
  state_->server_loop.Post([&loop = state_->server_loop, &capacity = state_->capacity, uncharged_byte_count,
                            respond = std::move(state_->responder), response = std::move(response)]() mutable {
    capacity.GetLinkQueue(loop.Now()).Charge(uncharged_byte_count, loop.Now());
    respond(std::move(response));
  });
}

void AddPlayerRoute(HttpServer& server, Runtime runtime, GatewayCapacity& capacity, const std::string& method,
                    const std::string& pattern, std::vector<QueryParameter> parameters,
                    const std::function<void(const PlayerCall&)>& handler) {
  const PlayerCall::Counters counters(runtime.metrics);
  server.AddRoute(method, pattern,
                  [=, &capacity, parameters = std::move(parameters)](HttpRequest request, HttpResponder respond) {
                    const Result<> checked = CheckQueryParameters(request.target, parameters, UnknownKeys::kIgnore);
                    const PlayerCall call(runtime.loop, capacity, std::move(request), std::move(respond), counters);
                    checked ? handler(call) : call.Fail(ForwardError(checked));
                  });
  server.AddRoute("OPTIONS", pattern, [](HttpRequest request, HttpResponder respond) {
    const std::string& names = request.headers["access-control-request-headers"];
    HttpResponse response{.status = 204,
                          .headers = {{"access-control-allow-methods", "GET, POST"},
                                      {"access-control-allow-headers", names.empty() ? "*" : names},
                                      {"access-control-max-age", "86400"}}};
    AllowOrigin(request, response);
    respond(std::move(response));
  });
}

}  // namespace stripecast
