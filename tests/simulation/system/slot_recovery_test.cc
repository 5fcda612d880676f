#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "tests/simulation/system/disk_cluster.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/simulated_store.h"

namespace stripecast {
namespace {

class SlotRecoveryTest : public testing::Test {
 protected:
  void StartCluster(ClusterPlan plan) {
    spdlog::set_level(spdlog::level::off);
    plan.headend.group_size = 4;
    plan.headend.spare_delay = 5s;
    // The tests need a piece of each title on every slot, which a short random title lacks.
    do {
      cluster.reset();
      world = SimulatedWorld(world.random().Generate());
      cluster = std::make_unique<DiskCluster>(world, plan);
      cluster->SaveTitle();
    } while (std::ranges::any_of(cluster->library.saved_titles(),
                                 [](const SyntheticTitle* title) { return title->units.size() < 3; }));
    world.RunFor(2s);
  }

  void SaveLongTitle() {
    SyntheticTitle title = SyntheticTitle::Generate("long", world.random());
    title.units.assign(300, {Buffer::AllocateZeroed(200'000), 2s, /*starts_on_keyframe=*/true});
    SimulatedProcess process(world, "ingest");
    const auto headends = cluster->servers.CreateClient(process);
    const auto titles = TitleClient::Create(process.runtime(), *headends, cluster->servers.token());
    ASSERT_TRUE(world.Await<IngestResult>(
        [&](auto done) { titles->IngestTitle({title.name, {[&] { return title.CreateSource(); }}}, done); }));
  }

  // Corrupts the first piece of each replica that is not in `intact_files`.
  void CorruptFirstStripes(SlotIndex slot, const DiskCluster::Files& intact_files = {}) {
    for (const auto& [path, content] : cluster->ReadFiles(slot, ".layer0")) {
      if (!content.empty() && !intact_files.contains(path))
        cluster->GetHolder(slot).host().file_system.CorruptByte(path, 0);
    }
  }

  void RestartHolder(SlotIndex slot) {
    cluster->GetHolder(slot).Kill();
    cluster->GetHolder(slot).Start();
    world.RunFor(1s);
  }

  size_t CountDamagedTitles() { return cluster->CallApi("GET", "/v1/titles?damaged=true").value().at("titles").size(); }

  Result<Json> StartMaintenance(SlotIndex slot) {
    const std::string target = fmt::format("/v1/nodes/{}/maintenance", cluster->GetHolder(slot).host().name);
    return cluster->CallApi("PUT", target, {{"duration_s", 60}});
  }

  SimulatedWorld world;
  std::unique_ptr<DiskCluster> cluster;
};

TEST_F(SlotRecoveryTest, AReturningHolderSuppliesLostPiecesAndTheSpareKeepsNewerTitles) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files old_files = cluster->ReadFiles(1, ".layer0");
  SimulatedServer& old_holder = cluster->GetHolder(0);
  CorruptFirstStripes(1);
  old_holder.Kill();
  world.RunFor(20s);
  ASSERT_EQ(cluster->GetRedundancy(), "damaged");
  ASSERT_EQ(CountDamagedTitles(), 2);
  cluster->SaveTitle();
  CorruptFirstStripes(1, old_files);

  old_holder.Start();
  world.RunFor(40s);
  EXPECT_NE(&cluster->GetHolder(0), &old_holder);
  EXPECT_EQ(CountDamagedTitles(), 0);
  EXPECT_THAT(cluster->servers.GetGroupConfig(0).slots(0).former_holders(), testing::IsEmpty());
  cluster->library.CheckDurability();
}

TEST_F(SlotRecoveryTest, AReadOnlyFormerHolderSuppliesWhatParityCannot) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  CorruptFirstStripes(1);
  cluster->GetHolder(0).host().file_system.SetReadOnly(true);
  world.RunFor(40s);
  EXPECT_FALSE(cluster->GetHolder(0).host().name.ends_with("-0"));
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
  EXPECT_EQ(CountDamagedTitles(), 0);
}

TEST_F(SlotRecoveryTest, AReinstatedHolderRepairsItsCorruptPiecesFromTheSpare) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  SimulatedServer& old_holder = cluster->GetHolder(0);
  CorruptFirstStripes(0);
  ASSERT_TRUE(cluster->ReplaceHolder(0));
  SimulatedServer& spare = cluster->GetHolder(0);
  ASSERT_TRUE(world.RunUntil([&] { return cluster->ReadFiles(0, ".layer0") == expected_files; }, 10s));
  // The spare has all data, but its rebuild is never recorded.
  Callback<> heal = PartitionHost(spare.host(), ListHosts(world, ""), Direction::kBoth);
  world.RunFor(10s);
  ASSERT_EQ(&cluster->GetHolder(0), &old_holder);
  CorruptFirstStripes(1);
  heal();
  world.RunFor(40s);
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
  cluster->library.CheckDurability();
}

TEST_F(SlotRecoveryTest, KnownDamageRefusesMaintenanceAndReplacementUntilItIsRepaired) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  cluster->OverwriteLayers(0);
  for (const auto& [path, content] : expected_files) cluster->StartScrub(0, path);
  cluster->GetHolder(2).host().has_transient_read_errors = true;
  world.RunFor(2s);
  RestartHolder(0);
  EXPECT_EQ(cluster->GetRedundancy(), "rebuilding");
  EXPECT_FALSE(StartMaintenance(1));
  EXPECT_FALSE(cluster->ReplaceHolder(1));

