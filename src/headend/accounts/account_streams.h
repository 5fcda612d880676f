#pragma once

#include <vector>

#include "protocol/stream_record.h"

// The order and the limit of one account's streams: pure functions.
namespace stripecast {

using RecordList = std::vector<proto::StreamRecord>;

inline bool IsStreamActive(const proto::StreamRecord& record) {
  return HasReservation(record, record.ticket().group());
}

// Returns Ticket.start_epoch, which 0.2.0 did not set.
uint64_t GetStartEpoch(const proto::Ticket& ticket);

void SortByLatestStart(RecordList& records);

// Returns true if the stream may stem from an attempt of an admission whose response nobody received.
bool MayBeDuplicate(const proto::StreamRecord& record);

// Of the streams of one admission_id, removes those without a viewer if another has had one. Otherwise the first
// attempt gives all their start. Sorts the result by SortByLatestStart.
void RemoveDuplicateAdmissions(RecordList& records);

// Returns the active streams beyond the max_streams of the one that started last. Of the others, it selects finished
// downloads first, and then the oldest.
RecordList SelectExcessStreams(RecordList records);

}  // namespace stripecast
