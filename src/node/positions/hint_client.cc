#include "node/positions/hint_client.h"

#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kExchangeInterval = 500ms;
constexpr Duration kExchangeTimeout = 1s;
// An owner or an etcd that stops answering delays a seek by this time.
constexpr Duration kUrgentTimeout = 250ms;
constexpr size_t kMaxRecordCount = 1000;

}  // namespace

HintClient::HintClient(NodeContext context, const Membership& membership, const ClaimAcceptor& claims,
                       PositionStore& store, Callback<> on_settled)
    : context_(context),
      membership_(membership),
      claims_(claims),
      store_(store),
      on_settled_(std::move(on_settled)),
      disk_version_(context.runtime.loop, store.log()),
      timer_(context.runtime.loop.CreateTimer([this] { StartExchange(); })) {}

bool HintClient::IsEnabled() const {
  return membership_.GetSlot() && GetQuorumPolicy(membership_.GetGroupConfig()).UsesPositionHints();
}

bool HintClient::IsSettled() const { return !IsEnabled() || settled_address_ == claims_.GetHolderAddress(); }

void HintClient::Restart() {
  exchange_lifetime_.Reset();
  disk_version_.Restart();
  unsent_ids_.clear();
  unprotected_records_.clear();
  if (IsEnabled()) QueueAllRecords();
  store_id_ = last_sequence_ = 0;
  settled_address_.reset();
  timer_->StartAfter({});
}

void HintClient::QueueRecord(StreamId id) {
  unprotected_records_[id] = {store_.log().FindEntry(id)};
  unsent_ids_.insert(id);
}

void HintClient::QueueAllRecords() {
  for (const auto& [id, entry] : store_.log().entries()) QueueRecord(id);
}

void HintClient::AddRecord(StreamId id, bool is_urgent) {
  if (!IsEnabled()) return;
  QueueRecord(id);
  disk_version_.RecordWrite();
  if (!is_urgent) return;
  if (urgent_ids_.empty()) context_.runtime.loop.Post(lifetime_.Bind([this] { SendUrgentRecords(); }));
  urgent_ids_.insert(id);
}

void HintClient::SyncRecords(Completion<> done) {
  if (urgent_ids_.empty() || !is_owner_responsive_) return store_.log().Sync(std::move(done));
  syncs_.AddTask(SyncAndAwaitOwner(std::move(done)));
}

Task<> HintClient::SyncAndAwaitOwner(Completion<> done) {
  const Task<> sync = CallAsync(&PositionLog::Sync, store_.log());
  const Task<> response = CallAsync([this](Callback<> waiter) { urgent_waiters_.push_back(std::move(waiter)); });
  co_await response;
  done(co_await sync);
  co_return {};
}

proto::ExchangeHints HintClient::MakeRequest(const std::set<StreamId>& ids) const {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  proto::ExchangeHints request;
  request.set_group_id(config.group_id());
  request.set_group(config.group());
  request.set_slot(*membership_.GetSlot());
  request.set_slot_epoch(config.slots(static_cast<int>(request.slot())).epoch());
  request.set_store_id(store_id_);
  request.set_last_sequence(last_sequence_);
  request.set_disk_version(disk_version_.synced_version());
  request.set_has_caught_up(disk_version_.has_caught_up());
  for (const StreamId id : ids) {
    if (const PositionLog::EntryHandle entry = store_.log().FindEntry(id)) *request.add_records() = entry->record;
  }
  return request;
}

void HintClient::SendUrgentRecords() {
  const std::set<StreamId> ids = std::exchange(urgent_ids_, {});
  auto finish = [this, waiters = std::exchange(urgent_waiters_, {})](const Result<proto::HintPage>& page) mutable {
    if (!page) is_owner_responsive_ = false;
    for (Callback<>& waiter : waiters) waiter();
  };
  if (!IsEnabled()) return finish(proto::HintPage());
  proto::ExchangeHints request = MakeRequest(ids);
  request.set_is_urgent(true);
  context_.rpc_client.Call<proto::HintPage>(claims_.GetHolderAddress(), request, kUrgentTimeout,
                                            lifetime_.Bind(std::move(finish)));
}

void HintClient::StartExchange() {
  if (!IsEnabled()) return;
  std::set<StreamId> ids;
  while (!unsent_ids_.empty() && ids.size() < kMaxRecordCount) ids.insert(unsent_ids_.extract(unsent_ids_.begin()));
  const std::string address = claims_.GetHolderAddress();
  context_.rpc_client.Call<proto::HintPage>(
      address, MakeRequest(ids), kExchangeTimeout,
      exchange_lifetime_.Bind([this, address, ids](const Result<proto::HintPage>& page) {
        is_owner_responsive_ = page.has_value();
        if (!page) {
          unsent_ids_.insert(ids.begin(), ids.end());
          return FinishExchange(address, /*has_succeeded=*/false, /*has_more=*/false);
        }
        // The previous store may have lost hints that it had not written, and etcd those that it had.
        if (std::exchange(store_id_, page->store_id()) != page->store_id()) {
          last_sequence_ = 0;
          settled_address_.reset();
          QueueAllRecords();
        }
        ReleaseProtectedRecords(ids, *page);
        disk_version_.HandlePage(*page);
        StorePage(address, *page);
      }));
}

void HintClient::ReleaseProtectedRecords(const std::set<StreamId>& sent_ids, const proto::HintPage& page) {
  for (const StreamId id : sent_ids) {
    if (!unsent_ids_.contains(id)) unprotected_records_.at(id).received_sequence = page.received_sequence();
  }
  std::erase_if(unprotected_records_, [&page](const auto& entry) {
    return entry.second.received_sequence && *entry.second.received_sequence <= page.protected_sequence();
  });
}

void HintClient::StorePage(const std::string& address, const proto::HintPage& page) {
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
  if (has_succeeded && !has_more) settled_address_ = address;
  if (IsSettled()) on_settled_();
}

}  // namespace stripecast
