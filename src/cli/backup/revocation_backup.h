#pragma once

#include <filesystem>
#include <span>

#include "cli/session/client_session.h"
#include "protocol/revocation_list.pb.h"

namespace stripecast {

// Returns all revocations of the cluster's URLs and accounts.
Result<proto::RevocationList> FetchRevocations(ClientSession& session);

// Adds the revocations of `earlier` that are of the same cluster and have not expired to `list`.
void MergeRevocations(const proto::RevocationList& earlier, WallTime now, proto::RevocationList& list);

// Stores the revocations that the valid `backups` have for this cluster, and returns how many it lacked. It throws if
// that fails.
size_t RestoreRevocations(ClientSession& session, std::span<const std::filesystem::path> backups);

}  // namespace stripecast
