#include "headend/streams/position_quorum.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "protocol/group_config.h"
#include "protocol/viewer_config.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

// A group sends a few batches without delay. Beyond that rate, it sends them at multiples of kBatchInterval, so that
// all groups share one wakeup. See journal/resume-bursts.md.
constexpr double kImmediateBatchesPerSecond = 10;
constexpr double kMaxImmediateBatchCount = 4;
constexpr Duration kBatchInterval = 10ms;
// A write that fences no ticket goes to a quorum and one node for each parity, and to the rest only after this delay.
// A tolerated fault costs no time, and a shorter delay would double the load of nodes that are merely busy.
constexpr Duration kHedgeDelay = 200ms;
constexpr Duration kNodeTimeout = 2s;
// A viewer's periodic report is on one node fewer than a quorum if it has not yet noticed a fault. A read that has its
// quorum therefore waits this long for the remaining nodes.
constexpr Duration kStragglerTimeout = 40ms;
// A node may read a file for each id, so the ids in flight must be few enough for kNodeTimeout.
constexpr size_t kMaxReadBatchSize = 64;
constexpr size_t kMaxPendingReadBatchCount = 4;
// Nodes that have just started refuse reads for a shorter time.
constexpr Duration kRecoveryWarningInterval = 15s;

// Counts the answers to one request, and completes once.
class QuorumCounter {
 public:
  QuorumCounter(const proto::GroupConfig& config, uint32_t quorum, Completion<> done)
      : group_(config.group()), quorum_(quorum), pending_count_(config.slots_size()), done_(std::move(done)) {}

  [[nodiscard]] bool HasQuorum() const { return success_count_ >= quorum_; }
  [[nodiscard]] bool HasAllAnswers() const { return pending_count_ == 0; }
  [[nodiscard]] bool IsComplete() const { return !done_; }

  // Fails the request when a quorum has become impossible.
  template <typename T>
  void RecordAnswer(const Result<T>& answer) {
    --pending_count_;
    if (answer) ++success_count_;
    if (answer || success_count_ + pending_count_ >= quorum_) return;
    Complete(MakeError(ErrorCode::kUnavailable, "fewer than {} nodes of group {} are available: {}", quorum_, group_,
                       answer.error().message));
  }

  void RecordWriteAnswer(const Result<proto::Empty>& answer) {
    RecordAnswer(answer);
    if (HasQuorum()) Complete({});
  }

  void Complete(Result<> result) {
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

 private:
  GroupIndex group_;
  uint32_t quorum_;
  uint32_t pending_count_;
  uint32_t success_count_ = 0;
  Completion<> done_;
};

uint32_t CountRequiredAnswers(const proto::GroupConfig& config, const google::protobuf::MessageLite& /*request*/) {
  return GetQuorumPolicy(config).GetReadQuorum();
}

uint32_t CountRequiredAnswers(const proto::GroupConfig& config, const proto::AccessShards& request) {
  const QuorumPolicy quorums = GetQuorumPolicy(config);
  return request.records().empty() ? quorums.GetReadQuorum() : quorums.GetShardWriteQuorum();
}

// Sends a ReadStreams, FindStreams or AccessShards to the nodes of a group, and merges the answers. Its calls in flight
// own it.
template <typename Request>
class QuorumReader : public std::enable_shared_from_this<QuorumReader<Request>> {
 public:
  QuorumReader(StreamContext context, const proto::GroupConfig& config, Request request, Completion<QuorumRead> done)
      : client_(context.rpc_client),
        request_(std::move(request)),
        quorum_(GetQuorumPolicy(config).GetReadQuorum()),
        counter_(config, CountRequiredAnswers(config, request_),
                 [this, done = std::move(done)](const Result<>& result) mutable {
                   done(result ? Result<QuorumRead>(TakeResult()) : ForwardError(result));
                 }),
        timer_(context.loop.CreateTimer([this] {
          const auto self = this->shared_from_this();
          deferred_slots_ != 0 ? CallDeferredSlots() : counter_.Complete({});
        })) {
    addresses_.reserve(config.slots_size());
    for (const proto::SlotAssignment& slot : config.slots()) addresses_.push_back(slot.internal_address());
  }

