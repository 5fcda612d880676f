#include "headend/accounts/account_streams.h"

#include <algorithm>
#include <set>

namespace stripecast {
namespace {

// Returns true if the stream may stem from an attempt of an admission whose response nobody received.
bool MayBeDuplicate(const proto::StreamRecord& record) {
  // A report raises the sequence, and a renewal sets the position's version.
  return record.viewer().admission_id() != 0 && record.used_epoch() == 0 && record.sequence() == 0 &&
         record.viewer_epoch() <= 1 && !record.has_position_version();
}

// A grant gives the position a version whose generation and sequence are 0, and a report or an estimate raises one.
// A stale copy may lack the reports that its group has.
bool MayHavePosition(const proto::StreamRecord& record) {
  const PositionVersion version = GetPositionVersion(record);
  return record.viewer().has_start_position() || record.position_us() != 0 || version.generation != 0 ||
         version.sequence != 0 || record.may_be_stale();
}

bool CountsTowardLimit(const proto::StreamRecord& record) {
  return IsStreamActive(record) && record.ticket().delivery() != proto::Ticket::DOWNLOAD;
}

}  // namespace

uint64_t GetStartEpoch(const proto::StreamRecord& record) {
  return record.viewer().start_epoch() != 0 ? record.viewer().start_epoch() : record.ticket().resume_epoch();
}

uint64_t GetMinRevocationEpoch(const proto::StreamRecord& record) {
  return record.viewer().min_revocation_epoch() != 0 ? record.viewer().min_revocation_epoch() : GetStartEpoch(record);
}

bool IsStreamInUse(const proto::StreamRecord& record) {
  return !record.has_used_start_epoch() ||
         (record.used_epoch() >= record.viewer_epoch() && record.used_epoch() > record.released_epoch());
}

bool IsTicketUsed(const proto::StreamRecord& record) {
  return !record.has_used_start_epoch() || record.used_epoch() >= record.ticket().resume_epoch();
}

uint64_t GetUsedStartEpoch(const proto::StreamRecord& record) {
  const bool has_connected = !record.has_used_start_epoch() || record.used_epoch() >= record.viewer_epoch();
  return std::max(record.used_start_epoch(), has_connected ? GetStartEpoch(record) : 0);
}

void SortByLatestStart(RecordList& records) {
  std::ranges::sort(records, std::greater(), [](const proto::StreamRecord& record) {
    return std::pair(GetStartEpoch(record), GetStreamId(record));
  });
}

void SortByLatestUse(RecordList& records) {
  std::ranges::stable_sort(records, std::greater(), [](const proto::StreamRecord& record) {
    const uint64_t epoch = GetUsedStartEpoch(record);
    return std::pair(epoch != 0 && MayHavePosition(record), epoch);
  });
}

void RemoveDuplicateAdmissions(RecordList& records) {
  std::set<uint64_t> viewed_ids;
  for (const proto::StreamRecord& record : records) {
    if (!MayBeDuplicate(record)) viewed_ids.insert(record.viewer().admission_id());
  }
  std::erase_if(records, [&](const proto::StreamRecord& record) {
    return MayBeDuplicate(record) && viewed_ids.contains(record.viewer().admission_id());
  });
  SortByLatestStart(records);
}

bool MayExceedLimit(const RecordList& records) {
  const auto active_count = std::ranges::count_if(records, CountsTowardLimit);
  return std::ranges::any_of(records, [active_count](const proto::StreamRecord& record) {
    return record.viewer().max_streams() != 0 && record.viewer().max_streams() < active_count;
  });
}

RecordList SelectExcessStreams(RecordList records) {
  std::erase_if(records,
                [](const auto& record) { return !CountsTowardLimit(record) || record.viewer().is_stopping(); });
  SortByLatestStart(records);
  records.erase(records.begin(), std::ranges::find_if(records, IsStreamInUse));
  if (records.empty()) return {};
  const size_t max_streams = records.front().viewer().max_streams();
  // Such a player has left or needs no further segment, unless it seeks.
  std::stable_partition(records.begin() + 1, records.end(), [](const proto::StreamRecord& record) {
    return record.download_state() != proto::DOWNLOAD_STATE_FINISHED;
  });
  RecordList excess_streams;
  for (size_t viewer_count = 0; const proto::StreamRecord& record : records) {
    if (max_streams != 0 && viewer_count >= max_streams) excess_streams.push_back(record);
    if (IsTicketUsed(record)) ++viewer_count;
  }
  return excess_streams;
}

}  // namespace stripecast
