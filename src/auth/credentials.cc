#include "auth/credentials.h"

#include <algorithm>
#include <array>

namespace stripecast {
namespace {

constexpr std::string_view kTokenPurpose = "token";
constexpr std::string_view kTicketPurpose = "ticket";
constexpr std::array<std::string_view, 4> kRoleNames{"backend", "ingest", "admin", "server"};

Result<proto::Ticket> ParseTicket(const Result<std::string>& payload) {
  if (!payload) return ForwardError(payload);
  proto::Ticket ticket;
  if (!ticket.ParseFromString(*payload)) return MakeError(ErrorCode::kUnauthenticated, "the ticket is malformed");
  // A node stores the ticket, where they would be taken for a LegacyTicket's. The call visits every field.
  if (!proto::Ticket::GetReflection()->GetUnknownFields(ticket).empty()) ticket.DiscardUnknownFields();
  return ticket;
}

// A gateway calls head-ends as a backend, and can sign no other token.
KeyScope GetTokenScope(std::string_view role_name) {
  return role_name == GetRoleName(Role::kBackend) ? KeyScope::kGateway : KeyScope::kCluster;
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames[std::to_underlying(role)]; }

Result<Role> ParseRole(std::string_view name) {
  const auto* const match = std::ranges::find(kRoleNames, name);
  if (match == kRoleNames.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown role \"{}\": expected one of {}", name,
                     fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(match - kRoleNames.begin());
}

std::string IssueToken(const KeyRing& keys, Role role) {
  return keys.Sign(kTokenPurpose, GetRoleName(role), GetTokenScope(GetRoleName(role)));
}

Result<Role> VerifyToken(const KeyRing& keys, std::string_view token) {
  const auto role_name =
      keys.Verify(kTokenPurpose, token, GetTokenScope(KeyRing::ReadUnverifiedPayload(token).value_or("")));
  if (!role_name) return ForwardError(role_name);
  return ParseRole(*role_name);
}

Result<> CheckRole(Role role, Role required_role) {
  if (role == required_role || required_role == Role::kAny || role == Role::kServer ||
      (role == Role::kAdmin && required_role != Role::kServer)) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied, "this operation needs the {} role, but the token has the {} role",
                   GetRoleName(required_role), GetRoleName(role));
}

std::string SignTicket(const KeyRing& keys, const proto::Ticket& ticket) {
  return keys.Sign(kTicketPurpose, ticket.SerializeAsString());
}

Result<proto::Ticket> VerifyTicket(const KeyRing& keys, std::string_view signed_ticket, WallTime now) {
  auto ticket = ParseTicket(keys.Verify(kTicketPurpose, signed_ticket));
  if (ticket && now > WallTime(std::chrono::seconds(ticket->expiry_unix_s()))) {
    return MakeError(ErrorCode::kUnauthenticated, "the ticket expired at Unix time {}", ticket->expiry_unix_s());
  }
  return ticket;
}

Result<proto::Ticket> ReadUnverifiedTicket(std::string_view signed_ticket) {
  return ParseTicket(KeyRing::ReadUnverifiedPayload(signed_ticket));
}

}  // namespace stripecast
