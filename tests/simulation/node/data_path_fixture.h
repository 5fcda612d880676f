#pragma once

#include <gtest/gtest.h>

#include "node/reconstruction/data_path.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

// Slot 0 of a group whose other seven slots are idle and healthy, until a test changes the fields.
struct FakeMembership final : Membership {
  FakeMembership() {
    for (SlotIndex slot = 1; slot < 8; ++slot) {
      proto::NodeLoad& peer = peer_loads.emplace_back();
      peer.set_capacity_share(1);
      peer.set_reachable_slot_mask(GetSlotBit(slot));
    }
  }

  void Start(std::function<proto::NodeStatus()> /*get_status*/) override {}
  [[nodiscard]] NodeId GetNodeId() const override { return NodeId{1}; }
  [[nodiscard]] bool IsHealthy() const override { return true; }
  [[nodiscard]] std::optional<SlotIndex> GetSlot() const override { return own_slot; }
  [[nodiscard]] const proto::GroupConfig& GetGroupConfig() const override { return config; }
  [[nodiscard]] SlotMask GetSuspectedSlots() const override { return suspected_slots; }
  [[nodiscard]] SlotMask GetConnectedSlots() const override { return 0xFE; }  // Slots 1 to 7.
  [[nodiscard]] TimePoint GetLastSuspicionTime() const override { return TimePoint::min(); }
  [[nodiscard]] std::string GetOwnerAddress() const override { return {}; }
  [[nodiscard]] std::vector<std::string> ListFormerHolderAddresses() const override { return {}; }
  void AddObserver(Callback<> /*observer*/) override {}
  void SetLoad(const proto::NodeLoad& new_load) override { load = new_load; }
  [[nodiscard]] std::vector<proto::NodeLoad> ListPeerLoads() const override { return peer_loads; }
  void SetLagging(bool is_now_lagging) override { is_lagging = is_now_lagging; }
  void SetLogVersion(const proto::PeerLogVersion& /*version*/) override {}
  void SetLogVersionHandler(Callback<const proto::PeerLogVersion&> /*handler*/) override {}

  std::optional<SlotIndex> own_slot = 0;
  proto::GroupConfig config;
  SlotMask suspected_slots = 0;
  std::vector<proto::NodeLoad> peer_loads;
  proto::NodeLoad load;
  bool is_lagging = false;
};

// One node's DataPath, with an empty store, a link of 100 Mbit/s and a disk of 10 MiB/s.
class DataPathFixture : public testing::Test {
 protected:
  static constexpr size_t kReadLength = size_t{1} << 16;
  static constexpr Duration kReadDuration = 6250us;

  DataPathFixture() {
    node_.host().link_mbit = options_.link_mbit;
    node_.host().disk_mib_s = options_.disk_mib_s;
  }

  // Queues reads that keep a healthy disk busy for `duration`. `on_read` runs after each.
  void QueueReads(Duration duration, const Priority& priority, const std::function<void()>& on_read = [] {}) {
    for (Duration time{}; time < duration; time += kReadDuration) {
      data_path_.disk_scheduler().Read({"file", 0, kReadLength, priority},
                                       [on_read](const Result<DiskRead>& /*read*/) { on_read(); });
    }
  }

  SimulatedWorld world_;
  SimulatedProcess node_{world_, "node"};
  NodeOptions options_{.link_mbit = 100, .disk_mib_s = 10, .disk_iops = 1e9};
  KeyRing keys_{"test", 1, {{1, {std::string(32, 'k'), std::string(32, 'g')}}}};
  std::unique_ptr<RpcServer> rpc_server_ = RpcServer::Listen(node_.runtime(), "node:1", keys_).value();
  std::unique_ptr<RpcClient> rpc_client_ = RpcClient::Create(node_.runtime(), [] { return std::string(); });
  NodeContext context_{node_.runtime(), node_.disk(), options_, keys_, *rpc_server_, *rpc_client_};
  FakeMembership membership_;
  ReplicaDirectory directory_{node_.disk()};
  MarkerLog marker_log_{node_.loop(), node_.disk()};
  ReplicaStore store_{context_, membership_, directory_, marker_log_};
  DataPath data_path_{context_, membership_, store_};
};

}  // namespace stripecast
