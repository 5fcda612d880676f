#include "node/positions/peer_leases.h"

#include <ranges>

#include "io/loop_tasks.h"
#include "protocol/gateway_lease.h"
#include "protocol/group_config.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

// One write waits for both kinds of leases.
constexpr Duration kLeaseDuration = kGatewayLeaseDuration;
constexpr Duration kRenewalInterval = kGatewayLeaseInterval;
constexpr Duration kRetryDelay = 100ms;
// A late lease still brings its revocations, which shortens the next one.
constexpr Duration kRenewalTimeout = 5s;
// The longest time without a quorum of leases after which the peers' lists suffice.
constexpr Duration kMaxLapse = 1min;
constexpr Duration kListRetention = 2 * kMaxLapse;
constexpr int kMaxLeaseRecordCount = 1024;

proto::StreamFence MakeRevocationFence(uint64_t stream_id) {
  proto::StreamFence fence;
  fence.set_stream_id(stream_id);
  fence.set_is_revoked(true);
  return fence;
}

}  // namespace

PeerLeases::PeerLeases(NodeContext context, const Membership& membership, PositionStore& store,
                       Callback<StreamId> on_revoked, Callback<> on_rescan)
    : context_(context),
      loop_(context.runtime.loop),
      membership_(membership),
      store_(store),
      on_revoked_(std::move(on_revoked)),
      on_rescan_(std::move(on_rescan)) {}

void PeerLeases::AddMethods() {
  context_.rpc_server.AddMethod<proto::RenewPeerLease>(Role::kServer, std::bind_front(&PeerLeases::GrantLease, this));
  context_.rpc_server.AddMethod<proto::AnnounceRevocations>(
      Role::kServer, [this](const proto::AnnounceRevocations& request, const RpcResponder& responder) {
        if (request.group_id() == membership_.GetGroupConfig().group_id()) {
          for (const uint64_t id : request.stream_ids()) ApplyFence(MakeRevocationFence(id));
        }
        responder.Reply(proto::Empty());
      });
}

void PeerLeases::Restart() {
  is_active_ = false;
  renewal_lifetime_.Reset();
  peers_.clear();
  rescan_.reset();
  quorum_end_time_ = loop_.Now();
  orphaned_end_time_ = loop_.Now() + kLeaseDuration;
}

void PeerLeases::Activate() {
  if (std::exchange(is_active_, true)) return;
  // The list of the previous process is lost, and a revoked record stays in memory for longer than the list keeps it.
  fences_.clear();
  cursor_.Clear();
  cursor_.set_list_id(loop_.GenerateRandom());
  for (const auto& [id, entry] : store_.log().entries()) {
    if (!entry->record.has_shard_entry() && !IsLinkRevocation(entry->record)) AddFence(entry->record);
  }
  for (SlotIndex slot = 0; std::cmp_less(slot, membership_.GetGroupConfig().slots_size()); ++slot) {
    if (slot == membership_.GetSlot()) continue;
    peers_[slot].renewal_timer = loop_.CreateTimer([this, slot] { RenewLease(slot); });
    RenewLease(slot);
  }
}

void PeerLeases::RenewLease(SlotIndex slot) {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  proto::RenewPeerLease request;
  request.set_group_id(config.group_id());
  request.set_internal_address(config.slots(static_cast<int>(*membership_.GetSlot())).internal_address());
  *request.mutable_cursor() = peers_.at(slot).cursor;
  for (const uint64_t id : peers_.at(slot).outdated_stream_ids | std::views::take(kMaxLeaseRecordCount))
    request.add_outdated_stream_ids(id);
  context_.rpc_client.Call<proto::PeerLease>(
      config.slots(static_cast<int>(slot)).internal_address(), request, kRenewalTimeout,
      renewal_lifetime_.Bind([this, slot, request_time = loop_.Now()](const Result<proto::PeerLease>& lease) {
        if (lease && lease->slot() == slot) AcceptLease(slot, request_time, *lease);
        const bool is_urgent = !lease && loop_.Now() >= quorum_end_time_;
        peers_.at(slot).renewal_timer->StartAt(request_time + (is_urgent ? kRetryDelay : kRenewalInterval));
      }));
}

void PeerLeases::AcceptLease(SlotIndex slot, TimePoint request_time, const proto::PeerLease& lease) {
  for (const proto::StreamRecord& record : lease.records()) {
    store_.log().MergeRecord(record);
    on_revoked_(GetStreamId(record));
  }
  std::vector<uint64_t>& outdated_ids = peers_.at(slot).outdated_stream_ids;
  outdated_ids.erase(outdated_ids.begin(),
                     std::ranges::next(outdated_ids.begin(), kMaxLeaseRecordCount, outdated_ids.end()));
  for (const proto::StreamFence& fence : lease.fences()) {
    if (!ApplyFence(fence)) outdated_ids.push_back(fence.stream_id());
  }
  peers_.at(slot).cursor = lease.cursor();
  peers_.at(slot).lease_end_time = request_time + kLeaseDuration;

  std::vector<TimePoint> end_times;
  for (const Peer& peer : std::views::values(peers_)) end_times.push_back(peer.lease_end_time);
  std::ranges::sort(end_times);
  // Fewer than a write quorum of peers have an earlier end.
  const TimePoint end_time = end_times[GetQuorumPolicy(membership_.GetGroupConfig()).GetPositionWriteQuorum() - 1];
  if (end_time <= loop_.Now()) return;
  const Duration lapse = loop_.Now() - std::exchange(quorum_end_time_, end_time);
  if (lapse <= kMaxLapse) return;
  // An unfinished copy covers an earlier lapse, which the next one must include.
  StartRescan(rescan_ ? kPositionRetention : lapse);
}

