#include "node/positions/position_replica.h"

#include <spdlog/spdlog.h>

#include "base/task_completion.h"
#include "node/positions/shard_access.h"
#include "protocol/group_config.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

constexpr Duration kMarkInterval = 5min;
constexpr Duration kRelayTimeout = 5s;

// Replies with the merge of the store's page and `additions`.
Completion<proto::StreamPage> ReplyWithPage(const RpcResponder& responder, proto::StreamPage additions) {
  return [responder, additions = std::move(additions)](Result<proto::StreamPage> page) {
    if (!page) return responder.Fail(ForwardError(page));
    page->MergeFrom(additions);
    responder.Reply(*page);
  };
}

}  // namespace

PositionReplica::PositionReplica(NodeContext context, Membership& membership, const proto::CatalogStamp& stamp,
                                 Callback<StreamId> on_written, Callback<> on_rescan)
    : context_(context),
      membership_(membership),
      on_written_(std::move(on_written)),
      store_(context.runtime.loop, context.disk, [this] { HandleDataLoss(); }),
      claims_(context.runtime.loop, membership, stamp, store_.log()),
      hints_(context, membership, claims_, store_, [this] { HandleCatchUpProgress(); }),
      leases_(
          context, membership, store_, [this](StreamId id) { on_written_(id); }, std::move(on_rescan)),
      mark_timer_(context.runtime.loop.CreateTimer([this] { AdvanceCatchUpMark(); })) {}

void PositionReplica::Open(Completion<> done) {
  store_.Open([this, done = std::move(done)](Result<> opened) mutable {
    if (opened) {
      AddMethods();
      membership_.SetLogVersionHandler(lifetime_.Bind(std::bind_front(&LogWitness::HandleAnnouncement, &witness_)));
      membership_.AddObserver(lifetime_.Bind([this] { HandleMembershipChange(); }));
      HandleMembershipChange();
    }
    done(std::move(opened));
  });
}

void PositionReplica::AddMethods() {
  leases_.AddMethods();
  RpcServer& server = context_.rpc_server;
  server.AddMethod<proto::WriteStreams>(Role::kServer, std::bind_front(&PositionReplica::HandleWrite, this));
  server.AddMethod<proto::ReadStreams>(Role::kServer, std::bind_front(&PositionReplica::HandleRead, this));
  server.AddMethod<proto::ScanStreams>(Role::kServer, std::bind_front(&PositionReplica::HandleScan, this));
  server.AddMethod<proto::FindStreams>(Role::kServer, std::bind_front(&PositionReplica::HandleFind, this));
  server.AddMethod<proto::AccessShards>(Role::kServer, std::bind_front(&PositionReplica::HandleShardAccess, this));
  server.AddMethod<proto::ImportStreams>(Role::kServer, std::bind_front(&PositionReplica::HandleImport, this));
  server.AddMethod<proto::ClaimGroup>(Role::kServer, std::bind_front(&ClaimAcceptor::HandleClaim, &claims_));
  server.AddMethod<proto::StreamOperation>(Role::kServer, std::bind_front(&PositionReplica::RelayOperation, this));
}

void PositionReplica::HandleWrite(proto::WriteStreams request, const RpcResponder& responder) {
  if (const auto checked = claims_.CheckOwner(request.fence()); !checked) return responder.Fail(ForwardError(checked));
  for (const proto::GroupConfig& config : request.destination_groups()) destination_groups_[config.group()] = config;
  std::vector<StreamId> revoked_ids;
  for (proto::StreamRecord& record : *request.mutable_records()) {
    if (const auto stored = store_.log().FindEntry(GetStreamId(record))) CarryOverReport(stored->record, record);
    store_.log().MergeRecord(record);
    if (!record.is_revoked()) leases_.AddFence(record);
    if (record.is_revoked()) revoked_ids.push_back(GetStreamId(record));
    // The owner issues a ticket only for a new stream, or from a record that is current.
    if (HasReservation(record, request.fence().group())) ConfirmRecord(GetStreamId(record));
    hints_.AddRecord(GetStreamId(record), /*is_urgent=*/request.needs_sync());
    on_written_(GetStreamId(record));
  }
  if (!request.needs_sync()) return responder.Reply(proto::Empty());
  // The sync and the recalls of the peers' and the gateways' leases run concurrently, and the last one answers.
  const auto step_count = std::make_shared<int>(revoked_ids.empty() ? 1 : 3);
  const auto finish_step = [responder, step_count] {
    if (--*step_count == 0) responder.Reply(proto::Empty());
  };
  hints_.SyncRecords([responder, finish_step](const Result<>& synced) {
    synced ? finish_step() : responder.Fail(ForwardError(synced));
  });
  if (revoked_ids.empty()) return;
  leases_.AnnounceRevocations(revoked_ids, finish_step);
  recall_leases_ ? recall_leases_(std::move(revoked_ids), finish_step) : finish_step();
}

