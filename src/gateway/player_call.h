#pragma once

#include <memory>

#include "gateway/file_response.h"
#include "gateway/playback/gateway_capacity.h"
#include "gateway/playback/retryable.h"
#include "gateway/response_budget.h"
#include "protocol/query_parameters.h"

namespace stripecast {

// One request of a player. Copies share it, and exactly one of them answers, on any thread. Every answer allows any
// origin, because the credential is in the URL.
class PlayerCall {
 public:
  struct Counters {
    explicit Counters(prometheus::Registry& registry);

    prometheus::Counter& sent_bytes;
    prometheus::Counter& refusals;
  };

  // The answer is charged to the link of `capacity`.
  PlayerCall(EventLoop& server_loop, GatewayCapacity& capacity, HttpRequest request, HttpResponder responder,
             Counters counters);

  // Returns a {placeholder} of the route or a query parameter; empty if it is absent.
  [[nodiscard]] const std::string& GetParameter(const std::string& name) const;
  // `name` is in lower case. Returns an empty text if the header is absent.
  [[nodiscard]] std::string_view GetHeader(std::string_view name) const;
  // See ParseJsonObject.
  [[nodiscard]] Result<Json> ParseBody(const std::vector<std::string>& known_fields) const;
  [[nodiscard]] bool IsHeadRequest() const;
  // See HttpRequest::receive_time and is_aborted.
  [[nodiscard]] TimePoint GetReceiveTime() const;
  [[nodiscard]] std::shared_ptr<const std::atomic<bool>> GetAbortFlag() const;

  // Makes a later Reply fail with kUnavailable if its body does not fit in `budget`.
  void ChargeReplyTo(const ResponseBudget& budget, uint64_t link_id, StreamId stream) const;
  // The answer has taken a turn on the link for `byte_count` bytes, so only the difference is charged.
  void SetChargedByteCount(uint64_t byte_count) const;
  void Reply(std::string content_type, std::vector<Buffer> body_parts) const;
  // See MakeFileResponse. Caches may store the file only if `is_immutable` is set.
  void ReplyFile(std::string content_type, std::vector<Buffer> body_parts, std::optional<uint64_t> entity_tag,
                 GzipCache& gzip_cache, bool is_immutable = false) const;
  // Sends status 204.
  void ReplyEmpty(std::string cache_control) const;
  void ReplyText(std::string content_type, std::string_view text) const;
  void ReplyJson(const Json& body) const;
  void Fail(ApiError error) const;
  void Fail(std::unexpected<Error> error) const { Fail(ApiError{std::move(error.error())}); }

  // Returns a completion that passes a value to `handler` and answers an error itself.
  [[nodiscard]] auto ContinueWith(auto handler) const {
    return [call = *this, handler = std::move(handler)](auto result) {
      if (!result) return call.Fail(ApiError{result.error()});
      handler(std::move(*result));
    };
  }

 private:
  struct State;

  void SendWithinBudget(HttpResponse response) const;
  void SendResponse(HttpResponse response) const;

  std::shared_ptr<State> state_;
};

// Adds a route and the answer to its CORS preflight. It ignores any query parameter that is not in `parameters`,
// because players and CDNs add their own.
void AddPlayerRoute(HttpServer& server, Runtime runtime, GatewayCapacity& capacity, const std::string& method,
                    const std::string& pattern, std::vector<QueryParameter> parameters,
                    const std::function<void(const PlayerCall&)>& handler);

}  // namespace stripecast