void PeerLeases::StartRescan(Duration lapse) {
  on_rescan_();
  PositionImporter::Plan plan{.get_source_config = std::bind_front(&Membership::GetGroupConfig, &membership_),
                              .skipped_slots = GetSlotBit(*membership_.GetSlot()),
                              .max_age = lapse + kClockSkewMargin,
                              .import_ids = store_.log().import_ids()};
  rescan_ = std::make_unique<PositionImporter>(context_, store_, std::move(plan), [this] {
    if (rescan_->CountCopiedSources() + 1 >= GetQuorumPolicy(membership_.GetGroupConfig()).GetReadQuorum())
      rescan_.reset();
  });
}

bool PeerLeases::ApplyFence(const proto::StreamFence& fence) {
  const StreamId id{fence.stream_id()};
  const PositionLog::EntryHandle entry = store_.log().FindEntry(id);
  const proto::StreamRecord& stored = entry ? entry->record : proto::StreamRecord::default_instance();
  // A viewer epoch is stored only with its ticket, since no request can resume a record whose ticket is below it.
  const bool has_viewer = fence.viewer_epoch() <= stored.viewer_epoch();
  if ((fence.is_revoked() && !stored.is_revoked()) || fence.released_epoch() > stored.released_epoch()) {
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(fence.stream_id());
    record.set_is_revoked(fence.is_revoked());
    record.set_released_epoch(fence.released_epoch());
    SetUpdateTime(loop_.GetWallTime(), record);
    store_.log().MergeRecord(record);
    on_revoked_(id);
  }
  return has_viewer;
}

void PeerLeases::GrantLease(const proto::RenewPeerLease& request, const RpcResponder& responder) {
  if (!is_active_ || request.group_id() != membership_.GetGroupConfig().group_id())
    return responder.Fail(MakeError(ErrorCode::kUnavailable, "the node has not copied the requested group's records"));
  ExpireFences();
  proto::PeerLease lease;
  lease.set_slot(*membership_.GetSlot());
  *lease.mutable_cursor() = cursor_;
  const uint64_t known_count = request.cursor().list_id() == cursor_.list_id() ? request.cursor().fence_count() : 0;
  const size_t new_count = std::min<uint64_t>(cursor_.fence_count() - known_count, fences_.size());
  for (size_t index = fences_.size() - new_count; index < fences_.size(); ++index)
    *lease.add_fences() = fences_[index].second;
  for (const uint64_t id : request.outdated_stream_ids()) {
    if (const PositionLog::EntryHandle entry = store_.log().FindEntry(StreamId{id}))
      *lease.add_records() = entry->record;
  }
  granted_end_times_[request.internal_address()] = loop_.Now() + kLeaseDuration;
  responder.Reply(lease);
}

void PeerLeases::ExpireFences() {
  while (!fences_.empty() && loop_.Now() - fences_.front().first > kListRetention) fences_.pop_front();
}

void PeerLeases::AddFence(const proto::StreamRecord& record) {
  // The first viewer's epoch is 1.
  if (!record.is_revoked() && record.viewer_epoch() <= 1 && record.released_epoch() == 0) return;
  proto::StreamFence fence;
  fence.set_stream_id(record.ticket().stream_id());
  fence.set_is_revoked(record.is_revoked());
  if (record.viewer_epoch() > 1) fence.set_viewer_epoch(record.viewer_epoch());
  fence.set_released_epoch(record.released_epoch());
  AppendFence(std::move(fence));
}

void PeerLeases::AppendFence(proto::StreamFence fence) {
  ExpireFences();
  fences_.emplace_back(loop_.Now(), std::move(fence));
  cursor_.set_fence_count(cursor_.fence_count() + 1);
}

void PeerLeases::AnnounceRevocations(const std::vector<StreamId>& ids, Callback<> done) {
  proto::AnnounceRevocations request;
  request.set_group_id(membership_.GetGroupConfig().group_id());
  for (const StreamId id : ids) {
    AppendFence(MakeRevocationFence(std::to_underlying(id)));
    request.add_stream_ids(std::to_underlying(id));
  }
  announcements_.AddTask(AwaitLeaseHolders(std::move(request), std::move(done)));
}

Task<> PeerLeases::AwaitLeaseHolders(proto::AnnounceRevocations request, Callback<> done) {
  std::erase_if(granted_end_times_, [this](const auto& entry) { return entry.second <= loop_.Now(); });
  std::vector<Task<>> waits;
  if (loop_.Now() < orphaned_end_time_) waits.push_back(SleepFor(loop_, orphaned_end_time_ - loop_.Now()));
  for (const auto& [address, end_time] : granted_end_times_)
    waits.push_back(AwaitLeaseHolder(address, request, end_time));
  for (const Task<>& wait : waits) co_await wait;
  done();
  co_return {};
}

Task<> PeerLeases::AwaitLeaseHolder(std::string address, const proto::AnnounceRevocations& request,
                                    TimePoint lease_end_time) {
  std::unique_ptr<Timer> timer;
  const auto end = CallAsync([&](auto on_end) {
    timer = loop_.CreateTimer(on_end);
    // A refused connection does not prove that the holder has stopped.
    context_.rpc_client.Call<proto::Empty>(address, request, kRenewalTimeout,
                                           [on_end](const Result<proto::Empty>& confirmed) mutable {
                                             if (confirmed) on_end();
                                           });
  });
  timer->StartAt(lease_end_time);
  co_return co_await end;
}

}  // namespace stripecast