void PositionReplica::HandleRead(const proto::ReadStreams& request, const RpcResponder& responder) {
  if (const auto checked = claims_.CheckOwner(request.fence()); !checked) return responder.Fail(ForwardError(checked));
  // Until the node has the reader's fence, it could still accept a write of the previous owner after this read.
  if (!CanAnswerReads() || !claims_.IsCurrentFence(request.fence())) return responder.Fail(MakeCatchUpError());
  std::vector<StreamId> ids;
  for (const uint64_t id : request.stream_ids()) ids.push_back(StreamId{id});
  proto::StreamPage additions;
  if (request.includes_reserved()) {
    const auto is_reserved = [&request](const proto::StreamRecord& record) {
      return HasReservation(record, request.fence().group());
    };
    additions = store_.FindResidentRecords(request.cursor(), is_reserved);
    additions.set_max_start_epoch(store_.log().EstimateStartClock());
  }
  for (const StreamId id : ids) {
    if (has_caught_up_ || confirmed_ids_.contains(id)) continue;
    proto::StreamRecord& record = *additions.add_records();
    record.mutable_ticket()->set_stream_id(std::to_underlying(id));
    record.set_may_be_stale(true);
  }
  store_.ReadRecords(ids, ReplyWithPage(responder, std::move(additions)), /*marks_hidden_records=*/true);
}

// A node that is catching up answers too, since all nodes do so after a power loss.
void PositionReplica::HandleScan(const proto::ScanStreams& request, const RpcResponder& responder) {
  if (membership_.GetGroupConfig().group_id() != request.group_id() ||
      !(assignment_ || request.accepts_former_holder())) {
    return responder.Fail(MakeError(ErrorCode::kUnavailable, "the node holds no slot of the requested group"));
  }
  if ((request.requires_current() && !has_caught_up_) || (request.requires_slot_records() && AwaitsFormerHolder())) {
    return responder.Fail(MakeCatchUpError());
  }
  proto::StreamPage additions;
  additions.set_awaits_former_holder(AwaitsFormerHolder());
  store_.log().AddPeerVersionsTo(additions);
  additions.set_is_current(has_caught_up_);
  const std::set<uint64_t>& import_ids = store_.log().import_ids();
  additions.mutable_import_ids()->Add(import_ids.begin(), import_ids.end());
  Duration max_age = std::chrono::milliseconds(request.max_age_ms());
  if (request.is_catch_up() && !std::ranges::includes(request.import_ids(), import_ids)) {
    max_age = std::max(max_age, kPositionRetention);
  }
  store_.ScanRecords(request.cursor(), max_age, ReplyWithPage(responder, std::move(additions)),
                     {request.shards().begin(), request.shards().end()});
}

Result<proto::StreamPage> PositionReplica::BeginSearch(uint64_t group_id) const {
  if (!assignment_ || assignment_->first != group_id)
    return MakeError(ErrorCode::kUnavailable, "the node holds no slot of the requested group");
  if (!CanAnswerReads()) return MakeCatchUpError();
  proto::StreamPage additions;
  additions.set_is_current(has_caught_up_);
  // A record without an id stands for all records; see QuorumRead::relies_on_restored_disks.
  if (HasRestoredLog()) additions.add_records()->set_may_be_stale(true);
  return additions;
}

void PositionReplica::HandleFind(const proto::FindStreams& request, const RpcResponder& responder) {
  auto additions = BeginSearch(request.group_id());
  if (!additions) return responder.Fail(ForwardError(additions));
  store_.FindRecords(request, ReplyWithPage(responder, std::move(*additions)));
}

void PositionReplica::HandleShardAccess(proto::AccessShards request, const RpcResponder& responder) {
  auto additions = BeginSearch(request.group_id());
  if (!additions) return responder.Fail(ForwardError(additions));
  shard_accesses_.AddTask(ReportCompletion(AccessShards(store_, hints_, std::move(request), std::move(*additions)),
                                           ReplyWithPage(responder, {})));
}