  cluster->GetHolder(2).host().has_transient_read_errors = false;
  ASSERT_TRUE(cluster->WaitForFullRedundancy(30s));
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
  EXPECT_TRUE(StartMaintenance(1));
}

TEST_F(SlotRecoveryTest, ARepairThatCannotWriteDamagesNoTitle) {
  StartCluster({});
  CorruptFirstStripes(0);
  cluster->GetHolder(0).host().file_system.SetReadOnly(true);
  cluster->library.CheckDurability();
  for (const auto& [path, content] : cluster->ReadFiles(0, ".layer0")) cluster->StartScrub(0, path);
  world.RunFor(40s);
  EXPECT_EQ(CountDamagedTitles(), 0);
}

TEST_F(SlotRecoveryTest, TitlesThatBecomeRecoverableAgainAreRebuiltBeforeTheGroupIsFull) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files expected_files = cluster->ReadFiles(1, ".layer0");
  SimulatedServer& old_holder = cluster->GetHolder(0);
  old_holder.Kill();
  cluster->GetHolder(1).Kill();
  for (const auto& [path, content] : cluster->ReadFiles(1, "")) cluster->ReplaceFile(1, path, std::nullopt);
  cluster->GetHolder(1).Start();
  ASSERT_TRUE(cluster->CallApi("POST", "/v1/nodes/node-0/replace", {{"force", true}}));
  world.RunFor(30s);
  ASSERT_EQ(CountDamagedTitles(), 2);

  cluster->GetHolder(1).host().disk_mib_s = 0.02;
  old_holder.Start();
  ASSERT_TRUE(world.RunUntil([&] { return !cluster->ReadFiles(1, "").empty(); }, 30s));
  world.RunFor(600ms);
  ASSERT_TRUE(cluster->WaitForFullRedundancy(2min));
  EXPECT_TRUE(cluster->ReadFiles(1, ".layer0") == expected_files);
}

TEST_F(SlotRecoveryTest, ASpareWhoseDiskFillsOrThatCannotReachAPeerIsReplaced) {
  for (const bool fills_disk : {true, false}) {
    StartCluster({.spare_count = 2});
    SimulatedServer& old_holder = cluster->GetHolder(0);
    SimulatedHost& peer = cluster->GetHolder(1).host();
    peer.has_transient_read_errors = true;  // The rebuild must not end before the fault.
    old_holder.Kill();
    ASSERT_TRUE(cluster->ReplaceHolder(0));
    SimulatedServer& spare = cluster->GetHolder(0);
    world.RunFor(1s);
    if (fills_disk) {
      spare.host().file_system.SetCapacity(0);
    } else {
      spare.host().blocked_destinations.insert(peer.name);
    }
    peer.has_transient_read_errors = false;
    EXPECT_TRUE(cluster->WaitForFullRedundancy(60s)) << "fills_disk=" << fills_disk;
    EXPECT_NE(&cluster->GetHolder(0), &spare) << "fills_disk=" << fills_disk;
  }
}

TEST_F(SlotRecoveryTest, ANodeThatCannotWriteItsRepairsIsReplaced) {
  StartCluster({.spare_count = 1});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  for (const auto& [path, content] : expected_files) cluster->ReplaceFile(0, path, "");
  cluster->GetHolder(0).host().file_system.SetCapacity(0);
  world.RunFor(7s);
  ASSERT_EQ(cluster->GetRedundancy(), "rebuilding");
  ASSERT_TRUE(cluster->WaitForFullRedundancy(60s));
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
}

