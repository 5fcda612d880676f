#pragma once

#include "base/result.h"
#include "protocol/title_identity.pb.h"

namespace stripecast {

proto::TitleIdentity GetTitleIdentity(const proto::TitleInfo& version);
// Leaves only the tracks' history, for a copy that is another title.
void ClearTitleId(proto::TitleIdentity& identity);

// Gives `version`, whose only revision lists all its tracks, the revisions and the removed tracks of `identity`. Its
// tracks get the indexes of the last revision, by which tickets and playback URLs name them. An identity without
// revisions changes nothing. Fails with kInvalidArgument if `identity` does not fit `version`.
Result<> RestoreTrackHistory(const proto::TitleIdentity& identity, proto::TitleInfo& version);

}  // namespace stripecast
