#include "node/http/unit_responder.h"

#include "protocol/api_error.h"

namespace stripecast {
namespace {

// About that of a response without media.
constexpr size_t kReplyLength = 500;

}  // namespace

UnitResponder::UnitResponder(const DeliveryContext& context, HttpSession& session)
    : context_(context), session_(session), reply_timer_(context.node.runtime.loop.CreateTimer([this] {
        session_.SendResponse(std::exchange(pending_reply_, {}));
      })) {}

void UnitResponder::SendReply(HttpResponse response) {
  const TimePoint now = context_.node.runtime.loop.Now();
  AddCommonHeaders(response.headers);
  context_.data_path.egress().RecordControlPacket(now, kControlPacketLength + kReplyLength);
  pending_reply_ = std::move(response);
  reply_time_ = std::max(now, reply_time_ + kMinReplyInterval);
  reply_timer_->StartAt(reply_time_);
}

void UnitResponder::SendError(const Error& error, unsigned status, const StringMap& headers) {
  HttpResponse response = EncodeApiResult(std::unexpected(ApiError{error}));
  if (status != 0) response.status = status;
  response.headers.insert(headers.begin(), headers.end());
  SendReply(std::move(response));
}

void UnitResponder::StartUnit(unsigned status, StringMap headers, size_t content_length) {
  headers["content-type"] = "application/octet-stream";
  headers["accept-ranges"] = "bytes";
  AddCommonHeaders(headers);
  const size_t head_length = session_.StartResponse(status, std::move(headers), content_length);
  context_.data_path.egress().RecordControlPacket(context_.node.runtime.loop.Now(), kControlPacketLength + head_length);
}

void UnitResponder::AddCommonHeaders(StringMap& headers) const {
  headers["access-control-allow-origin"] = "*";
  headers["access-control-expose-headers"] = "content-range, retry-after, stripecast-group-version";
  headers["cache-control"] = "no-store";  // A cached response would outlast a revocation.
  headers["x-content-type-options"] = "nosniff";
  if (context_.membership.GetSlot())
    headers["stripecast-group-version"] = std::to_string(context_.membership.GetGroupConfig().version());
}

}  // namespace stripecast