void PositionReplica::HandleImport(const proto::ImportStreams& request, const RpcResponder& responder) {
  const uint64_t group_id = request.source().group_id();
  PositionImporter::Plan plan{.kind = PositionImporter::Kind::kOtherGroup,
                              .get_source_config = [source = request.source()]() -> const auto& { return source; },
                              .max_age = std::chrono::milliseconds(request.max_age_ms())};  // namespace stripecast
  imports_.erase(group_id);
  imports_.try_emplace(group_id, context_, store_, std::move(plan), [this, group_id, responder] {
    const auto entry = imports_.find(group_id);
    if (!entry->second.IsComplete()) return;
    responder.Reply(proto::Empty());
    imports_.erase(entry);
  });
}

// For a head-end that cannot reach the group's owner.
void PositionReplica::RelayOperation(const proto::StreamOperation& operation, const RpcResponder& responder) {
  if (!membership_.GetSlot() || membership_.GetGroupConfig().group() != operation.group()) {
    return responder.Fail(MakeError(ErrorCode::kUnavailable, "the node holds no slot of group {}", operation.group()));
  }
  context_.rpc_client.Call<proto::StreamRecord>(
      claims_.GetHolderAddress(), operation, kRelayTimeout, [responder](const Result<proto::StreamRecord>& record) {
        record ? responder.Reply(*record) : responder.Fail(ForwardError(record));
      });
}

void PositionReplica::HandleMembershipChange() {
  const auto previous_assignment = std::exchange(assignment_, std::nullopt);
  if (const auto slot = membership_.GetSlot()) {
    const proto::GroupConfig& config = membership_.GetGroupConfig();
    assignment_.emplace(config.group_id(), config.slots(static_cast<int>(*slot)).epoch());
  }
  store_.set_group(assignment_ ? std::optional(membership_.GetGroupConfig().group()) : std::nullopt);
  if (assignment_ != previous_assignment) StartCatchUp();
  ImportFromFormerHolders();
}

void PositionReplica::HandleDataLoss() {
  store_.log().SetCatchUpMark({});
  StartCatchUp();
  ImportFromFormerHolders();
}

void PositionReplica::StartCatchUp() {
  mark_timer_->Cancel();
  catch_up_.reset();
  former_holder_imports_.clear();
  has_caught_up_ = false;
  store_.log().SetVersionObserver(nullptr);
  confirmed_ids_.clear();
  hints_.Restart();
  leases_.Restart();
  if (!assignment_) return;
  // A write that this node has lost is on at least GetMarkerWriteQuorum() - 1 peers, which any GetReadQuorum() peers
  // intersect.
  PositionImporter::Plan plan{.get_source_config = std::bind_front(&Membership::GetGroupConfig, &membership_),
                              .skipped_slots = GetSlotBit(*membership_.GetSlot())};
  // The imports of this node's previous group would make each of its new peers copy all records once more.
  if (!HasCopiedRecords()) store_.log().ClearImports();
  plan.import_ids = store_.log().import_ids();
  plan.on_page = std::bind_front(&PositionReplica::CheckForRollback, this);
  if (const proto::CatchUpMark& mark = store_.log().catch_up_mark(); HasCopiedRecords() && mark.unix_ms() != 0) {
    const Duration mark_age = context_.runtime.loop.GetWallTime() - WallTime(std::chrono::milliseconds(mark.unix_ms()));
    plan.max_age = std::max<Duration>(mark_age, 0s) + kClockSkewMargin;
  }
  catch_up_ =
      std::make_unique<PositionImporter>(context_, store_, std::move(plan), [this] { HandleCatchUpProgress(); });
}

void PositionReplica::CheckForRollback(const proto::StreamPage& page) {
  proto::CatchUpMark mark = store_.log().catch_up_mark();
  if (has_caught_up_ || !mark.has_spare_copies() || mark.is_restored() || !witness_.ProvesRollback(page)) return;
  spdlog::warn("a peer has seen a later state of this node's position log; peers will supply its later records");
  mark.set_is_restored(true);
  store_.log().SetCatchUpMark(mark);
}

