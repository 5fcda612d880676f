#pragma once

#include "base/result.h"
#include "headend/catalog/title_record.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// The changes of a version's tracks, as pure functions. After a failure, the argument is unspecified.

// Fails with kFailedPrecondition unless `version` is current and has `track_revision` as its current revision.
Result<> CheckBaseIsCurrent(const proto::TitleRecord& title, uint64_t version, uint32_t track_revision);

// Appends a revision that also lists the tracks of `request`, unless the current one has them all, and takes the
// request's exports if it has any. `version` may be new. `epoch` is that of the catalog.
Result<> AddTracks(proto::TitleInfo& version, const proto::PublishIngestRequest& request, uint64_t epoch);

// Returns the changed version. A repeated call changes nothing. FinishEdit retires the tracks' replicas.
Result<proto::TitleInfo> RemoveTracks(proto::TitleRecord& title, const proto::RemoveTracksRequest& request);

}  // namespace stripecast
