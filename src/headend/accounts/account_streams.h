#pragma once

#include <vector>

#include "protocol/stream_record.h"

// The order and the limit of one account's streams: pure functions.
namespace stripecast {

using RecordList = std::vector<proto::StreamRecord>;

inline bool IsStreamActive(const proto::StreamRecord& record) {
  return HasReservation(record, record.ticket().group());
}

// Returns StreamViewer.start_epoch, which 0.2.0 did not set.
uint64_t GetStartEpoch(const proto::StreamRecord& record);
// Returns StreamViewer.min_revocation_epoch. The revocations of 0.4.0 were readings of the start clock, so the start
// epoch stands for it in the records of that release.
uint64_t GetMinRevocationEpoch(const proto::StreamRecord& record);

// Returns whether a viewer has connected since the stream last got a new viewer or continued after a stop. Until then,
// the request may be one that its client has abandoned.
bool IsStreamInUse(const proto::StreamRecord& record);
// Returns whether a viewer has connected with the stream's latest ticket. A takeover that nobody uses may have fenced
// the close of the previous ticket, so only such a stream is known to have a viewer.
bool IsTicketUsed(const proto::StreamRecord& record);
// Returns the start epoch of the stream's latest viewer that has connected, or 0 if none has.
uint64_t GetUsedStartEpoch(const proto::StreamRecord& record);

void SortByLatestStart(RecordList& records);
// Sorts by GetUsedStartEpoch, from the latest, and keeps the order of the streams that no viewer has used. A stream
// that started at 0 only by default and has had no report has no position, so it follows all streams that have one.
void SortByLatestUse(RecordList& records);

// Of the streams of one admission_id, removes those without a viewer if another has had one. Sorts the result by
// SortByLatestStart.
void RemoveDuplicateAdmissions(RecordList& records);

// Returns false if no limit of any of `records` is below the number of active ones.
bool MayExceedLimit(const RecordList& records);

// Returns the active streams beyond the max_streams of the one in use that started last. Of the others, it selects
// finished downloads first, and then the oldest. A stream whose ticket is not used displaces no other.
RecordList SelectExcessStreams(RecordList records);

}  // namespace stripecast
