#include "gateway/cache/group_client.h"

#include "gateway/cache/stream_lease.h"
#include "protocol/group_config.h"

namespace stripecast {

void GroupClient::AddAddresses(const proto::GroupConfig& config) {
  if (config.version() > config_.version() || std::ranges::none_of(links_, &NodeLink::is_attached)) SetConfig(config);
}

void GroupClient::SetConfig(const proto::GroupConfig& config) {
  if (!GetErasureScheme(config).IsValid()) return;
  if (GetErasureScheme(config) != GetErasureScheme(config_))
    failover_ = FailoverPolicy(GetErasureScheme(config).parity_count());
  config_ = config;
  for (SlotIndex slot = 0; std::cmp_less(slot, config.slots_size()); ++slot) {
    if (slot == links_.size()) links_.emplace_back(runtime_, token_, slot, static_cast<NodeLink::Observer&>(*this));
    links_[slot].SetAddress(config.slots(static_cast<int>(slot)).viewer_address());
  }
}

SlotMask GroupClient::GetUnreachableSlots() const {
  SlotMask slots = 0;
  for (SlotIndex slot = 0; std::cmp_less(slot, config_.slots_size()); ++slot) {
    if (links_[slot].is_down() || links_[slot].IsSilent()) slots |= GetSlotBit(slot);
  }
  return slots;
}

bool GroupClient::IsReadable() const {
  return GetErasureScheme(config_).CanTolerate(GetUnreachableSlots() | suspected_slots_);
}

SlotMask GroupClient::UpdateExcludedSlots() {
  const ErasureScheme scheme = GetErasureScheme(config_);
  const SlotMask unreachable_slots = GetUnreachableSlots();
  // With more faults, the gateway's own link or a pause of its process is the likely cause.
  if (!scheme.CanTolerate(unreachable_slots)) return 0;
  const SlotMask faulty_slots = unreachable_slots | suspected_slots_;
  failover_.Update(scheme.CanTolerate(faulty_slots) ? faulty_slots : unreachable_slots, loop().Now());
  return failover_.excluded_slots();
}

SlotMask GroupClient::GetLeasedSlots() const {
  const TimePoint now = loop().Now();
  const WallTime wall_time = loop().GetWallTime();
  SlotMask slots = 0;
  for (SlotIndex slot = 0; slot < links_.size(); ++slot) {
    if (links_[slot].HasLease(now, wall_time)) slots |= GetSlotBit(slot);
  }
  return slots;
}

void GroupClient::OnAttached(SlotIndex slot) {
  for (const auto& [id, lease] : watches_) lease->StartWatch(slot);
}

void GroupClient::OnLease(const proto::Lease& lease) {
  const proto::GroupView& view = lease.view();
  active_key_id_ = view.active_key_id();
  suspected_slots_ = view.suspected_slots();
  if (view.has_config() && view.config().group() == config_.group()) {
    // Posted, because the sender's own link may get a new address.
    loop().Post(lifetime_.Bind([this, config = view.config()] {
      if (config.version() >= config_.version()) SetConfig(config);
    }));
  }
  for (const uint64_t id : std::exchange(awaited_watch_ids_, {})) watches_.at(id)->on_change_();
}

void GroupClient::OnNotice(SlotIndex slot, const proto::WatchNotice& notice) {
  if (const auto watch = watches_.find(notice.watch_id()); watch != watches_.end())
    watch->second->HandleNotice(slot, notice);
}

}  // namespace stripecast
