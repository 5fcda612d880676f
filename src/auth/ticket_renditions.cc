#include "auth/ticket_renditions.h"

#include <algorithm>

namespace stripecast {

std::optional<proto::Ticket> SelectRendition(const proto::Ticket& ticket, uint32_t rendition) {
  if (rendition == ticket.rendition()) return ticket;
  const auto covered = std::ranges::find(ticket.lower_renditions(), rendition, &proto::CoveredRendition::rendition);
  if (covered == ticket.lower_renditions().end()) return std::nullopt;
  proto::Ticket selected = ticket;
  selected.set_rendition(rendition);
  selected.set_replica_id(covered->replica_id());
  selected.set_seed(covered->seed());
  selected.set_mirror_level(0);
  return selected;
}

}  // namespace stripecast