  // If `deferred_slots` is not 0, the other slots must be a quorum once they have caught up. Those are then called
  // alone for `hedge_delay`.
  void Start(SlotMask deferred_slots = 0, Duration hedge_delay = {}) {
    deferred_slots_ = deferred_slots;
    if (deferred_slots != 0) {
      current_quorum_ = addresses_.size() - std::popcount(deferred_slots);
      timer_->StartAfter(hedge_delay);
    }
    CallSlots(~deferred_slots);
  }

  // Reads only the page at the request's cursor from each node.
  void StartPage() {
    is_single_page_ = true;
    for (SlotIndex slot = 0; slot < addresses_.size(); ++slot) RequestPage(slot, request_.cursor());
  }

 private:
  static constexpr bool kIsSearch = !std::is_same_v<Request, proto::ReadStreams>;
  static constexpr bool kIsShardAccess = std::is_same_v<Request, proto::AccessShards>;

  void CallSlots(SlotMask slots) {
    for (SlotIndex slot = 0; slot < addresses_.size(); ++slot) {
      if (HasSlot(slots, slot)) RequestPage(slot, /*cursor=*/0);
    }
  }

  void CallDeferredSlots() {
    timer_->Cancel();
    if (!counter_.IsComplete()) CallSlots(std::exchange(deferred_slots_, 0));
  }

  // A hidden record needs a whole read quorum; see AddHiddenRecords.
  [[nodiscard]] bool HasCurrentQuorum() const {
    const SlotMask current_slots = answered_slots_ & ~catching_up_slots_ & ~restored_slots_;
    return current_quorum_ && stale_slots_.empty() &&
           std::cmp_greater_equal(std::popcount(current_slots), *current_quorum_);
  }

  void RequestPage(SlotIndex slot, uint32_t cursor) {
    request_.set_cursor(cursor);
    if constexpr (kIsShardAccess) {
      if (cursor != 0) request_.clear_records();  // Every node has been sent its first request.
    }
    client_.Call<proto::StreamPage>(addresses_[slot], request_, kNodeTimeout,
                                    std::bind_front(&QuorumReader::HandlePage, this->shared_from_this(), slot));
  }

  void HandlePage(SlotIndex slot, const Result<proto::StreamPage>& page) {
    if (counter_.IsComplete()) return;
    if (page) AddPage(slot, *page);
    if (page && page->next_cursor() != 0) {
      if (!is_single_page_) return RequestPage(slot, page->next_cursor());
      result_.next_cursor = std::min<KeyCursor>(result_.next_cursor, page->next_cursor());
    }
    if (page) answered_slots_ |= GetSlotBit(slot);
    if (HasCurrentQuorum()) return counter_.Complete({});
    counter_.RecordAnswer(page);
    if (deferred_slots_ != 0 && (!page || (catching_up_slots_ | restored_slots_) != 0 || !stale_slots_.empty()))
      CallDeferredSlots();
    if (!counter_.HasQuorum()) return;
    if (counter_.HasAllAnswers()) return counter_.Complete({});
    if constexpr (kIsSearch) {
      const bool is_current = HasQuorumWithout(catching_up_slots_);
      // Only positions, which viewers write, can be on fewer nodes than a write quorum.
      if (is_current && !ReadsPositions() && stale_slots_.empty()) return counter_.Complete({});
      if (!is_current && (ReadsPositions() || ReadsArchivedCopies())) return;
    }
    if (!timer_->IsRunning()) timer_->StartAfter(kStragglerTimeout);
  }

  [[nodiscard]] bool ReadsPositions() const {
    if constexpr (!kIsShardAccess) return !request_.stream_ids().empty();
    return false;
  }

  [[nodiscard]] bool ReadsArchivedCopies() const {
    if constexpr (kIsShardAccess) return request_.query().includes_archive();
    return false;
  }

  void AddPage(SlotIndex slot, const proto::StreamPage& page) {
    if (!page.is_current()) catching_up_slots_ |= GetSlotBit(slot);
    result_.max_start_epoch = std::max(result_.max_start_epoch, page.max_start_epoch());
    for (const proto::StreamRecord& record : page.records()) {
      if (kIsSearch && record.may_be_stale() && !record.has_ticket()) {
        restored_slots_ |= GetSlotBit(slot);
      } else if (record.may_be_stale()) {
        stale_slots_[GetStreamId(record)] |= GetSlotBit(slot);
        if constexpr (kIsSearch) MergeStreamRecord(record, hidden_records_[GetStreamId(record)]);
      } else {
        MergeStreamRecord(record, result_.records[GetStreamId(record)]);
      }
    }
  }

