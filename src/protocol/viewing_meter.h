// Derives a stream's time watched from the messages that its player sends anyway.
//
// A record has a running total and the sample up to which it counts. Each node advances its own copy, and the copy with
// the highest total wins a merge as a whole. So a repeated, lost or reordered sample, and a sample that reaches two
// groups, never adds the same interval twice, and the next sample covers the interval of a lost one.
#pragma once

#include "protocol/stream_record.h"

namespace stripecast {

proto::ViewingSample MakeViewingSample(proto::ViewingSample::Kind kind, WallTime time, Duration media_time,
                                       Duration duration = {});

// Adds the time that the stream has played up to `sample` to `record.viewing`. `start_position` is the record's
// position before the report that carries `sample`. Returns true if `record` has changed.
bool AddViewingSample(const proto::ViewingSample& sample, Duration start_position, proto::StreamRecord& record);

// Call it before a reporting viewer's position replaces that of a copy which has missed its reports. If the copy has
// none of them, the next one then counts from the position of the viewer's grant.
void AssumePlaybackSinceGrant(proto::StreamRecord& record);

// Returns whether `source` replaces `target` in a merge.
bool HasLaterViewing(const proto::StreamRecord& source, const proto::StreamRecord& target);

// Adds the estimated time that no sample has confirmed up to `now` to the days of `viewing`, and moves
// `sample_unix_ms` to its end. The result is for reports, and must not be stored.
void SettleEstimate(WallTime now, proto::Viewing& viewing);

}  // namespace stripecast
