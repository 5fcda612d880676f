#pragma once

#include <functional>
#include <set>

#include "cli/session/client_session.h"

namespace stripecast {

// Reads the record of every stream, and passes serialized PositionBatch messages of about 100,000 to `store_batch`.
// Returns the number of records. Throws if a group has no read quorum.
uint64_t ExportPositions(ClientSession& session, const std::function<void(const std::string&)>& store_batch);

// Stores the streams of such a batch that are of `title_names` and have not expired, and returns their number.
// `import_id` is a random number that all calls of one restore share.
uint64_t RestorePositions(ClientSession& session, const std::string& serialized_batch,
                          const std::set<std::string>& title_names, uint64_t import_id);

}  // namespace stripecast
