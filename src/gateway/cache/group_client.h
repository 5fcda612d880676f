#pragma once

#include <deque>
#include <memory>
#include <set>

#include "client/viewer/failover_policy.h"
#include "gateway/cache/node_link.h"

namespace stripecast {

class StreamLease;

// One event loop's connections to the nodes of a group, and what it knows of their addresses and faults. Not
// thread-safe.
class GroupClient final : private NodeLink::Observer {
 public:
  // `token` must outlive the client; see NodeLink.
  GroupClient(Runtime runtime, const std::string& token) : runtime_(runtime), token_(token) {}

  // Takes the addresses of a head-end's grant, or those of a playback's token. Either may be outdated, so an attached
  // node's view takes precedence. Any one running node suffices to find the rest.
  void AddAddresses(const proto::GroupConfig& config);

  [[nodiscard]] EventLoop& loop() const { return runtime_.loop; }
  [[nodiscard]] const proto::GroupConfig& config() const { return config_; }
  // 0 until a node has answered.
  [[nodiscard]] uint32_t active_key_id() const { return active_key_id_; }
  [[nodiscard]] NodeLink& GetLink(SlotIndex slot) { return links_[slot]; }
  // Returns the slots that are down or silent.
  [[nodiscard]] SlotMask GetUnreachableSlots() const;
  // Returns false if more slots are unreachable or suspected than the group has parities.
  [[nodiscard]] bool IsReadable() const;
  // Returns the slots whose units are reconstructed: faulty ones, and those in their hold-down.
  SlotMask UpdateExcludedSlots();

 private:
  friend class StreamLease;

  void OnAttached(SlotIndex slot) override;
  void OnLease(const proto::Lease& lease) override;
  void OnNotice(SlotIndex slot, const proto::WatchNotice& notice) override;
  void SetConfig(const proto::GroupConfig& config);
  [[nodiscard]] SlotMask GetLeasedSlots() const;

  Runtime runtime_;
  const std::string& token_;
  proto::GroupConfig config_;
  std::deque<NodeLink> links_;  // By slot.
  SlotMask suspected_slots_ = 0;
  uint32_t active_key_id_ = 0;
  FailoverPolicy failover_;
  uint64_t last_watch_id_ = 0;
  std::map<uint64_t, StreamLease*> watches_;
  std::set<uint64_t> awaited_watch_ids_;  // Their owners wait for the next lease.
  Lifetime lifetime_;
};

}  // namespace stripecast
