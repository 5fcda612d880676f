#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "node/membership/failure_detector.h"
#include "node/node_context.h"
#include "protocol/group.pb.h"
#include "protocol/node_status.pb.h"
#include "protocol/position.pb.h"

namespace stripecast {

// A node's identity and its view of its group: assignments from the head-ends and health from peer heartbeats.
// The assignment is kept on disk and spreads between peers, so the view stays current without any head-end.
class Membership {
 public:
  // Loads or creates the disk's identity; fails for a disk of another cluster. `viewer_address` and `http_address` are
  // the bound addresses. `on_fatal_error` runs later if the process must stop, because another one holds its slot or
  // its disk is not mounted.
  static void Open(NodeContext context, std::string viewer_address, std::string http_address,
                   Callback<Error> on_fatal_error, Completion<std::unique_ptr<Membership>> done);
  virtual ~Membership() = default;

  // Starts heartbeats and reports, once the other components are ready.
  virtual void Start(std::function<proto::NodeStatus()> get_status) = 0;

  [[nodiscard]] virtual NodeId GetNodeId() const = 0;
  // Returns false if the disk has failed, or if another process holds this node's slot.
  [[nodiscard]] virtual bool IsHealthy() const = 0;
  // Returns nullopt for a spare, for a node that has learned that it was replaced, and for one that is fenced in favor
  // of another process with the same node id.
  [[nodiscard]] virtual std::optional<SlotIndex> GetSlot() const = 0;
  // Meaningful while GetSlot() has a value.
  [[nodiscard]] virtual const proto::GroupConfig& GetGroupConfig() const = 0;
  // Returns the slots that a majority of the group cannot hear, or that lag far behind their peers.
  [[nodiscard]] virtual SlotMask GetSuspectedSlots() const = 0;
  // Returns the slots of the peers whose heartbeats arrive.
  [[nodiscard]] virtual SlotMask GetConnectedSlots() const = 0;
  // Returns when a peer last reported that the group could not reach this node, which the node may never see by itself.
  [[nodiscard]] virtual TimePoint GetLastSuspicionTime() const = 0;
  // The RPC address of the head-end that owns the group; empty while unknown.
  [[nodiscard]] virtual std::string GetOwnerAddress() const = 0;

  // The RPC addresses of the former holders of this node's slot that are running, the earliest holder first.
  [[nodiscard]] virtual std::vector<std::string> ListFormerHolderAddresses() const = 0;

  // `observer` runs after the slot, the group configuration or the suspected slots have changed, and when a former
  // holder of the slot returns.
  virtual void AddObserver(Callback<> observer) = 0;

  // Heartbeats carry both values.
  virtual void SetLoad(const proto::NodeLoad& load) = 0;
  // Of the peers that are heard and not suspected.
  [[nodiscard]] virtual std::vector<proto::NodeLoad> ListPeerLoads() const = 0;
  // While set, this node and every peer that hears it count its slot as suspected, unless too many others are.
  virtual void SetLagging(bool is_lagging) = 0;

  // Every later heartbeat carries `version`.
  virtual void SetLogVersion(const proto::PeerLogVersion& version) = 0;
  // `handler` gets the log version of each heartbeat from the holder of a slot.
  virtual void SetLogVersionHandler(Callback<const proto::PeerLogVersion&> handler) = 0;
};

}  // namespace stripecast
