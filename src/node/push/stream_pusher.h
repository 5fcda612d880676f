#pragma once

#include <list>
#include <map>

#include "io/pause_tolerant_timer.h"
#include "node/push/push_delivery.h"

namespace stripecast {

// Pushes this node's units of one stream on a timer, as the viewer's latest schedule dictates. Not thread-safe.
class StreamPusher {
 public:
  // `audio` is null unless the ticket has an audio_replica_id. The referents of the arguments must outlive the pusher.
  StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
               const ReplicaHandle& audio, SlotIndex own_slot, Channel& channel,
               InputScheduler::ScheduledConnection& connection, SessionBudget& budget);

  // `receive_time` may be seconds ago, if the message has waited for its turn or for the manifest.
  Result<> ApplyMessage(const proto::ViewerMessage& message, TimePoint receive_time);
  // Call when a message begins to wait for its turn, or the suspected slots change. The message may start the playhead
  // or exclude such a slot, so it is read by the time at which that would make this node send a unit.
  void ScheduleRead();
  // Measures whether `length` bytes, which the caller sends at once, reach the viewer.
  void RecordProbe(size_t length) { flow_.RecordProbe(length); }

  [[nodiscard]] const ReplicaLayout& replica() const { return *stream_.replica; }
  [[nodiscard]] const proto::Schedule& schedule() const { return schedule_.schedule(); }
  [[nodiscard]] const Timeline& timeline() const { return stream_.replica->manifest.timeline; }
  // When the viewer reported its present stall; TimePoint::max() if it has not stalled.
  [[nodiscard]] TimePoint stall_time() const { return stall_time_; }
  // Returns whether the stream's units wait behind those of all streams that play on.
  [[nodiscard]] bool IsDeferred() const;
  // Returns the time until the first missing unit that one of `slots` stores is released, or Duration::max() if the
  // next stripes have none, or the viewer has excluded those slots.
  [[nodiscard]] Duration GetTimeUntilNeeded(SlotMask slots) const;

 private:
  void SendMessage(const proto::NodeMessage& message);
  // Starts the pushes that are due, updates the priorities of the others, and sets the timer.
  void UpdateDeliveries();
  // Runs UpdateDeliveries after the messages that have arrived. The last of them may stop the playhead, and a viewer
  // discards a unit that comes too early, and then writes to every node.
  void RequestUpdate();

  EventLoop& loop_;
  InputScheduler::ScheduledConnection& connection_;
  SessionBudget& budget_;
  SlotIndex own_slot_;
  TimePoint update_time_;        // When UpdateDeliveries must run next.
  TimePoint demotion_end_time_;  // Until then, the units of the current seek get only spare capacity.
  TimePoint stall_time_ = TimePoint::max();
  bool is_waiting_for_lease_ = false;
  // The members below refer to these layouts, and a replica that the node has replaced may have no other owner.
  ReplicaHandle replica_;
  ReplicaHandle audio_;
  PushSchedule schedule_;
  std::list<ReconstructionCache::Reader> cache_readers_;  // One for each track.
  StartPacer::Member crowd_member_;
  EgressScheduler::Flow flow_;
  PathPacer path_pacer_;
  PushDelivery::PushedStream stream_;
  std::map<UnitIndex, PushDelivery> deliveries_;  // Kept until the viewer confirms them, so that none is sent twice.
  PauseTolerantTimer timer_;                      // After a pause, the viewer has probably excluded this slot.
  Lifetime lifetime_;
};

}  // namespace stripecast
