#pragma once

#include <map>

#include "node/delivery/unit_delivery.h"
#include "protocol/pause_tolerant_timer.h"

namespace stripecast {

// While a node owes a viewer something, it is never silent for longer than this plus the delay that it last announced.
constexpr Duration kAnnouncementInterval = 200ms;

void AnnounceDelay(Channel& channel, Duration delay, bool is_delay_unavoidable = false);

// Pushes this node's units of one stream on a timer, as the viewer's latest schedule dictates. Not thread-safe.
class StreamPusher {
 public:
  // The referents of the arguments must outlive the pusher.
  StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
               SlotIndex own_slot, Channel& channel);

  // Applies the schedule and the resend requests of `message`.
  Result<> ApplyMessage(const proto::ViewerMessage& message);

  [[nodiscard]] const Timeline& timeline() const { return stream_.replica->manifest.timeline; }

 private:
  // Returns whether the viewer's path, not a fault, probably caused a recent exclusion. Its reconstructions then get
  // only idle capacity.
  [[nodiscard]] bool HasScatteredExclusion() const;
  void OnTimerExpired();
  // Starts the pushes that are due, and sets the timer.
  void StartPushes();

  EventLoop& loop_;
  PushSchedule schedule_;
  UnitDelivery::Stream stream_;
  std::map<UnitIndex, UnitDelivery> deliveries_;  // Kept until the viewer confirms them, so that none is sent twice.
  PauseTolerantTimer timer_;                      // After a pause, the viewer has probably closed the connection.
  bool is_rate_limited_ = false;
  TimePoint exclusion_time_;
  TimePoint announcement_time_ = TimePoint::max();
};

}  // namespace stripecast
