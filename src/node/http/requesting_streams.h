#pragma once

#include <memory>
#include <unordered_map>

#include "node/push/unit_delivery.h"

namespace stripecast {

// The streams that request units from this node. Each is attached to the PositionService from its first request until
// kLingerTime after its last, so the owner's polls keep its reservation. Not thread-safe.
class RequestingStreams {
 public:
  // A player requests a unit from some node of its group every few seconds.
  static constexpr Duration kLingerTime = 10s;

  // One request in progress. It must not outlive the RequestingStreams.
  struct Lease {
    AttachmentId attachment_id{};
    std::shared_ptr<void> request_token;
  };

  RequestingStreams(EventLoop& loop, PositionService& positions) : loop_(loop), positions_(positions) {}

  // `ticket` has passed CheckUnitFence. Fails with kResourceExhausted if the stream has as many requests in progress
  // as its sessions could have pushes.
  Result<Lease> BeginRequest(const proto::Ticket& ticket);

  [[nodiscard]] size_t stream_count() const { return streams_.size(); }

 private:
  struct Stream {
    AttachmentId attachment_id{};
    ptrdiff_t request_count = 0;
    std::unique_ptr<Timer> linger_timer;
  };

  void DetachIfIdle(StreamId id);

  EventLoop& loop_;
  PositionService& positions_;
  std::unordered_map<StreamId, Stream> streams_;
};

}  // namespace stripecast
