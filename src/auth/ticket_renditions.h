#pragma once

#include <optional>

#include "auth/ticket.pb.h"
#include "base/ids.h"

// An adaptive ticket covers several renditions, whose replicas are all in its group.
namespace stripecast {

// Returns whether the viewer may prefetch and switch renditions. `holder` is a Ticket or a ViewerRequest.
bool IsAdaptive(const auto& holder) { return holder.delivery() != proto::Ticket::PUSH; }

// Returns whether a loader, or a gateway for a signed URL, requests each unit. Neither keeps a prefix XOR.
bool RequestsUnits(const auto& holder) {
  return holder.delivery() == proto::Ticket::DIRECT || (IsAdaptive(holder) && holder.link_id() != 0);
}

// Returns `ticket` with the replica of `rendition` in place of its own, or nullopt if it does not cover `rendition`.
std::optional<proto::Ticket> SelectRendition(const proto::Ticket& ticket, uint32_t rendition);

}  // namespace stripecast