  [[nodiscard]] bool HasQuorumWithout(SlotMask slots) const {
    return std::cmp_greater_equal(std::popcount<SlotMask>(answered_slots_ & ~slots), quorum_);
  }

  // A record has expired if a quorum does not hide it. Otherwise the clocks of the nodes that do may be wrong.
  void AddHiddenRecords() {
    for (const auto& [id, hidden] : hidden_records_) {
      if (HasQuorumWithout(stale_slots_.at(id))) continue;
      proto::StreamRecord& record = result_.records[id];
      // A later stream may have reused the id, and inherits no revocation.
      if (hidden.ticket().resume_epoch() >= record.ticket().resume_epoch()) MergeStreamRecord(hidden, record);
    }
  }

  // A read sets may_be_stale in each record for which less than a quorum is current.
  QuorumRead TakeResult() {
    if constexpr (kIsSearch) {
      AddHiddenRecords();
    } else {
      for (const auto& [id, slots] : stale_slots_) result_.records[id].set_may_be_stale(!HasQuorumWithout(slots));
    }
    if (result_.next_cursor != kEndCursor)
      result_.records.erase(result_.records.lower_bound(GetFirstKey(result_.next_cursor)), result_.records.end());
    result_.is_current = HasCurrentQuorum() || HasQuorumWithout(catching_up_slots_);
    result_.relies_on_restored_disks = !HasCurrentQuorum() && !HasQuorumWithout(restored_slots_);
    return std::move(result_);
  }

  RpcClient& client_;
  Request request_;
  std::vector<std::string> addresses_;
  uint32_t quorum_;
  QuorumCounter counter_;
  std::optional<uint32_t> current_quorum_;  // A smaller quorum, in which only nodes that have caught up count.
  bool is_single_page_ = false;
  SlotMask deferred_slots_ = 0;
  std::unique_ptr<Timer> timer_;  // Of the hedge while there are deferred slots, and then of the stragglers.
  QuorumRead result_;
  SlotMask answered_slots_ = 0;
  SlotMask catching_up_slots_ = 0;
  SlotMask restored_slots_ = 0;
  std::map<StreamId, SlotMask> stale_slots_;
  StreamRecordMap hidden_records_;
};

template <typename Request>
void ReadFromQuorum(StreamContext context, const proto::GroupConfig& config, Request request,
                    Completion<QuorumRead> done) {
  std::make_shared<QuorumReader<Request>>(context, config, std::move(request), std::move(done))->Start();
}

// Returns the slots that remain beside a shard read quorum of healthy ones from `first_slot` on, or 0 if there is none.
SlotMask ChooseDeferredSlots(const GroupView& view, SlotIndex first_slot) {
  const uint32_t group_size = view.config.slots_size();
  SlotMask deferred_slots = GetErasureScheme(view.config).GetAllSlots();
  uint32_t missing_count = GetQuorumPolicy(view.config).GetShardReadQuorum();
  for (uint32_t offset = 0; offset < group_size && missing_count > 0; ++offset) {
    const SlotIndex slot = (first_slot + offset) % group_size;
    if (HasSlot(view.GetFaultySlots(), slot)) continue;
    deferred_slots &= ~GetSlotBit(slot);
    --missing_count;
  }
  return missing_count == 0 ? deferred_slots : 0;
}

// Returns the addresses of the healthy slots from `first_slot` on, and then those of the faulty ones.
std::vector<std::string> ListAddresses(const GroupView& view, SlotIndex first_slot) {
  const uint32_t group_size = view.config.slots_size();
  std::vector<std::string> addresses;
  addresses.reserve(group_size);
  for (const SlotMask slots : {~view.GetFaultySlots(), view.GetFaultySlots()}) {
    for (uint32_t offset = 0; offset < group_size; ++offset) {
      const SlotIndex slot = (first_slot + offset) % group_size;
      if (HasSlot(slots, slot)) addresses.push_back(view.config.slots(static_cast<int>(slot)).internal_address());
    }
  }
  return addresses;
}

bool FencesTickets(const proto::StreamRecord& record) {
  return record.viewer_epoch() > 1 || record.released_epoch() != 0 || record.is_revoked() ||
         record.viewer().has_move_origin();
}

}  // namespace

