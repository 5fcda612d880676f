// The ids of the position store's records that are no streams. They are part of the stored format.
#pragma once

#include <string_view>

#include "base/ids.h"

namespace stripecast {

StreamId DeriveRecordId(std::string_view name);

// Returns the id of the record that revokes `link_id`, or else `account`. Exactly one of them is set.
StreamId GetRevocationId(uint64_t link_id, std::string_view account);

// Returns the id of the record that revokes every link up to its time, because the earlier revocations are lost.
StreamId GetAllLinksRevocationId();

}  // namespace stripecast
