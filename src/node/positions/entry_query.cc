#include "node/positions/entry_query.h"

#include <algorithm>

namespace stripecast {
namespace {

uint64_t RemoveHomeGroup(uint64_t stream_id) { return stream_id >> kHomeGroupBitCount; }

SearchKeys MakeSearchKeys(std::string_view account, std::array<uint64_t, 2> link_ids, uint64_t stream_id) {
  SearchKeys keys;
  if (!account.empty()) keys.push_back(static_cast<uint32_t>(HashAccount(account)));
  for (const uint64_t value : {link_ids[0], link_ids[1], RemoveHomeGroup(stream_id)}) {
    if (value != 0) keys.push_back(static_cast<uint32_t>(MixHash(value, 0)));
  }
  return keys;
}

}  // namespace

SearchKeys ListSearchKeys(const EncodedRecord& record) {
  if (record.copied_stream_id == 0) return {};
  return MakeSearchKeys(record.account, record.link_ids, record.copied_stream_id);
}

SearchKeys ListSearchKeys(const proto::EntryQuery& query) {
  return MakeSearchKeys(query.account(), {query.link_id(), 0}, query.stream_id());
}

EncodedRecord GetSearchFields(const proto::StreamRecord& record) {
  const proto::Ticket& ticket = record.ticket();
  return {.id = GetStreamId(record),
          .account = ticket.account(),
          .link_ids = {ticket.link_id(), ticket.first_link_id()},
          .copied_stream_id = record.shard_entry().stream_id()};
}

bool MatchesQuery(const EncodedRecord& record, const proto::EntryQuery& query) {
  if (record.copied_stream_id == 0) return false;
  return (!query.account().empty() && record.account == query.account()) ||
         (query.link_id() != 0 && std::ranges::count(record.link_ids, query.link_id()) != 0) ||
         (query.stream_id() != 0 && RemoveHomeGroup(record.copied_stream_id) == RemoveHomeGroup(query.stream_id()));
}

}  // namespace stripecast
