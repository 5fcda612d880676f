#pragma once

#include <optional>
#include <set>

#include "auth/ticket.pb.h"
#include "base/ids.h"

// An adaptive ticket covers several renditions, whose replicas may be in several groups.
namespace stripecast {

// The most sessions that an adaptive stream has in one group. Any other stream has one.
constexpr uint32_t kMaxSessionCount = 4;

// Returns whether the viewer may prefetch and switch renditions. `holder` is a Ticket or a ViewerRequest.
bool IsAdaptive(const auto& holder) { return holder.delivery() != proto::Ticket::PUSH; }

// Returns `ticket` with the replica of `rendition` in place of its own, or nullopt if it does not cover `rendition`.
std::optional<proto::Ticket> SelectRendition(const proto::Ticket& ticket, uint32_t rendition);
// Selects the rendition that `group` reserves: the highest that `ticket` covers there. Without one, returns `ticket`.
proto::Ticket SelectGroup(const proto::Ticket& ticket, GroupIndex group);

bool CoversGroup(const proto::Ticket& ticket, GroupIndex group);
// Returns the groups of the covered renditions, except the ticket's own.
std::set<GroupIndex> ListSecondaryGroups(const proto::Ticket& ticket);

}  // namespace stripecast
