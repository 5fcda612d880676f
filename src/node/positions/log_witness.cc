#include "node/positions/log_witness.h"

#include "base/hash.h"

namespace stripecast {

uint64_t LogWitness::GetHolderKey(SlotIndex slot) const {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  return MixHash(MixHash(config.group_id(), slot), config.slots(static_cast<int>(slot)).epoch());
}

void LogWitness::AnnounceVersion(uint64_t version) {
  proto::PeerLogVersion announcement;
  announcement.set_holder_key(GetHolderKey(*membership_.GetSlot()));
  announcement.set_version(version);
  membership_.SetLogVersion(announcement);
}

// The latest announcement wins even with a lower version, which a reverted node with a wrong clock can have.
void LogWitness::HandleAnnouncement(const proto::PeerLogVersion& announcement) {
  PositionLog::VersionMap versions;
  for (SlotIndex slot = 0; std::cmp_less(slot, membership_.GetGroupConfig().slots_size()); ++slot) {
    const uint64_t key = GetHolderKey(slot);
    if (const auto stored = log_.peer_versions().find(key); stored != log_.peer_versions().end())
      versions.insert(*stored);
    if (key == announcement.holder_key()) versions[key] = announcement.version();
  }
  if (versions != log_.peer_versions()) log_.SetPeerVersions(std::move(versions));
}

bool LogWitness::ProvesRollback(const proto::StreamPage& page) const {
  const uint64_t holder_key = GetHolderKey(*membership_.GetSlot());
  return std::ranges::any_of(page.peer_log_versions(), [&](const proto::PeerLogVersion& witnessed) {
    return witnessed.holder_key() == holder_key && witnessed.version() > log_.version();
  });
}

}  // namespace stripecast
