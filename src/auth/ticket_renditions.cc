#include "auth/ticket_renditions.h"

#include <algorithm>

namespace stripecast {
namespace {

proto::Ticket ReplaceReplica(proto::Ticket ticket, const proto::CoveredRendition& covered) {
  ticket.set_rendition(covered.rendition());
  ticket.set_group(covered.group());
  ticket.set_replica_id(covered.replica_id());
  ticket.set_seed(covered.seed());
  ticket.set_reserved_bits_per_second(covered.reserved_bits_per_second());
  ticket.set_mirror_level(0);
  return ticket;
}

}  // namespace

std::optional<proto::Ticket> SelectRendition(const proto::Ticket& ticket, uint32_t rendition) {
  if (rendition == ticket.rendition()) return ticket;
  const auto covered = std::ranges::find(ticket.lower_renditions(), rendition, &proto::CoveredRendition::rendition);
  if (covered == ticket.lower_renditions().end()) return std::nullopt;
  return ReplaceReplica(ticket, *covered);
}

proto::Ticket SelectGroup(const proto::Ticket& ticket, GroupIndex group) {
  const auto covered = std::ranges::find(ticket.lower_renditions(), group, &proto::CoveredRendition::group);
  return group == ticket.group() || covered == ticket.lower_renditions().end() ? ticket
                                                                               : ReplaceReplica(ticket, *covered);
}

bool CoversGroup(const proto::Ticket& ticket, GroupIndex group) {
  return group == ticket.group() ||
         std::ranges::count(ticket.lower_renditions(), group, &proto::CoveredRendition::group) > 0;
}

std::set<GroupIndex> ListSecondaryGroups(const proto::Ticket& ticket) {
  std::set<GroupIndex> groups;
  for (const proto::CoveredRendition& covered : ticket.lower_renditions()) groups.insert(covered.group());
  groups.erase(ticket.group());
  return groups;
}

}  // namespace stripecast
