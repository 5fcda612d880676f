#pragma once

#include "node/http/request_tracker.h"
#include "node/http/requesting_streams.h"
#include "node/http/track_directory.h"
#include "node/http/unit_request.h"
#include "node/http/unit_responder.h"

namespace stripecast {

// What all unit requests of a node share.
struct RequestContext {
  // The referents must outlive the context.
  RequestContext(const DeliveryContext& context, const MarkerLog& markers)
      : delivery(context), streams(context.node.runtime.loop, context.positions), tracks(markers), tracker(context) {}

  const DeliveryContext& delivery;
  RequestingStreams streams;
  TrackDirectory tracks;
  RequestTracker tracker;
  uint64_t origin_byte_count = 0;  // Sent for tickets with the delivery CDN.
};

// Answers one unit request. It checks the ticket, the fence and this node's slot at the start, before each slice and in
// each kExcessCheckInterval. The head leaves with the first slice, after the unit's verification, so a failure until
// then has a status; a later one aborts the response. Destruction cancels the work. Not thread-safe.
class UnitExchange {
 public:
  // A player needs a ticket with the delivery DIRECT, and a gateway one with any but PUSH.
  enum class Requester : uint8_t { kPlayer, kGateway };

  // The peer and its referents outlive the exchange.
  struct Peer {
    RequestContext& context;
    Requester requester = Requester::kPlayer;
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
  // Frees the exchange's resources. Call when the transport has written the response, also inside a call from here.
  void Complete();

 private:
  class Delivery;
  enum class State : uint8_t { kPreparing, kSending, kEnded };

  Result<> Authorize();
  Result<> SelectReplica();
  [[nodiscard]] Result<> CheckAccess() const;
  void LoadReplica();
  Result<> StartDelivery(const ReplicaHandle& replica);
  // Returns who sends the unit within the reservation, given the avoided slots.
  [[nodiscard]] Result<UnitPlan> PlanUnit(const ReplicaLayout& replica) const;
  Result<> LoadPackager(const ReplicaHandle& replica);
  [[nodiscard]] RequestTracker::Request MakeTrackerRequest(const ReplicaHandle& replica) const;
  void RecordRequest(const ReplicaHandle& replica);
  // Sets the length and the range of `head_`. If the range is empty, it answers the request and returns nullopt.
  std::optional<BodyRange> ResolveRange(size_t unit_length);
  // Implements UnitDelivery::ConvertData for a packaged track.
  std::optional<UnitDelivery::Payload> PackageUnit(const Buffer& data);
  void SendSlice(Buffer slice);
  void Fail(const Error& error);

  const Peer& peer_;
  const DeliveryContext& context_;
  EventLoop& loop_;
  UnitRequest request_;
  bool is_head_request_;
  State state_ = State::kPreparing;
  proto::Ticket signed_ticket_;
  proto::Ticket ticket_;  // For the requested rendition of an interleaved title; see SelectRendition.
  ReplicaId replica_id_{};
  bool is_video_ = true;
  std::shared_ptr<const RenditionMedia> media_;  // Set for a packaged track.
  std::optional<SlotIndex> own_slot_;
  RequestUrgency urgency_;
  RequestingStreams::Lease lease_;
  UnitResponder::UnitHead head_;
  std::unique_ptr<Timer> update_timer_;
  std::optional<UnitDelivery::Stream> stream_;
  std::unique_ptr<Delivery> delivery_;
  Lifetime lifetime_;
};

}  // namespace stripecast
