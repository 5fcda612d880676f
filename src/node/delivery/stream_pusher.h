#pragma once

#include <map>

#include "node/delivery/unit_delivery.h"
#include "protocol/pause_tolerant_timer.h"

namespace stripecast {

// Pushes this node's units of one stream on a timer, as the viewer's latest schedule dictates. Not thread-safe.
class StreamPusher {
 public:
  // The referents of the arguments must outlive the pusher.
  StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
               SlotIndex own_slot, Channel& channel);

  Result<> ApplyMessage(const proto::ViewerMessage& message);

  [[nodiscard]] const Timeline& timeline() const { return stream_.replica->manifest.timeline; }
  [[nodiscard]] bool is_rate_limited() const { return is_rate_limited_; }

 private:
  void OnTimerExpired();
  // Starts the pushes that are due, and sets the timer.
  void StartPushes();

  EventLoop& loop_;
  PushSchedule schedule_;
  UnitDelivery::Stream stream_;
  std::map<UnitIndex, UnitDelivery> deliveries_;  // Kept until the viewer confirms them, so that none is sent twice.
  PauseTolerantTimer timer_;                      // After a pause, the viewer has probably excluded this slot.
  bool is_rate_limited_ = false;
  TimePoint lateness_check_time_ = TimePoint::max();
};

}  // namespace stripecast
