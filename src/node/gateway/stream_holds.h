#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "node/positions/position_service.h"

namespace stripecast {

// The streams that gateways have asked this node to keep attached, so that the owner's polls keep their reservations.
// A hold outlasts the gateway's connection, and ends with its ticket. Not thread-safe.
class StreamHolds {
 public:
  StreamHolds(EventLoop& loop, PositionService& positions) : loop_(loop), positions_(positions) {}

  // `ticket` has passed CheckUnitFence. An earlier hold is never shortened.
  void HoldStream(const proto::Ticket& ticket, Duration duration);
  void EndHoldIfFenced(StreamId id);
  [[nodiscard]] Duration GetRemainingTime(StreamId id) const;
  [[nodiscard]] size_t size() const { return holds_.size(); }

 private:
  struct Hold {
    std::unique_ptr<proto::Ticket> ticket;  // Out of line, since most uses of a hold do not read it.
    uint64_t resume_epoch = 0;              // Of `ticket`.
    AttachmentId attachment_id{};
    TimePoint end_time;
    std::unique_ptr<Timer> timer;
  };

  void EndHold(StreamId id);

  EventLoop& loop_;
  PositionService& positions_;
  boost::unordered_flat_map<StreamId, Hold> holds_;
};

}  // namespace stripecast
