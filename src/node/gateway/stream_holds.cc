#include "node/gateway/stream_holds.h"

#include "protocol/gateway_lease.h"

namespace stripecast {

void StreamHolds::HoldStream(const proto::Ticket& ticket, Duration duration) {
  const StreamId id{ticket.stream_id()};
  const auto [entry, is_new] = holds_.try_emplace(id);
  Hold& hold = entry->second;
  if (is_new) {
    hold.attachment_id = positions_.AttachRequester(ticket);
    hold.timer = loop_.CreateTimer([this, id] { EndHold(id); });
  }
  hold.end_time = std::max(hold.end_time, loop_.Now() + std::min(duration, kMaxStreamHold));
  hold.timer->StartAt(hold.end_time);
  if (hold.ticket && ticket.resume_epoch() <= hold.resume_epoch) return;
  hold.ticket = std::make_unique<proto::Ticket>(ticket);
  hold.resume_epoch = ticket.resume_epoch();
  positions_.RecordUse(hold.attachment_id, ticket);
}

void StreamHolds::EndHoldIfFenced(StreamId id) {
  const auto hold = holds_.find(id);
  if (hold == holds_.end() || positions_.CheckUnitFence(*hold->second.ticket)) return;
  // The caller may be using the attachment.
  hold->second.timer->StartAt(hold->second.end_time = loop_.Now());
}

Duration StreamHolds::GetRemainingTime(StreamId id) const {
  const auto hold = holds_.find(id);
  return hold == holds_.end() ? 0s : std::max<Duration>(hold->second.end_time - loop_.Now(), 0s);
}

void StreamHolds::EndHold(StreamId id) {
  positions_.DetachViewer(holds_.at(id).attachment_id);
  holds_.erase(id);
}

}  // namespace stripecast