TEST_F(SlotRecoveryTest, LostPiecesThatReturnAreRepairedBeforeTheGroupIsFull) {
  StartCluster({.spare_count = 1});
  const std::array expected_files{cluster->ReadFiles(0, ".layer0"), cluster->ReadFiles(1, ".layer0")};
  SimulatedServer& old_holder = cluster->GetHolder(0);
  cluster->OverwriteLayers(1);
  old_holder.Kill();
  world.RunFor(60s);
  ASSERT_EQ(cluster->GetRedundancy(), "damaged");
  old_holder.host().disk_mib_s = 0.02;
  old_holder.Start();
  world.RunFor(2s);
  cluster->library.CheckDurability();  // The titles are readable before their repair.
  ASSERT_TRUE(cluster->WaitForFullRedundancy(3min));
  for (const SlotIndex slot : {0, 1}) EXPECT_TRUE(cluster->ReadFiles(slot, ".layer0") == expected_files.at(slot));
}

TEST_F(SlotRecoveryTest, AFormerHolderThatLacksTheLostPiecesTooBecomesASpare) {
  StartCluster({.spare_count = 1});
  SimulatedServer& old_holder = cluster->GetHolder(0);
  for (const SlotIndex slot : {0, 1}) CorruptFirstStripes(slot);
  old_holder.Kill();
  world.RunFor(30s);
  old_holder.host().has_transient_read_errors = true;
  old_holder.Start();
  world.RunFor(30s);
  EXPECT_THAT(cluster->servers.GetGroupConfig(0).slots(0).former_holders(), testing::SizeIs(1));
  old_holder.host().has_transient_read_errors = false;
  world.RunFor(20s);
  EXPECT_NE(&cluster->GetHolder(0), &old_holder);
  EXPECT_EQ(cluster->CallApi("GET", "/v1/status").value().at("spare_count"), 1);
}

TEST_F(SlotRecoveryTest, MuchDamageInSomeReplicasMakesTheNodeVerifyItsDiskAcrossARestart) {
  StartCluster({});
  while (cluster->library.saved_titles().size() < 8) cluster->SaveTitle();
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  SimulatedHost& host = cluster->GetHolder(0).host();
  cluster->OverwriteLayers(0);
  host.disk_mib_s = 0.03;
  for (const auto& [path, content] : expected_files | std::views::take(4)) cluster->StartScrub(0, path);
  ASSERT_TRUE(world.RunUntil([&] { return host.file_system.ReadFile("disk.unverified").has_value(); }, 1min));
  RestartHolder(0);
  ASSERT_TRUE(cluster->WaitForFullRedundancy(3min));
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
  world.RunFor(1s);
  EXPECT_FALSE(host.file_system.ReadFile("disk.unverified"));
}

TEST_F(SlotRecoveryTest, ARebuildLeavesASlowFormerHolderOnceItsPeersAnswer) {
  StartCluster({.spare_count = 1, .node = {.link_mbit = 20}});
  SaveLongTitle();

  SimulatedServer& former_holder = cluster->GetHolder(0);
  cluster->GetHolder(0).host().link_mbit = 1;  // Its share of the title would take 160 s.
  ASSERT_TRUE(cluster->ReplaceHolder(0));
  ASSERT_NE(&cluster->GetHolder(0), &former_holder);
  cluster->GetHolder(0).host().blocked_destinations.insert(cluster->GetHolder(1).host().name);
  world.RunFor(8s);
  cluster->GetHolder(0).host().blocked_destinations.clear();
  EXPECT_TRUE(cluster->WaitForFullRedundancy(1min));
}

TEST_F(SlotRecoveryTest, BatchesThatWaitForASlowFormerHolderReturnToTheChain) {
  // The window of this link holds a quarter of the slot's share, which the former holder would send in 40 s.
  StartCluster({.spare_count = 1, .node = {.link_mbit = 100}});
  SaveLongTitle();

  cluster->GetHolder(0).host().link_mbit = 1;
  ASSERT_TRUE(cluster->ReplaceHolder(0));
  cluster->GetHolder(0).host().blocked_destinations.insert(cluster->GetHolder(1).host().name);
  world.RunFor(5s);
  ASSERT_NE(cluster->GetRedundancy(), "full");
  cluster->GetHolder(0).host().blocked_destinations.clear();
  EXPECT_TRUE(cluster->WaitForFullRedundancy(10s));
}

TEST_F(SlotRecoveryTest, ARebuildFromAFormerHolderDoesNotWaitForAFailingChainInEachBatch) {
  StartCluster({.spare_count = 1, .node = {.link_mbit = 20}});
  SaveLongTitle();

  ASSERT_TRUE(cluster->ReplaceHolder(0));
  // One link that is down makes no slot suspected.
  cluster->GetHolder(0).host().blocked_destinations.insert(cluster->GetHolder(1).host().name);
  // The slot's share takes the link 9 s.
  EXPECT_TRUE(cluster->WaitForFullRedundancy(18s));
}