void CallWriteQuorum(RpcClient& client, const proto::GroupConfig& config, const google::protobuf::MessageLite& request,
                     Duration timeout, Completion<> done, std::optional<uint32_t> quorum) {
  const auto counter = std::make_shared<QuorumCounter>(
      config, quorum.value_or(GetQuorumPolicy(config).GetPositionWriteQuorum()), std::move(done));
  for (const proto::SlotAssignment& slot : config.slots()) {
    client.Call<proto::Empty>(slot.internal_address(), request, timeout,
                              std::bind_front(&QuorumCounter::RecordWriteAnswer, counter));
  }
}

// Owned by the calls in flight.
struct PositionQuorum::PendingWrite {
  proto::WriteStreams request;
  std::vector<std::string> addresses;
  QuorumCounter counter;
  size_t sent_count = 0;
  std::unique_ptr<Timer> hedge_timer;
};

PositionQuorum::PositionQuorum(StreamContext context, PeerMonitor& peers, GroupIndex group, uint64_t claim_number)
    : context_(context),
      peers_(peers),
      immediate_batches_(kImmediateBatchesPerSecond, kMaxImmediateBatchCount, context.loop.Now()),
      flush_timer_(context.loop.CreateTimer([this] {
        FlushWrites();
        FlushReads();
      })) {
  fence_.set_group(group);
  fence_.set_claim_number(claim_number);
  fence_.set_term(context.cluster.FindGroup(group)->config.owner().term());
}

void PositionQuorum::ReadRecord(StreamId id, RecordCompletion done) {
  reads_.emplace_back(id, std::move(done));
  ScheduleFlush();
}

void PositionQuorum::ReadReservedRecords(Completion<StreamRecordMap> done) {
  proto::ReadStreams request;
  request.set_includes_reserved(true);
  if (!recovery_warning_time_) recovery_warning_time_ = context_.loop.Now() + kRecoveryWarningInterval;
  CallReadQuorum(std::move(request), [this, done = std::move(done)](Result<StreamRecordMap> records) mutable {
    if (!records && context_.loop.Now() >= *recovery_warning_time_) {
      recovery_warning_time_ = context_.loop.Now() + kRecoveryWarningInterval;
      spdlog::warn("cannot recover the reservations of group {}: {}; retrying", fence_.group(),
                   records.error().message);
    }
    done(std::move(records));
  });
}

void PositionQuorum::WriteRecord(const proto::StreamRecord& record, RecordCompletion done) {
  proto::StreamRecord& written = *writes_.add_records() = record;
  SetUpdateTime(context_.loop.GetWallTime(), written);
  if (done) write_completions_.emplace_back(written, std::move(done));
  written.set_is_pointer(record.ticket().resume_epoch() != 0 && record.ticket().group() != fence_.group());
  const GroupView* destination = context_.cluster.FindGroup(record.ticket().group());
  if (record.viewer().has_move_origin() && written.is_pointer() && destination != nullptr &&
      std::ranges::count(writes_.destination_groups(), record.ticket().group(), &proto::GroupConfig::group) == 0) {
    *writes_.add_destination_groups() = MakeViewerConfig(destination->config, /*has_public_urls=*/true);
  }
  // One step may write any number of records, such as the releases of all reservations that have expired together.
  write_budget_.AddItem(written.ByteSizeLong());
  write_budget_.IsFull() ? FlushWrites() : ScheduleFlush();
}

void PositionQuorum::ScheduleFlush() {
  if (flush_timer_->IsRunning()) return;
  const TimePoint now = context_.loop.Now();
  if (immediate_batches_.GetBalance(now) < 1) {
    return flush_timer_->StartAt(now + kBatchInterval - (now.time_since_epoch() % kBatchInterval));
  }
  immediate_batches_.Consume(1, now);
  flush_timer_->StartAt(now);
}

