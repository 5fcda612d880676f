// The evaluation of an EntryQuery on the records in memory, on those of a file, and on a file's index.
#pragma once

#include <absl/container/inlined_vector.h>

#include "node/positions/position_frame.h"

namespace stripecast {

// 32-bit hashes of an account, link ids and a stream id. A record matches a query only if the two share one.
using SearchKeys = absl::InlinedVector<uint32_t, 4>;

// Returns none for a record that is no shard's copy.
SearchKeys ListSearchKeys(const EncodedRecord& record);
SearchKeys ListSearchKeys(const proto::EntryQuery& query);

// The result refers to `record`, and has no bytes.
EncodedRecord GetSearchFields(const proto::StreamRecord& record);

bool MatchesQuery(const EncodedRecord& record, const proto::EntryQuery& query);

}  // namespace stripecast