TEST_F(SlotRecoveryTest, ATitleWithoutAnIntactManifestIsDamagedUntilOneReturns) {
  StartCluster({});
  const auto [path, content] = *cluster->ReadFiles(0, ".manifest").begin();
  const std::string suffix = path.substr(path.rfind('-'));
  for (SlotIndex slot = 0; slot < 4; ++slot) {
    cluster->ReplaceFile(slot, cluster->ReadFiles(slot, suffix).begin()->first, "corrupt");
  }
  for (SlotIndex slot = 0; slot < 4; ++slot) RestartHolder(slot);
  world.RunFor(20s);
  EXPECT_EQ(CountDamagedTitles(), 1);
  EXPECT_EQ(cluster->GetRedundancy(), "damaged");

  cluster->ReplaceFile(0, path, content);
  world.RunFor(20s);
  EXPECT_EQ(CountDamagedTitles(), 0);
  EXPECT_EQ(cluster->GetRedundancy(), "full");
}

TEST_F(SlotRecoveryTest, MaintenanceIsRefusedAtOnceAfterAPeerHasFailed) {
  StartCluster({});
  for (int phase = 0; phase < 5; ++phase) {
    ASSERT_TRUE(cluster->WaitForFullRedundancy(1min));
    world.RunFor(phase * 100ms);
    cluster->GetHolder(1).Kill();
    ASSERT_FALSE(StartMaintenance(0));
    cluster->GetHolder(1).Start();
  }
}

TEST_F(SlotRecoveryTest, AnIngestDoesNotWaitForAHungDisk) {
  StartCluster({.spare_count = 1});
  const TimePoint start_time = world.Now();
  cluster->GetHolder(0).host().max_disk_latency = 100h;
  cluster->library.StartIngest(std::nullopt);
  EXPECT_TRUE(world.RunUntil([&] { return cluster->library.saved_titles().size() == 3; }, 70s));
  EXPECT_GT(world.Now() - start_time, 25s);
}

TEST_F(SlotRecoveryTest, ANodeCatchesUpWhileEtcdIsDown) {
  StartCluster({});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, "");
  const Callback<> heal =
      PartitionHost(world.GetHost(kMetadataHostName), ListHosts(world, "headend"), Direction::kBoth);
  for (const auto& [path, content] : expected_files) cluster->ReplaceFile(0, path, std::nullopt);
  RestartHolder(0);
  EXPECT_TRUE(cluster->WaitForFullRedundancy(20s));
  EXPECT_TRUE(cluster->ReadFiles(0, "") == expected_files);
}

TEST_F(SlotRecoveryTest, ANodeRestartsWhileTheOwnerWithholdsAMarker) {
  StartCluster({.group_count = 2});
  for (SimulatedServer* node : cluster->servers.ListSlotHolders(0)) node->Kill();
  world.RunFor(4s);
  cluster->SaveTitle();
  SimulatedServer& node = *cluster->servers.ListSlotHolders(1).front();
  node.Kill();
  node.Start();
  world.RunFor(1s);
  EXPECT_TRUE(cluster->WaitForFullRedundancy(10s, 1));
}

TEST_F(SlotRecoveryTest, AScrubThatFallsDueWhileTheNodeIsDownRunsAfterItsStart) {
  StartCluster({.node = {.scrub_interval = 10min}});
  const DiskCluster::Files expected_files = cluster->ReadFiles(0, ".layer0");
  CorruptFirstStripes(0);
  cluster->GetHolder(0).Kill();
  world.RunFor(9min);
  cluster->GetHolder(0).Start();
  world.RunFor(130s);
  EXPECT_TRUE(cluster->ReadFiles(0, ".layer0") == expected_files);
}

