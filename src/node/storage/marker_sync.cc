#include "node/storage/marker_sync.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "io/loop_tasks.h"
#include "protocol/group_config.h"
#include "protocol/page_budget.h"
#include "protocol/slot_target.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kListTimeout = 10s;
constexpr Duration kSyncInterval = 60s;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

proto::MarkerPage ListMarkers(const MarkerLog& log, const proto::ListMarkersRequest& request) {
  proto::MarkerPage page;
  *page.mutable_stamp() = log.stamp();
  if (request.has_known_digest() && request.known_digest() == log.digest()) return page;
  auto entry = log.markers().upper_bound(ReplicaId{request.after_replica_id()});
  for (PageBudget budget; entry != log.markers().end() && !budget.IsFull(); ++entry) {
    *page.add_markers() = entry->second;
    budget.AddItem(entry->second.ByteSizeLong());
  }
  if (entry != log.markers().end()) page.set_next_after_replica_id(std::to_underlying(std::prev(entry)->first));
  return page;
}

MarkerSync::MarkerSync(const StorageContext& context, Callback<const Popularities&> on_merged)
    : context_(context), on_merged_(std::move(on_merged)) {
  tasks_.AddTask(SyncWithOwner());
  for (SlotIndex slot = 0; std::cmp_less(slot, context.membership.GetGroupConfig().slots_size()); ++slot) {
    if (slot == context.membership.GetSlot()) continue;
    uncopied_slots_ |= GetSlotBit(slot);
    tasks_.AddTask(SyncWithPeer(slot));
  }
}

// The peers have the marker of every acknowledged replica. Only the owner knows of one that has just been published,
// and a node that has kept its slot took part in writing that one.
bool MarkerSync::IsComplete() const {
  return has_peer_markers_ && (has_owner_markers_ || (is_owner_unavailable_ && !context_.NeedsRebuild()));
}

void MarkerSync::PublishMarkers(const Popularities& popularities) {
  published_digest_ = context_.marker_log.digest();
  on_merged_(popularities);
}

// A node that has kept its slot serves from a full disk, as it would have without a restart. The next sync retries.
Task<> MarkerSync::StoreMarkers() {
  auto synced = co_await context_.marker_log.SyncMarkers();
  if (!synced && synced.error().code == ErrorCode::kResourceExhausted && !context_.NeedsRebuild()) co_return {};
  co_return synced;
}

Task<> MarkerSync::SyncWithOwner() {
  while (true) {
    auto listing = co_await FetchOwnerMarkers();
    is_owner_unavailable_ = !listing;
    if (listing) {
      PublishMarkers(std::exchange(listing->popularities, {}));
      has_owner_markers_ |= listing->is_complete;
    } else {
      if (published_digest_ != context_.marker_log.digest()) PublishMarkers({});
      spdlog::debug("cannot list the group's replicas: {}", listing.error().message);
    }
    co_await WaitForNextSync(listing && has_owner_markers_);
  }
}

Task<> MarkerSync::SyncWithPeer(SlotIndex slot) {
  while (true) {
    const auto fetched = co_await FetchPeerMarkers(slot);
    if (fetched) uncopied_slots_ &= ~GetSlotBit(slot);
    // The owner's popularities decide where a rebuild starts.
    if (published_digest_ && published_digest_ != context_.marker_log.digest()) PublishMarkers({});
    // An acknowledged marker is on several peers. A node that waited for two dead ones would be a third faulty slot.
    has_peer_markers_ |= GetErasureScheme(context_.membership.GetGroupConfig()).CanTolerate(uncopied_slots_) ||
                         (uncopied_slots_ & ~context_.membership.GetSuspectedSlots()) == 0;
    co_await WaitForNextSync(fetched.has_value());
  }
}

Task<> MarkerSync::WaitForNextSync(bool has_succeeded) {
  if (!has_succeeded) return SleepFor(context_.loop, kRetryDelay);
  return SleepFor(context_.loop, kSyncInterval + Duration(context_.loop.GenerateRandom() % kSyncInterval.count()));
}

Task<MarkerSync::OwnerListing> MarkerSync::FetchOwnerMarkers() {
  const std::string owner_address = context_.membership.GetOwnerAddress();
  if (owner_address.empty()) co_return MakeError(ErrorCode::kUnavailable, "the group's owner is unknown");
  proto::ListGroupReplicasRequest request;
  request.set_group(context_.membership.GetGroupConfig().group());
  // A rebuild needs the present popularity of every replica.
  if (!context_.NeedsRebuild()) *request.mutable_known_state() = known_state_;
  std::optional<proto::CatalogCheckpoint> listed_state;
  OwnerListing listing;
  do {
    const auto page =
        co_await CallRpc<proto::MarkerPage>(context_.node.rpc_client, owner_address, request, kListTimeout);
    if (!page) co_return ForwardError(page);
    if (!listed_state) listed_state = page->listed_state();
    const bool is_same_catalog = page->listed_state().catalog_id() == listed_state->catalog_id();
    listed_state->set_sequence(is_same_catalog ? std::min(listed_state->sequence(), page->listed_state().sequence())
                                               : 0);
    const auto is_known = [this](uint64_t id) {
      return context_.marker_log.HasFinalMarker(ReplicaId{id}) || context_.store.HasReplica(ReplicaId{id});
    };
    if (!std::ranges::all_of(page->withheld_replica_ids(), is_known)) listing.is_complete = false;
    for (int index = 0; index < page->markers_size(); ++index) {
      context_.marker_log.MergeMarker(page->markers(index));
      if (index < page->popularities_size()) {
        listing.popularities[GetReplicaId(page->markers(index))] = page->popularities(index);
      }
    }
    request.set_after_replica_id(page->next_after_replica_id());
  } while (request.after_replica_id() != 0);
  const auto synced = co_await StoreMarkers();
  if (!synced) co_return ForwardError(synced);
  known_state_ = *listed_state;
  co_return listing;
}

Task<> MarkerSync::FetchPeerMarkers(SlotIndex slot) {
  MarkerLog& log = context_.marker_log;
  const std::string address = GetSlotAddress(context_.membership.GetGroupConfig(), slot);
  proto::ListMarkersRequest request;
  *request.mutable_target() = GetSlotTarget(context_.membership.GetGroupConfig(), slot);
  request.set_known_digest(log.digest());
  do {
    const auto page = co_await CallRpc<proto::MarkerPage>(context_.node.rpc_client, address, request, kListTimeout);
    if (!page) co_return ForwardError(page);
    std::ignore = log.MergeStamp(page->stamp());  // Fails if the peer is stale.
    for (const proto::ReplicaMarker& marker : page->markers()) log.MergeMarker(marker);
    request.clear_known_digest();
    request.set_after_replica_id(page->next_after_replica_id());
  } while (request.after_replica_id() != 0);
  co_return co_await StoreMarkers();
}

}  // namespace stripecast
