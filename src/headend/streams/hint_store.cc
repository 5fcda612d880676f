#include "headend/streams/hint_store.h"

namespace stripecast {
namespace {

constexpr int kPageRecordCount = 1000;
// A slot that has been silent for longer may return with an old disk, and then needs the hints again.
constexpr Duration kSlotTimeout = 1500ms;

}  // namespace

HintStore::HintStore(EventLoop& loop, RpcServer& server) : loop_(loop) {
  server.AddMethod<proto::ExchangeHints>(Role::kServer, std::bind_front(&HintStore::HandleExchange, this));
}

void HintStore::GroupHints::AddRecord(const proto::StreamRecord& record) {
  uint64_t& sequence = sequences[GetStreamId(record)];
  if (!MergeStreamRecord(record, records[sequence])) return;
  auto entry = records.extract(sequence);
  entry.key() = sequence = ++last_sequence;
  records.insert(std::move(entry));
  if (records.size() > kMaxHintCount) EraseOldestHint();
}

void HintStore::GroupHints::EraseOldestHint() {
  sequences.erase(GetStreamId(records.extract(records.begin()).mapped()));
}

void HintStore::HandleExchange(const proto::ExchangeHints& request, const RpcResponder& responder) {
  const TimePoint now = loop_.Now();
  if (!groups_.contains(request.group_id())) {
    std::erase_if(groups_, [now](const auto& entry) { return now - entry.second.request_time > kPositionRetention; });
    groups_[request.group_id()].store_id = loop_.GenerateRandom() | 1;
  }
  GroupHints& group = groups_[request.group_id()];
  group.request_time = now;
  for (const proto::StreamRecord& record : request.records()) group.AddRecord(record);
  if (request.is_notification()) return;

  const uint64_t last_sequence = request.store_id() == group.store_id ? request.last_sequence() : 0;
  SlotProgress& progress = group.slots[request.slot()];
  if (request.slot_epoch() >= progress.epoch) progress = {request.slot_epoch(), last_sequence, now};
  uint64_t stored_sequence = group.slots.size() < request.group_size() ? 0 : last_sequence;
  for (const auto& [slot, other] : group.slots) {
    stored_sequence = std::min(stored_sequence, now - other.request_time < kSlotTimeout ? other.last_sequence : 0);
  }
  while (!group.records.empty() && group.records.begin()->first <= stored_sequence) group.EraseOldestHint();

  proto::HintPage page;
  page.set_store_id(group.store_id);
  page.set_last_sequence(last_sequence);
  auto next = group.records.upper_bound(last_sequence);
  for (; next != group.records.end() && page.records_size() < kPageRecordCount; ++next) {
    page.set_last_sequence(next->first);
    *page.add_records() = next->second;
  }
  page.set_has_more(next != group.records.end());
  responder.Reply(page);
}

}  // namespace stripecast