TEST_F(SlotRecoveryTest, NoReplicaIsErasedInFavorOfOneWithUnverifiedFiles) {
  StartCluster({.group_count = 2, .spare_count = 1});
  for (const SyntheticTitle* title : cluster->library.saved_titles()) {
    ASSERT_TRUE(cluster->CallApi("PUT", "/v1/titles/" + title->name + "/preparation", {{"viewers", 10'000'000}}));
  }
  world.RunFor(20s);
  const SimulatedFileSystem& source = cluster->servers.ListSlotHolders(1).front()->host().file_system;
  std::map<std::string, std::string> successor_paths;  // By the path of the same title's file in group 1.
  for (const SyntheticTitle* title : cluster->library.saved_titles()) {
    const Json location = cluster->CallApi("GET", "/v1/titles/" + title->name).value();
    std::map<GroupIndex, std::string> paths;
    for (const Json& entry : location.at("replicas")) {
      const GroupIndex group = entry.at("replica").at("group");
      const std::string id = entry.at("replica").at("replica_id");
      paths[group] = fmt::format("replicas/{}-0-{}.layer0", group, id);
    }
    ASSERT_TRUE(source.ReadFile(paths.at(1)));
    successor_paths[paths.at(1)] = paths.at(0);
  }
  const DiskCluster::Files intact_files = cluster->ReadFiles(0, ".layer0");
  SimulatedServer& holder = cluster->GetHolder(0);
  cluster->OverwriteLayers(0);
  ASSERT_TRUE(cluster->ReplaceHolder(0));
  world.RunFor(30s);
  ASSERT_TRUE(cluster->ReplaceHolder(0));
  holder.host().disk_mib_s = 0.03;
  ASSERT_EQ(&cluster->GetHolder(0), &holder);

  ASSERT_TRUE(cluster->CallApi("PUT", "/v1/groups/1/drain"));
  for (const TimePoint deadline = world.Now() + 10min; !successor_paths.empty();) {
    ASSERT_LT(world.Now(), deadline);
    world.RunFor(50ms);
    DiskCluster::Files files = cluster->ReadFiles(0, ".layer0");
    std::erase_if(successor_paths, [&](const auto& paths) {
      if (source.ReadFile(paths.first)) return false;
      EXPECT_TRUE(files[paths.second] == intact_files.at(paths.second)) << paths.first << " was erased too early";
      return true;
    });
  }
}

TEST_F(SlotRecoveryTest, AHolderWithAFullDiskAndAllOfItsDataKeepsItsSlot) {
  StartCluster({.spare_count = 1});
  SimulatedServer& holder = cluster->GetHolder(0);
  holder.host().file_system.SetCapacity(0);
  const std::string path = "/v1/titles/" + cluster->library.saved_titles().front()->name + "/preparation";
  ASSERT_TRUE(cluster->CallApi("PUT", path, {{"viewers", 10'000'000}}));
  cluster->library.StartIngest(std::nullopt);
  world.RunFor(2min);
  EXPECT_EQ(&cluster->GetHolder(0), &holder);
}

TEST_F(SlotRecoveryTest, ASnapshotFromARebuildDoesNotReinstateTheReleasedHolder) {
  StartCluster({.spare_count = 1});
  SimulatedServer& old_holder = cluster->GetHolder(0);
  old_holder.Kill();
  ASSERT_TRUE(world.RunUntil([&] { return &cluster->GetHolder(0) != &old_holder; }));
  const MemoryDatabase snapshot = cluster->servers.database();
  SimulatedServer& spare = cluster->GetHolder(0);
  world.RunFor(1s);
  ASSERT_TRUE(cluster->WaitForFullRedundancy(60s));
  cluster->SaveTitle();

  SimulatedServer& headend = *cluster->servers.ListServers("headend").front();
  headend.Kill();
  cluster->servers.database() = snapshot;
  old_holder.Start();
  RestartHolder(0);
  headend.Start();
  EXPECT_FALSE(world.RunUntil([&] { return &cluster->GetHolder(0) != &spare; }, 30s));
  ASSERT_TRUE(cluster->WaitForFullRedundancy(60s));
  cluster->GetHolder(1).Kill();
  cluster->library.CheckDurability();
}

TEST_F(SlotRecoveryTest, VerifyCountsDamageThatAnotherScrubRepairsAheadOfIt) {
  StartCluster({});
  SaveLongTitle();
  const auto get_size = [](const auto& file) { return file.second.size(); };
  const DiskCluster::Files files = cluster->ReadFiles(1, ".layer0");
  const auto& [path, content] = *std::ranges::max_element(files, {}, get_size);
  SimulatedProcess process(world, "operator");
  const auto headends = cluster->servers.CreateClient(process);
  const auto titles = TitleClient::Create(process.runtime(), *headends, cluster->servers.token());
  cluster->GetHolder(1).host().file_system.CorruptByte(path, content.size() - 1);
  titles->VerifyTitle("long", [](const Result<VerifyResult>&) {});
  world.RunFor(50ms);
  ASSERT_FALSE(cluster->ReadFiles(1, ".layer0").at(path) == content);
  const auto verified = world.Await<VerifyResult>([&](auto done) { titles->VerifyTitle("long", done); }).value();
  EXPECT_EQ(verified.damaged_piece_count, 1);
  EXPECT_EQ(verified.repaired_piece_count, 1);
}

}  // namespace
}  // namespace stripecast
