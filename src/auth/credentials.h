#pragma once

#include <string>
#include <string_view>

#include "auth/key_ring.h"
#include "auth/ticket.pb.h"
#include "base/time.h"

namespace stripecast {

constexpr Duration kTicketLifetime = 12h;

enum class Role : uint8_t {
  kBackend,  // Admits viewers, reads positions and the catalog, revokes streams.
  kIngest,   // Saves and exports titles.
  kAdmin,    // Operates the cluster, and has the two roles above.
  kServer,   // Nodes and head-ends; has every role.
  kAny,      // As a required role, it accepts every valid token. No token has it.
};

std::string_view GetRoleName(Role role);
Result<Role> ParseRole(std::string_view name);

// A token is valid until its key is removed from the ring.
std::string IssueToken(const KeyRing& keys, Role role);
Result<Role> VerifyToken(const KeyRing& keys, std::string_view token);
// Returns kPermissionDenied unless `role` includes `required_role`.
Result<> CheckRole(Role role, Role required_role);

std::string SignTicket(const KeyRing& keys, const proto::Ticket& ticket);
// Returns kUnauthenticated if `signed_ticket` is altered or has expired at `now`.
Result<proto::Ticket> VerifyTicket(const KeyRing& keys, std::string_view signed_ticket, WallTime now);
Result<proto::Ticket> ReadUnverifiedTicket(std::string_view signed_ticket);

}  // namespace stripecast
