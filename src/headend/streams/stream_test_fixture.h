#pragma once

#include <gtest/gtest.h>

#include <ranges>

#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "headend/streams/stream_test_servers.h"
#include "metadata/group_fence.h"
#include "protocol/proto_json.h"

namespace stripecast {

constexpr SlotIndex kGroupSize = 8;
constexpr SlotMask kAllSlots = 0xFF;
constexpr GroupIndex kMaxGroupCount = 6;

// Two groups with one head-end each. The client talks to head-end 1; at first only group 0 serves the title.
class StreamServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    catalog.title.set_name("film");
    catalog.title.set_current_version(1);
    proto::TitleInfo& version = *catalog.title.add_versions();
    version.set_version(1);
    version.add_renditions()->set_duration_us(6000'000'000);
    version.mutable_renditions(0)->set_unit_count(3000);
    version.mutable_renditions(0)->set_data_bytes(3000'000'000);
    for (GroupIndex group = 0; group < headends.size(); ++group) {
      headends[group].emplace(world, fmt::format("headend-{}", group), keys, catalog, database);
      AddGroup(group);
    }
    SetServingGroup(0);
    SetOwner(0, 0);
    SetOwner(1, 1);
  }

  void AddGroup(GroupIndex group) {
    proto::ReplicaRecord& replica = *catalog.title.add_replicas();
    replica.set_version(1);
    replica.mutable_info()->set_group(group);
    replica.mutable_info()->set_replica_id(group + 1);
    configs[group].set_group(group);
    configs[group].set_group_id(group + 1);
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      proto::SlotAssignment& assignment = *configs[group].add_slots();
      assignment.set_node_name(fmt::format("node-{}-{}", group, slot));
      assignment.set_internal_address(assignment.node_name() + ":1");
      world.GetHost(assignment.node_name()).wall_clock_error = skipped_duration;
    }
    for (SlotIndex slot = 0; slot < group_size; ++slot) nodes[group][slot].emplace(world, keys, configs[group], slot);
  }

  void SetServingGroup(int group) {
    for (proto::ReplicaRecord& replica : *catalog.title.mutable_replicas()) {
      replica.set_state(std::cmp_equal(replica.info().group(), group) ? proto::REPLICA_STATE_SERVING
                                                                      : proto::REPLICA_STATE_RETIRING);
    }
  }

  void SetOwner(GroupIndex group, size_t headend, bool informs_other = true) {
    proto::GroupOwner& owner = *configs[group].mutable_owner();
    owner.set_name(fmt::format("headend-{}", headend));
    owner.set_rpc_address(owner.name() + ":1");
    owner.set_term(owner.term() + 1);
    if (can_write_etcd) StoreFences(group);
    headends[headend]->InstallConfig(configs[group]);
    if (informs_other) headends[1 - headend]->InstallConfig(configs[group]);
    world.RunFor(1s);
  }

  void StoreFences(GroupIndex group) {
    Transaction transaction;
    AddFenceMutations(configs[group], transaction);
    database.Commit(transaction).value();
  }

  void SetDraining(GroupIndex group) {
    configs[group].set_is_draining(true);
    for (auto& headend : headends) headend->groups[group].config.set_is_draining(true);
    world.RunFor(2s);
  }

  Result<> PrepareRemoval() {
    SetDraining(0);
    for (int attempt = 0; attempt < 15 && !headends[0]->check_removal(0); ++attempt) world.RunFor(200ms);
    return headends[0]->check_removal(0);
  }

  // Without PrepareRemoval, the group is abandoned.
  void RemoveGroup(GroupIndex group) {
    proto::GroupConfig config;
    config.set_group(group);
    for (auto& headend : headends) headend->InstallConfig(config);
    for (auto& node : nodes[group]) node.reset();
  }

  // Cuts the power of nodes of group 0 and starts them again, on the disk that `get_disk` returns if it is set.
  void RestartNodes(SlotMask slots, const std::function<SimulatedFileSystem(SlotIndex)>& get_disk = nullptr) {
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      if (!HasSlot(slots, slot)) continue;
      nodes[0][slot]->process.CutPower();
      if (get_disk) nodes[0][slot]->process.host().file_system = get_disk(slot);
      nodes[0][slot].emplace(world, keys, configs[0], slot);
    }
  }

  // Advances every wall clock by `duration`, and runs until each node has archived its idle records and advanced its
  // catch-up marks. An hour of the nodes' lease renewals would take minutes to simulate under a sanitizer.
  void AgeRecords(Duration duration) {
    world.RunFor(1min);  // The owners end unused reservations, which updates their records.
    client_process.loop().ShiftWallClock(duration);
    for (auto& headend : headends) headend->process.loop().ShiftWallClock(duration);
    for (auto& node : nodes | std::views::join) {
      if (node) node->process.loop().ShiftWallClock(duration);
    }
    skipped_duration += duration;
    for (auto& [name, host] : world.hosts()) host.wall_clock_error += duration;
    world.RunFor(11min);
  }

  Result<Admission> AdmitStream(const std::string& idempotency_key = "") {
    const AdmissionRequest request{
        .title = "film", .start_time = next_start_time += 20s, .idempotency_key = idempotency_key};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  Result<Admission> ResumeStream(const Admission& admission) {
    return world.Await<Admission>([&](auto done) { api.ResumeStream(admission.stream_id, done); });
  }
  Result<proto::StreamInfo> LookUpStream(const Admission& admission) {
    return world.Await<proto::StreamInfo>([&](auto done) { api.LookUpStream(admission.stream_id, done); });
  }
  Result<StreamGrant> RenewTicket(const StreamGrant& grant) {
    return world.Await<StreamGrant>([&](auto done) { api.CreateGrantRenewer()(grant.ticket, done); });
  }
  // Returns the request of a client that has looked up the stream before its first resume.
  static ApiRequest MakeResumeRequest(const Admission& admission) {
    return {"POST",
            fmt::format("/v1/streams/{}/resume", FormatId(admission.stream_id)),
            {{"client_id", "0000000000000001"}, {"sequence", 1}, {"viewer_epoch", 1}}};
  }
  Result<Json> SendRequest(const ApiRequest& request) {
    return world.Await<Json>([&](auto done) { client->Call(request, done); });
  }
  size_t FillGroup() {
    size_t stream_count = 0;
    for (auto admission = AdmitStream(); admission; admission = AdmitStream(), ++stream_count) AttachViewer(*admission);
    return stream_count;
  }

  static proto::Ticket ReadTicket(const StreamGrant& grant) { return *ReadUnverifiedTicket(grant.ticket); }
  Result<AttachmentId> AttachViewer(const StreamGrant& grant) {
    return nodes[ReadTicket(grant).group()][7]->positions->AttachViewer(ReadTicket(grant));
  }
  void AttachAndReport(const StreamGrant& grant, const PositionReport& report) {
    nodes[0][7]->positions->RecordPosition(AttachViewer(grant).value(), ReadTicket(grant), report, nullptr);
  }
  // Uses a temporary connection to each of `slots`.
  void ReportPosition(const StreamGrant& grant, PositionReport report, SlotMask slots = kAllSlots) {
    report.sequence = ++last_sequence;
    const proto::Ticket ticket = ReadTicket(grant);
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      if (!HasSlot(slots, slot)) continue;
      PositionService& positions = *nodes[ticket.group()][slot]->positions;
      const AttachmentId id = positions.AttachViewer(ticket).value();
      positions.RecordPosition(id, ticket, report, nullptr);
      positions.DetachViewer(id);
    }
    world.RunFor(500ms);
  }
  uint32_t CountReservations(size_t headend = 0, GroupIndex group = 0) {
    return headends[headend]->get_status(group).admitted_viewers();
  }

  SlotIndex group_size = kGroupSize;
  SimulatedWorld world;
  KeyRing keys = KeyRing::Generate();
  TestCatalog catalog;
  MemoryDatabase database;
  bool can_write_etcd = false;  // Otherwise `database` has no owner's fence, so it refuses hints.
  std::array<proto::GroupConfig, kMaxGroupCount> configs;
  std::array<std::array<std::optional<TestNode>, kGroupSize>, kMaxGroupCount> nodes;
  std::array<std::optional<TestHeadend>, 2> headends;
  SimulatedProcess client_process{world, "client"};
  std::unique_ptr<HeadendClient> client =
      HeadendClient::Create(client_process.runtime(), {"headend-1:2"}, IssueToken(keys, Role::kBackend));
  StreamApi api{*client};
  Duration skipped_duration{};  // By AgeRecords.
  Duration next_start_time{};
  uint64_t last_sequence = 0;
};

class GroupOfThreeTest : public StreamServiceTest {
 protected:
  GroupOfThreeTest() { group_size = 3; }
};

class GroupOfFourTest : public StreamServiceTest {
 protected:
  GroupOfFourTest() { group_size = 4; }
};

}  // namespace stripecast