void PositionReplica::ImportFromFormerHolders() {
  if (!assignment_ || has_caught_up_) return;
  const SlotIndex slot = *membership_.GetSlot();
  for (const std::string& address : membership_.ListFormerHolderAddresses()) {
    proto::GroupConfig source = membership_.GetGroupConfig();
    source.mutable_slots(static_cast<int>(slot))->set_internal_address(address);
    PositionImporter::Plan plan{
        .kind = PositionImporter::Kind::kFormerHolder,
        .get_source_config = [source]() -> const auto& { return source; },
        .skipped_slots = static_cast<SlotMask>(GetErasureScheme(source).GetAllSlots() & ~GetSlotBit(slot))};
    former_holder_imports_.try_emplace(address, context_, store_, std::move(plan), [] {});
  }
}

bool PositionReplica::AwaitsFormerHolder() const {
  if (!assignment_ || HasCopiedRecords()) return false;
  const auto is_complete = [](const auto& entry) { return entry.second.IsComplete(); };
  return std::ranges::count_if(former_holder_imports_, is_complete) <
         membership_.GetGroupConfig().slots(static_cast<int>(*membership_.GetSlot())).former_holders_size();
}

std::unexpected<Error> PositionReplica::MakeCatchUpError() const {
  if (!AwaitsFormerHolder()) return MakeError(ErrorCode::kUnavailable, "the node is catching up");
  return MakeError(ErrorCode::kUnavailable,
                   "the node is new in its slot and lacks its records; start the nodes that were replaced, or abandon "
                   "the group if their disks are lost");
}

bool PositionReplica::MayOmitOnePeer() const {
  const ErasureScheme scheme = GetErasureScheme(membership_.GetGroupConfig());
  const QuorumPolicy quorums(scheme);
  const proto::CatchUpMark& mark = store_.log().catch_up_mark();
  if (!HasCopiedRecords() || !mark.has_spare_copies()) return false;
  // Any number of peers may have been restored too, so the current ones must intersect every write quorum.
  if (mark.is_restored())
    return catch_up_->CountCurrentSources() + quorums.GetPositionWriteQuorum() > scheme.group_size();
  return !quorums.UsesPositionHints() || hints_.disk_version().IsCurrent();
}

void PositionReplica::HandleCatchUpProgress() {
  if (has_caught_up_ || !catch_up_ || !catch_up_->CoversAllRecords()) return;
  const ErasureScheme scheme = GetErasureScheme(membership_.GetGroupConfig());
  const bool has_copied_peers =
      catch_up_->IsComplete() || (MayOmitOnePeer() && scheme.IsReadableFrom(catch_up_->CountCopiedSources() + 1));
  has_caught_up_ = has_copied_peers && hints_.IsSettled();
  if (has_caught_up_) {
    confirmed_ids_.clear();
    former_holder_imports_.clear();
    hints_.disk_version().RecordCatchUp();
    store_.log().SetVersionObserver(std::bind_front(&LogWitness::AnnounceVersion, &witness_));
    AdvanceCatchUpMark();
  } else if (!HasCopiedRecords() && catch_up_->CountCopiedSources() >= QuorumPolicy(scheme).GetReadQuorum()) {
    // Otherwise this slot would count as unrebuilt, and the missing peer would get no spare.
    SetCatchUpMark(WallTime());
  }
  if (HasCopiedRecords() && catch_up_->CountCopiedSources() + 1 >= QuorumPolicy(scheme).GetReadQuorum())
    leases_.Activate();
}

bool PositionReplica::HasCopiedRecords() const {
  const proto::CatchUpMark& mark = store_.log().catch_up_mark();
  return assignment_ && mark.group_id() == assignment_->first &&
         (!mark.has_slot() || mark.slot() == membership_.GetSlot());
}

bool PositionReplica::CanAnswerReads() const {
  return HasCopiedRecords() &&
         GetErasureScheme(membership_.GetGroupConfig()).IsReadableFrom(catch_up_->CountCopiedSources() + 1);
}

void PositionReplica::SetCatchUpMark(WallTime time) {
  proto::CatchUpMark mark;
  mark.set_group_id(assignment_->first);
  mark.set_unix_ms(time.time_since_epoch() / 1ms);
  mark.set_has_spare_copies(has_caught_up_);
  mark.set_is_restored(!has_caught_up_ && HasRestoredLog());
  mark.set_slot(*membership_.GetSlot());
  store_.log().SetCatchUpMark(mark);
}

void PositionReplica::AdvanceCatchUpMark() {
  SetCatchUpMark(context_.runtime.loop.GetWallTime());
  mark_timer_->StartAfter(kMarkInterval);
}

}  // namespace stripecast
