#include "node/http/http_unit_responder.h"

#include "protocol/api_error.h"

namespace stripecast {
namespace {

// About that of a response without media.
constexpr size_t kReplyLength = 500;

HttpResponse EncodeError(const Error& error) { return EncodeApiResult(std::unexpected(ApiError{error})); }

}  // namespace

HttpUnitResponder::Metrics::Metrics(prometheus::Registry& registry)
    : unit_count(GetCounter(registry, "direct_responses_total", "Players' unit requests answered with a unit.")),
      byte_count(GetCounter(registry, "direct_bytes_total", "The media bytes of those responses.")),
      client_error_count(GetCounter(registry, "direct_client_errors_total",
                                    "Players' unit requests answered with a status from 400 to 499.")),
      server_error_count(GetCounter(registry, "direct_server_errors_total",
                                    "Players' unit requests answered with a status from 500 on, or with a reset.")) {}

HttpUnitResponder::HttpUnitResponder(const DeliveryContext& context, Metrics& metrics, HttpSession& session)
    : context_(context),
      metrics_(metrics),
      session_(session),
      reply_timer_(
          context.node.runtime.loop.CreateTimer([this] { session_.SendResponse(std::exchange(pending_reply_, {})); })) {
}

void HttpUnitResponder::SendReply(HttpResponse response) {
  const TimePoint now = context_.node.runtime.loop.Now();
  if (response.status >= 400)
    (response.status < 500 ? metrics_.client_error_count : metrics_.server_error_count).Increment();
  AddCommonHeaders(response.headers);
  context_.data_path.egress().RecordControlPacket(now, kControlPacketLength + kReplyLength);
  pending_reply_ = std::move(response);
  reply_time_ = std::max(now, reply_time_ + kMinReplyInterval);
  reply_timer_->StartAt(reply_time_);
}

void HttpUnitResponder::SendErrorAs(unsigned status, const Error& error, const StringMap& headers) {
  HttpResponse response = EncodeError(error);
  response.status = status;
  response.headers.insert(headers.begin(), headers.end());
  SendReply(std::move(response));
}

void HttpUnitResponder::SendError(const Error& error) { SendReply(EncodeError(error)); }

void HttpUnitResponder::RejectRange(const Error& error, size_t unit_length) {
  SendErrorAs(416, error, {{"content-range", fmt::format("bytes */{}", unit_length)}});
}

void HttpUnitResponder::StartUnit(const UnitHead& head) {
  metrics_.unit_count.Increment();
  StringMap headers{
      {"content-type", "application/octet-stream"}, {"accept-ranges", "bytes"}, {"etag", head.entity_tag}};
  const auto [begin, end] = head.range.value_or(BodyRange{0, head.unit_length});
  if (head.range) headers["content-range"] = fmt::format("bytes {}-{}/{}", begin, end - 1, head.unit_length);
  if (head.start_delay >= 1ms) headers["stripecast-start-delay-ms"] = std::to_string(head.start_delay / 1ms);
  AddCommonHeaders(headers);
  const size_t head_length = session_.StartResponse(head.range ? 206 : 200, std::move(headers), end - begin);
  context_.data_path.egress().RecordControlPacket(context_.node.runtime.loop.Now(), kControlPacketLength + head_length);
}

void HttpUnitResponder::SendSlice(Buffer slice) {
  metrics_.byte_count.Increment(static_cast<double>(slice.size()));
  session_.SendBodyPart(std::move(slice));
}

void HttpUnitResponder::Abort(const Error& /*error*/) {
  metrics_.server_error_count.Increment();
  session_.Abort();
}

void HttpUnitResponder::AddCommonHeaders(StringMap& headers) const {
  headers["access-control-allow-origin"] = "*";
  headers["access-control-expose-headers"] =
      "content-range, etag, retry-after, stripecast-group-version, stripecast-start-delay-ms";
  headers["cache-control"] = "no-store";  // A cached response would outlast a revocation.
  headers["x-content-type-options"] = "nosniff";
  if (context_.membership.GetSlot())
    headers["stripecast-group-version"] = std::to_string(context_.membership.GetGroupConfig().version());
}

}  // namespace stripecast
