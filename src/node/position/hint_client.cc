#include "node/position/hint_client.h"

#include "protocol/quorum.h"

namespace stripecast {
namespace {

constexpr Duration kExchangeInterval = 500ms;
// An owner that does not answer delays a catch-up by this time.
constexpr Duration kExchangeTimeout = 1s;
constexpr size_t kMaxRecordCount = 1000;

}  // namespace

HintClient::HintClient(NodeContext context, const Membership& membership, const ClaimAcceptor& claims,
                       PositionStore& store, Callback<> on_settled)
    : context_(context),
      membership_(membership),
      claims_(claims),
      store_(store),
      on_settled_(std::move(on_settled)),
      timer_(context.runtime.loop.CreateTimer([this] { StartExchange(); })) {}

bool HintClient::IsEnabled() const {
  return membership_.GetSlot() && UsesPositionHints(membership_.GetGroupConfig().slots_size());
}

bool HintClient::IsSettled() const { return !IsEnabled() || settled_address_ == claims_.GetHolderAddress(); }

void HintClient::Restart() {
  exchange_lifetime_.Reset();
  unsent_ids_.clear();
  store_id_ = last_sequence_ = 0;
  settled_address_.reset();
  timer_->StartAfter({});
}

void HintClient::AddRecord(StreamId id, bool is_urgent) {
  if (!IsEnabled()) return;
  unsent_ids_.insert(id);
  if (!is_urgent) return;
  if (urgent_ids_.empty()) context_.runtime.loop.Post(lifetime_.Bind([this] { SendUrgentRecords(); }));
  urgent_ids_.insert(id);
}

proto::ExchangeHints HintClient::MakeRequest(const std::set<StreamId>& ids) const {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  proto::ExchangeHints request;
  request.set_group_id(config.group_id());
  request.set_group_size(config.slots_size());
  request.set_slot(*membership_.GetSlot());
  request.set_slot_epoch(config.slots(static_cast<int>(request.slot())).epoch());
  request.set_store_id(store_id_);
  request.set_last_sequence(last_sequence_);
  for (const StreamId id : ids) {
    if (const PositionLog::EntryHandle entry = store_.log().FindEntry(id)) *request.add_records() = entry->record;
  }
  return request;
}

void HintClient::SendUrgentRecords() {
  const std::set<StreamId> ids = std::exchange(urgent_ids_, {});
  if (!IsEnabled()) return;
  proto::ExchangeHints request = MakeRequest(ids);
  request.set_is_notification(true);
  context_.rpc_client.Notify(claims_.GetHolderAddress(), request);
}

void HintClient::StartExchange() {
  if (!IsEnabled()) return;
  std::set<StreamId> ids;
  while (!unsent_ids_.empty() && ids.size() < kMaxRecordCount) ids.insert(unsent_ids_.extract(unsent_ids_.begin()));
  const std::string address = claims_.GetHolderAddress();
  context_.rpc_client.Call<proto::HintPage>(
      address, MakeRequest(ids), kExchangeTimeout,
      exchange_lifetime_.Bind([this, address, ids](const Result<proto::HintPage>& page) {
        if (page) return StorePage(address, *page);
        unsent_ids_.insert(ids.begin(), ids.end());
        std::erase_if(unsent_ids_, [this](StreamId id) { return !store_.log().entries().contains(id); });
        FinishExchange(address, /*has_succeeded=*/false, /*has_more=*/false);
      }));
}

void HintClient::StorePage(const std::string& address, const proto::HintPage& page) {
  if (std::exchange(store_id_, page.store_id()) != page.store_id()) {
    // A peer may still lack records of which only the previous store had a hint.
    last_sequence_ = 0;
    for (const auto& [id, entry] : store_.log().entries()) unsent_ids_.insert(id);
  }
  if (page.records().empty()) return FinishExchange(address, /*has_succeeded=*/true, /*has_more=*/false);
  auto finish = exchange_lifetime_.Bind(
      [this, address, sequence = page.last_sequence(), has_more = page.has_more()](const Result<>& synced) {
        if (synced) last_sequence_ = sequence;
        FinishExchange(address, synced.has_value(), synced && has_more);
      });
  proto::StreamPage records;
  *records.mutable_records() = page.records();
  store_.ImportRecords(records, exchange_lifetime_.Bind([this, finish](const Result<>& imported) mutable {
    imported ? store_.log().Sync(std::move(finish)) : finish(imported);
  }));
}

void HintClient::FinishExchange(const std::string& address, bool has_succeeded, bool has_more) {
  const bool has_new_owner = IsEnabled() && address != claims_.GetHolderAddress();
  const bool has_backlog = has_succeeded && unsent_ids_.size() >= kMaxRecordCount;
  timer_->StartAfter(has_more || has_backlog || has_new_owner ? Duration() : kExchangeInterval);
  if (!has_more) settled_address_ = address;
  if (IsSettled()) on_settled_();
}

}  // namespace stripecast
