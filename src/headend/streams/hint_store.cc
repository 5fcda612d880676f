#include "headend/streams/hint_store.h"

#include "io/loop_tasks.h"
#include "metadata/group_fence.h"
#include "protocol/catalog.pb.h"
#include "protocol/group_config.h"
#include "protocol/legacy_record.h"

namespace stripecast {
namespace {

// A slot that has been silent for longer may return with an old disk, and then needs the hints again.
constexpr Duration kSlotTimeout = 1500ms;
// Exceeds two intervals between a node's exchanges.
constexpr Duration kMaxSlotLag = 1250ms;
// In a healthy group every slot sends a record within these times, so that etcd need not store it.
constexpr Duration kUrgentWriteDelay = 20ms;
constexpr Duration kWriteDelay = 600ms;
constexpr Duration kUpdateInterval = 125ms;
// For a transaction that has only disk versions, and after a failure.
constexpr Duration kIdleInterval = 500ms;
// etcd counts as failing while an operation takes longer.
constexpr Duration kMaxUpdateDuration = 1s;
constexpr Duration kDeletionInterval = 1min;
constexpr const char* kVersionsKey = "versions";

std::string GetKeyPrefix(uint64_t group_id) { return fmt::format("hints/{:016x}/", group_id); }

}  // namespace

HintStore::HintStore(StreamContext context, KeyValueStore& store, GroupIndex group)
    : context_(context),
      store_(store),
      group_(group),
      key_prefix_(GetKeyPrefix(GetGroup().config.group_id())),
      store_id_(context.loop.GenerateRandom() | 1),
      table_(GetGroup().config.slots_size()),
      timer_(context.loop.CreateTimer([this] { updates_.AddTask(UpdateEtcd()); })) {
  ScheduleUpdate({});
}

bool HintStore::IsDurable() const {
  const TimePoint now = context_.loop.Now();
  return GetGroup().is_owned && disk_versions_ && !has_failed_ &&
         now - update_start_time_.value_or(now) < kMaxUpdateDuration;
}

void HintStore::HandleExchange(const proto::ExchangeHints& request, const RpcResponder& responder) {
  for (const auto& record : request.records()) table_.AddRecord(record, request.slot(), context_.loop.Now());
  if (request.is_urgent()) {
    UrgentRequest& urgent = urgent_requests_.emplace_back(std::vector<StreamId>(), table_.last_sequence(), responder);
    for (const proto::StreamRecord& record : request.records()) urgent.ids.push_back(GetStreamId(record));
    if (!has_failed_) ScheduleUpdate(kUrgentWriteDelay);
    return AnswerUrgentRequests();
  }
  if (!disk_versions_ && context_.cluster.IsMetadataAvailable()) {
    return responder.Fail(MakeError(ErrorCode::kUnavailable, "the hints of group {} are being read from etcd", group_));
  }

  const uint64_t last_sequence = request.store_id() == store_id_ ? request.last_sequence() : 0;
  RecordProgress(request, last_sequence);
  proto::HintPage page = table_.MakePage(last_sequence);
  page.set_store_id(store_id_);
  page.set_received_sequence(table_.last_sequence());
  page.set_protected_sequence(table_.GetProtectedSequence());
  page.set_is_durable(IsDurable());
  if (disk_versions_) {
    const auto stored = disk_versions_->slots().find(request.slot());
    const bool is_stored =
        stored != disk_versions_->slots().end() && stored->second.slot_epoch() == request.slot_epoch();
    page.set_disk_version(is_stored ? stored->second.version() : 0);
  }
  responder.Reply(page);
}

void HintStore::RecordProgress(const proto::ExchangeHints& request, uint64_t last_sequence) {
  const TimePoint now = context_.loop.Now();
  SlotProgress& progress = slots_[request.slot()];
  if (request.slot_epoch() >= progress.epoch) {
    progress = {request.slot_epoch(), last_sequence, now, request.disk_version(), request.has_caught_up()};
  }
  uint64_t stored_sequence = std::cmp_less(slots_.size(), GetGroup().config.slots_size()) ? 0 : last_sequence;
  for (const auto& [slot, other] : slots_) {
    stored_sequence = std::min(stored_sequence, now - other.request_time < kSlotTimeout ? other.last_sequence : 0);
  }
  table_.EraseHintsUpTo(stored_sequence);
}

// A backup of etcd and of another slot's disk would otherwise look like a power loss at that time, and this slot's disk
// would confirm it, although the others have acknowledged later writes.
bool HintStore::HasFallenBehind(SlotIndex slot) const {
  const auto progress = slots_.find(slot);
  const TimePoint last_time = progress == slots_.end() ? start_time_ : progress->second.request_time;
  const auto has_run_on = [last_time](const auto& other) {
    return other.second.has_caught_up && other.second.request_time - last_time > kMaxSlotLag;
  };
  return std::cmp_greater_equal(std::ranges::count_if(slots_, has_run_on),
                                GetQuorumPolicy(GetGroup().config).GetPositionWriteQuorum());
}

void HintStore::AnswerUrgentRequests() {
  const bool is_durable = IsDurable();
  std::erase_if(urgent_requests_, [&](const UrgentRequest& request) {
    const auto is_protected = [&](StreamId id) { return table_.IsProtected(id, request.sequence); };
    if (is_durable && !std::ranges::all_of(request.ids, is_protected)) return false;
    request.responder.Reply(proto::HintPage());
    return true;
  });
}

void HintStore::ScheduleUpdate(Duration delay) {
  next_update_time_ = std::min(next_update_time_, context_.loop.Now() + delay);
  if (!update_start_time_) timer_->StartAt(next_update_time_);
}

Task<> HintStore::UpdateEtcd() {
  update_start_time_ = context_.loop.Now();
  next_update_time_ = TimePoint::max();
  Result<> updated;
  if (!revision_) updated = co_await LoadHints();
  if (updated && GetGroup().is_owned) updated = co_await CommitChanges();
  has_failed_ = !updated;
  update_start_time_.reset();
  AnswerUrgentRequests();
  ScheduleUpdate(has_failed_ ? kIdleInterval : kUpdateInterval);
  if (!urgent_requests_.empty()) ScheduleUpdate(kUrgentWriteDelay);
  co_return {};
}

Task<> HintStore::LoadHints() {
  const RangeRequest request = MakePrefixRange(key_prefix_);
  const auto range = co_await CallAsync<RangeResult>(&KeyValueStore::ReadAllPages, store_, request);
  if (!range) co_return ForwardError(range);
  disk_versions_.emplace();
  revision_ = 0;
  StreamRecordMap records;
  for (const KeyValue& entry : range->entries) {
    if (entry.key == key_prefix_ + kVersionsKey) {
      disk_versions_->ParseFromString(entry.value);
      revision_ = entry.revision;
    } else if (proto::StreamRecord record; record.ParseFromString(entry.value) && record.has_ticket()) {
      UpgradeStreamRecord(record);
      records.emplace(GetStreamId(record), record);
    }
  }
  table_.LoadRecords(records, context_.loop.Now());
  co_return {};
}

Task<> HintStore::CommitChanges() {
  const TimePoint now = context_.loop.Now();
  std::set<StreamId> urgent_ids;
  for (const UrgentRequest& request : urgent_requests_) urgent_ids.insert(request.ids.begin(), request.ids.end());
  const HintTable::Changes changes = table_.SelectChanges(urgent_ids, now - kWriteDelay, kMaxTransactionOperations - 1);
  proto::DiskVersions versions = *disk_versions_;
  bool has_cleared_version = false;
  for (auto& [slot, entry] : *versions.mutable_slots()) {
    if (entry.version() == 0 || !HasFallenBehind(slot)) continue;
    entry.clear_version();
    has_cleared_version = true;
  }
  if (changes.empty() && !has_cleared_version && !has_failed_ && now - commit_time_ < kIdleInterval) co_return {};
  for (auto& [slot, progress] : slots_) {
    if (HasFallenBehind(slot)) progress.disk_version = 0;
    proto::DiskVersions::Entry& entry = (*versions.mutable_slots())[slot];
    if (std::pair(progress.epoch, progress.disk_version) <= std::pair(entry.slot_epoch(), entry.version())) continue;
    entry.set_slot_epoch(progress.epoch);
    entry.set_version(progress.disk_version);
  }

  // The second condition fails after a loss of etcd, and after a write whose response was lost.
  Transaction transaction;
  transaction.conditions = {MakeOwnerCondition(GetGroup().config), {key_prefix_ + kVersionsKey, *revision_}};
  transaction.mutations.push_back({key_prefix_ + kVersionsKey, versions.SerializeAsString()});
  for (const auto& [id, hint] : changes) {
    transaction.mutations.push_back({key_prefix_ + FormatId(id)});
    if (hint) transaction.mutations.back().value = hint->record.SerializeAsString();
  }
  commit_time_ = now;
  const auto revision = co_await CallAsync<Revision>(&KeyValueStore::Commit, store_, transaction);
  if (!revision && revision.error().code == ErrorCode::kFailedPrecondition) revision_.reset();
  if (!revision) co_return ForwardError(revision);
  revision_ = *revision;
  disk_versions_ = std::move(versions);
  table_.ConfirmChanges(changes);
  co_return {};
}

Task<> DeleteHintsOfRemovedGroups(StreamContext context, KeyValueStore& store) {
  std::set<uint64_t> deleted_ids;
  while (true) {
    co_await SleepFor(context.loop, kDeletionInterval);
    const proto::CatalogStamp stamp = context.cluster.GetCatalogStamp();
    for (const proto::GroupEntry& entry : stamp.groups()) {
      if (!entry.is_removed() || deleted_ids.contains(entry.group_id())) continue;
      const RangeRequest range = MakePrefixRange(GetKeyPrefix(entry.group_id()));
      Transaction transaction;
      transaction.mutations.push_back({range.start_key, std::nullopt, range.end_key});
      const auto revision = co_await CallAsync<Revision>(&KeyValueStore::Commit, store, transaction);
      if (revision) deleted_ids.insert(entry.group_id());
    }
  }
}

}  // namespace stripecast
