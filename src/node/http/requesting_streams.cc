#include "node/http/requesting_streams.h"

namespace stripecast {
namespace {

// A player fetches several tracks at once.
constexpr ptrdiff_t kMaxRequestCount = 4 * kMaxUnfinishedDeliveryCount;

}  // namespace

Result<RequestingStreams::Lease> RequestingStreams::BeginRequest(const proto::Ticket& ticket) {
  const StreamId id{ticket.stream_id()};
  const auto [entry, is_new] = streams_.try_emplace(id);
  Stream& stream = entry->second;
  if (is_new) {
    stream.attachment_id = positions_.AttachRequester(ticket);
    stream.linger_timer = loop_.CreateTimer([this, id] { DetachIfIdle(id); });
  }
  if (stream.request_count >= kMaxRequestCount) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "stream {} has {} requests in progress at this node; finish or abort one", FormatId(id),
                     stream.request_count);
  }
  ++stream.request_count;
  const auto end_request = [](Stream* requester) {
    --requester->request_count;
    requester->linger_timer->StartAfter(kLingerTime);
  };
  return Lease{stream.attachment_id, std::shared_ptr<Stream>(&stream, end_request)};
}

void RequestingStreams::DetachIfIdle(StreamId id) {
  const Stream& stream = streams_.at(id);
  if (stream.request_count > 0) return;
  positions_.DetachViewer(stream.attachment_id);
  streams_.erase(id);
}

}  // namespace stripecast
