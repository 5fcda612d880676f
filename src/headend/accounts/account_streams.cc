#include "headend/accounts/account_streams.h"

#include <algorithm>
#include <set>

namespace stripecast {

uint64_t GetStartEpoch(const proto::Ticket& ticket) {
  return ticket.start_epoch() != 0 ? ticket.start_epoch() : ticket.resume_epoch();
}

void SortByLatestStart(RecordList& records) {
  std::ranges::sort(records, std::greater(), [](const proto::StreamRecord& record) {
    return std::pair(GetStartEpoch(record.ticket()), GetStreamId(record));
  });
}

bool MayBeDuplicate(const proto::StreamRecord& record) {
  const proto::Ticket& ticket = record.ticket();
  return ticket.admission_id() != 0 && record.sequence() == 0 && record.viewer_epoch() <= 1 &&
         !record.has_position_version();  // A renewal sets that.
}

void RemoveDuplicateAdmissions(RecordList& records) {
  std::set<uint64_t> viewed_ids;
  std::map<uint64_t, uint64_t> first_epochs;
  for (const proto::StreamRecord& record : records) {
    const proto::Ticket& ticket = record.ticket();
    if (!MayBeDuplicate(record)) viewed_ids.insert(ticket.admission_id());
    uint64_t& first_epoch = first_epochs.try_emplace(ticket.admission_id(), ticket.start_epoch()).first->second;
    first_epoch = std::min(first_epoch, ticket.start_epoch());
  }
  std::erase_if(records, [&](const proto::StreamRecord& record) {
    return MayBeDuplicate(record) && viewed_ids.contains(record.ticket().admission_id());
  });
  for (proto::StreamRecord& record : records) {
    if (MayBeDuplicate(record)) record.mutable_ticket()->set_start_epoch(first_epochs[record.ticket().admission_id()]);
  }
  SortByLatestStart(records);
}

RecordList SelectExcessStreams(RecordList records) {
  std::set<StreamId> unviewed_ids;
  for (const proto::StreamRecord& record : records) {
    if (MayBeDuplicate(record)) unviewed_ids.insert(GetStreamId(record));
  }
  RemoveDuplicateAdmissions(records);
  std::erase_if(records, [](const auto& record) { return !IsStreamActive(record) || record.ticket().is_stopping(); });
  if (records.empty()) return {};
  const size_t max_streams = records.front().ticket().max_streams();
  // Such a player has left or needs no further segment, unless it seeks.
  std::stable_partition(records.begin() + 1, records.end(), [](const proto::StreamRecord& record) {
    return record.download_state() != proto::DOWNLOAD_STATE_FINISHED;
  });
  RecordList excess_streams;
  std::set<uint64_t> counted_admission_ids;
  size_t viewer_count = 0;
  for (const proto::StreamRecord& record : records) {
    const bool is_unviewed = unviewed_ids.contains(GetStreamId(record));
    if (!is_unviewed || counted_admission_ids.insert(record.ticket().admission_id()).second) ++viewer_count;
    if (max_streams != 0 && viewer_count > max_streams) excess_streams.push_back(record);
  }
  return excess_streams;
}

}  // namespace stripecast
