#pragma once

#include "node/http/requesting_streams.h"
#include "node/http/unit_request.h"
#include "node/http/unit_responder.h"

namespace stripecast {

// Answers one unit request. It checks the ticket, the fence and this node's slot at the start, before each slice and in
// each kExcessCheckInterval. The head leaves with the first slice, after the unit's verification, so a failure until
// then has a status; a later one resets the connection. Destruction cancels the work. Not thread-safe.
class UnitExchange {
 public:
  // What the exchanges of one connection share. The referents outlive them.
  struct Peer {
    const DeliveryContext& context;
    RequestingStreams& streams;
    UnitResponder& responder;
    EgressScheduler::Flow& flow;
  };

  UnitExchange(const Peer& peer, UnitRequest request, bool is_head_request);
  UnitExchange(const UnitExchange&) = delete;
  UnitExchange& operator=(const UnitExchange&) = delete;
  ~UnitExchange();

  // Call once.
  void Start();
  // Call when the flow's delay has changed.
  void Update();
  // Frees the exchange's resources. Call when the session has written the response, also inside a call from here.
  void Complete();

 private:
  class Delivery;
  enum class State : uint8_t { kPreparing, kSending, kEnded };

  Result<> Authorize();
  [[nodiscard]] Result<> CheckAccess() const;
  void LoadReplica();
  Result<> StartDelivery(const ReplicaHandle& replica);
  // Returns who sends the unit within the reservation, given the avoided slots.
  [[nodiscard]] Result<UnitPlan> PlanUnit(const ReplicaLayout& replica) const;
  void SendSlice(Buffer slice);
  void Fail(const Error& error);

  const Peer& peer_;
  const DeliveryContext& context_;
  EventLoop& loop_;
  UnitRequest request_;
  bool is_head_request_;
  State state_ = State::kPreparing;
  proto::Ticket signed_ticket_;
  proto::Ticket ticket_;  // For the requested rendition; see SelectRendition.
  std::optional<SlotIndex> own_slot_;
  RequestUrgency urgency_;
  RequestingStreams::Lease lease_;
  UnitByteRange range_;
  size_t unit_length_ = 0;
  std::unique_ptr<Timer> update_timer_;
  std::optional<UnitDelivery::Stream> stream_;
  std::unique_ptr<Delivery> delivery_;
  Lifetime lifetime_;
};

}  // namespace stripecast
