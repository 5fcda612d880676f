#pragma once

#include "headend/accounts/account_test_fixture.h"

namespace stripecast {

// Three groups, so each holds every shard. Group 0 serves the title.
class ShardTest : public AccountTest {
 protected:
  void SetUp() override {
    AccountTest::SetUp();
    catalog.title.mutable_versions(0)->mutable_renditions(0)->set_data_bytes(30'000'000);
    FormGroup(2);
  }

  void FormGroup(GroupIndex group, bool informs_other = true) {
    AddGroup(group);
    catalog.title.mutable_replicas(static_cast<int>(group))->set_state(proto::REPLICA_STATE_RETIRING);
    SetOwner(group, 0, informs_other);
    world.RunFor(2s);
  }
  // Pauses or continues the nodes of `group`, and shows that in the head-ends' views.
  void SetGroupDown(GroupIndex group, bool is_down) {
    SetGroupPaused(group, is_down);
    for (auto& headend : headends) headend->groups.at(group).unreachable_slots = is_down ? kAllSlots : 0;
  }
  // A running node needs over four hours for that. One with an empty disk stores them there when it copies them.
  void MoveOldRecordsToBucketFiles(GroupIndex group) {
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      std::optional<TestNode>& node = nodes[group][slot];
      node->process.CutPower();
      SimulatedFileSystem& disk = node->process.host().file_system = SimulatedFileSystem();
      node.emplace(world, keys, configs[group], slot);
      ASSERT_TRUE(world.RunUntil([&] { return node->positions->HasCopiedRecords(); }));
      world.RunFor(2s);
      const auto is_bucket_file = [](const FileInfo& file) { return file.name.starts_with("bucket"); };
      ASSERT_TRUE(std::ranges::any_of(disk.ListDirectory("positions").value(), is_bucket_file));
    }
  }
  Result<Admission> AdmitForAccount(const std::string& account, const std::string& idempotency_key = "") {
    const AdmissionRequest request{.title = "film", .account = account, .idempotency_key = idempotency_key};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  // Returns a stream whose copy is final.
  Admission WatchAndStop(const std::string& account, Duration position) {
    const Admission admission = AdmitForAccount(account).value();
    ReportPosition(admission, {.media_time = position, .is_closed = true});
    world.RunFor(1500ms);
    return admission;
  }
  Json ListPositions(const std::string& account = "customer") {
    return SendRequest({.target = fmt::format("/v1/accounts/{}/positions", account)}).value().at("streams");
  }
  Result<Admission> ResumeAtStalePosition(const Admission& admission) {
    return world.Await<Admission>(
        [&](auto done) { api.ResumeStreamAs(admission.stream_id, {.allows_stale_position = true}, done); });
  }
  size_t CountWitnessKeys() { return database.ReadRange(MakePrefixRange("shards/"))->entries.size(); }
  void ExpectPosition(const std::string& account, Duration position, bool is_stale = false) {
    const Json streams = ListPositions(account);
    ASSERT_EQ(streams.size(), 1) << account;
    EXPECT_EQ(streams[0].at("position_s"), ToSeconds(position)) << account;
    EXPECT_EQ(streams[0].at("is_stale"), is_stale) << account;
  }
};

}  // namespace stripecast