void PositionQuorum::FlushWrites() {
  if (writes_.records().empty()) return;
  write_budget_ = {};
  *writes_.mutable_fence() = fence_;
  writes_.set_needs_sync(!write_completions_.empty());
  const GroupView& view = *context_.cluster.FindGroup(fence_.group());
  const uint32_t group_size = view.config.slots_size();
  // With half of the nodes down, none can be suspected, so only the lack of a majority stops admissions at once.
  const uint32_t write_quorum = std::max(GetQuorumPolicy(view.config).GetPositionWriteQuorum(), (group_size / 2) + 1);
  QuorumCounter counter(
      view.config, write_quorum,
      lifetime_.Bind([completions = std::exchange(write_completions_, {})](const Result<>& result) mutable {
        for (auto& [record, done] : completions) {
          done(result ? Result<proto::StreamRecord>(std::move(record)) : ForwardError(result));
        }
      }));

  const size_t first_count = std::ranges::any_of(writes_.records(), FencesTickets)
                                 ? group_size
                                 : write_quorum + GetErasureScheme(view.config).parity_count();
  const auto write = std::make_shared<PendingWrite>(
      std::exchange(writes_, {}), ListAddresses(view, context_.loop.GenerateRandom() % group_size), std::move(counter));
  write->hedge_timer = context_.loop.CreateTimer(lifetime_.Bind(
      [this, weak_write = std::weak_ptr(write), group_size] { SendWrite(weak_write.lock(), group_size); }));
  write->hedge_timer->StartAfter(kHedgeDelay);
  SendWrite(write, first_count);
}

void PositionQuorum::SendWrite(const std::shared_ptr<PendingWrite>& write, size_t node_count) {
  for (; write->sent_count < std::min(node_count, write->addresses.size()) && !write->counter.HasQuorum();
       ++write->sent_count) {
    context_.rpc_client.Call<proto::Empty>(write->addresses[write->sent_count], write->request, kNodeTimeout,
                                           lifetime_.Bind([this, write](const Result<proto::Empty>& answer) {
                                             if (!answer) SendWrite(write, write->sent_count + 1);
                                             write->counter.RecordWriteAnswer(answer);
                                           }));
  }
}

void PositionQuorum::FlushReads() {
  while (!reads_.empty() && pending_read_batch_count_ < kMaxPendingReadBatchCount) SendReadBatch();
}

void PositionQuorum::SendReadBatch() {
  proto::ReadStreams request;
  decltype(reads_) batch;
  for (; !reads_.empty() && batch.size() < kMaxReadBatchSize; reads_.pop_front()) {
    request.add_stream_ids(std::to_underlying(reads_.front().first));
    batch.push_back(std::move(reads_.front()));
  }
  ++pending_read_batch_count_;
  CallReadQuorum(std::move(request), [this, batch = std::move(batch)](Result<StreamRecordMap> records) mutable {
    --pending_read_batch_count_;
    // The queued reads would each wait for the same timeout.
    if (!records) {
      std::ranges::move(reads_, std::back_inserter(batch));
      reads_.clear();
    }
    if (!reads_.empty()) ScheduleFlush();
    for (auto& [id, done] : batch) done(records ? Result<proto::StreamRecord>((*records)[id]) : ForwardError(records));
  });
}

void PositionQuorum::CallReadQuorum(proto::ReadStreams request, Completion<StreamRecordMap> done) {
  *request.mutable_fence() = fence_;
  const proto::GroupConfig& config = context_.cluster.FindGroup(fence_.group())->config;
  ReadFromQuorum(context_, config, std::move(request),
                 lifetime_.Bind([this, done = std::move(done)](Result<QuorumRead> read) mutable {
                   if (read) peers_.ObserveStartEpoch(read->max_start_epoch);
                   done(read ? Result<StreamRecordMap>(std::move(read->records)) : ForwardError(read));
                 }));
}

Task<QuorumRead> SearchGroup(StreamContext context, const proto::GroupConfig& config, proto::FindStreams request) {
  request.set_group_id(config.group_id());
  return CallAsync<QuorumRead>(ReadFromQuorum<proto::FindStreams>, context, config, std::move(request));
}

Task<QuorumRead> SearchGroupPage(StreamContext context, const proto::GroupConfig& config, proto::FindStreams request) {
  request.set_group_id(config.group_id());
  return CallAsync<QuorumRead>([&](Completion<QuorumRead> done) {
    std::make_shared<QuorumReader<proto::FindStreams>>(context, config, std::move(request), std::move(done))
        ->StartPage();
  });
}

void AccessGroupShards(StreamContext context, const GroupView& group, proto::AccessShards request, Duration hedge_delay,
                       Completion<QuorumRead> done) {
  request.set_group_id(group.config.group_id());
  const SlotMask deferred_slots =
      request.records().empty() ? ChooseDeferredSlots(group, context.loop.GenerateRandom() % group.config.slots_size())
                                : 0;
  std::make_shared<QuorumReader<proto::AccessShards>>(context, group.config, std::move(request), std::move(done))
      ->Start(deferred_slots, hedge_delay);
}

}  // namespace stripecast
