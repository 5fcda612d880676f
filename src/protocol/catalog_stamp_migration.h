#pragma once

#include "protocol/catalog.pb.h"

namespace stripecast {

// Converts the fields that an earlier version stored in `stamp`, which parsing has kept as unknown fields, to entries.
// Call it on each stamp that is read from a disk or from etcd. A stamp of this version is unchanged.
void MigrateStamp(proto::CatalogStamp& stamp);

}  // namespace stripecast
