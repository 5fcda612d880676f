#include "tests/simulation/system/disk_simulation.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/system/disk_cluster.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

constexpr int kEpisodeCount = 4;
constexpr Duration kMaxRecoveryTime = 4min;
// A status shows a node's state after at most this time.
constexpr Duration kReportDelay = 1s;
// A running node lists its files at least this often.
constexpr Duration kFileCheckDelay = 6s;
// For failed writes to end, and for a failed disk to be noticed.
constexpr Duration kSettlingTime = 5s;
// Slow enough that a fault can interrupt a rebuild or a repair.
constexpr double kSlowDiskMibPerSecond = 0.03;

class DiskSimulation {
 public:
  explicit DiskSimulation(SimulatedWorld& world)
      : world_(world),
        random_(world.random()),
        group_size_(random_.DrawInteger(3, 8)),
        parity_count_(group_size_ >= kMinDualParityGroupSize && random_.DrawBoolean(0.7) ? 2 : 1),
        cluster_(world, {.spare_count = 1, .headend = {.group_size = group_size_, .parity_count = parity_count_}}) {
    for (uint64_t count = random_.DrawInteger(0, 3); count > 0; --count) cluster_.SaveTitle();
    for (SlotIndex slot = 0; slot < group_size_; ++slot) expected_files_.push_back(ReadShare(slot));
  }

  void RunEpisodes() {
    constexpr std::array kEpisodes{&DiskSimulation::ReturnCorruptDisk, &DiskSimulation::FailWritesOfRebuild,
                                   &DiskSimulation::ShortenFiles, &DiskSimulation::InterruptRepair};
    for (int i = 0; i < kEpisodeCount; ++i) {
      for (const SimulatedServer* node : cluster_.servers.ListServers("node")) {
        node->host().disk_mib_s = random_.DrawBoolean(0.7) ? kSlowDiskMibPerSecond : 500;
      }
      const auto run_episode = random_.DrawElement(kEpisodes);
      const SlotIndex slot = random_.DrawInteger(0, group_size_ - 1);
      (this->*run_episode)(slot);
      if (parity_count_ > 1 && random_.DrawBoolean(0.8))
        InjectSecondFault((slot + random_.DrawInteger(1, group_size_ - 1)) % group_size_);
      CheckRedundancy();
      world_.RunFor(kSettlingTime);
      CheckRedundancy();
    }
    cluster_.servers.KillTolerableHolders(0);
    cluster_.library.CheckDurability();
  }

 private:
  DiskCluster::Files ReadShare(SlotIndex slot) {
    DiskCluster::Files files = cluster_.ReadFiles(slot, ".manifest");
    files.merge(cluster_.ReadFiles(slot, ".layer0"));
    return files;
  }

  void CheckRedundancy() {
    world_.RunFor(kReportDelay);
    // Tolerated faults lose nothing, so a report of damage is as wrong as an early report of full redundancy.
    CheckInvariant(cluster_.WaitForRedundancy({"full", "damaged"}, kMaxRecoveryTime),
                   "Rebuild: the group did not regain full redundancy");
    for (SlotIndex slot = 0; slot < group_size_; ++slot) {
      CheckInvariant(ReadShare(slot) == expected_files_[slot],
                     "Durability: the group reports no repair, but the files of slot {} are incomplete or corrupt",
                     slot);
    }
  }

  // A slow disk counts as failed while the reads of a throughput probe delay its writes.
  bool HasSpare() {
    return RequireSuccess(cluster_.CallApi("GET", "/v1/status"), "Liveness: the status").at("spare_count") > 0;
  }

  void ReturnCorruptDisk(SlotIndex slot) {
    if (!HasSpare()) return;
    spdlog::info("fault: slot {} is corrupt, is replaced, and is given to the same disk again", slot);
    cluster_.OverwriteLayers(slot);
    RequireSuccess(cluster_.ReplaceHolder(slot), "Liveness: the first replacement");
    CheckRedundancy();
    world_.RunFor(3s);
    if (!HasSpare()) return;
    RequireSuccess(cluster_.ReplaceHolder(slot), "Liveness: the second replacement");
    if (random_.DrawBoolean()) RestartHolder(slot, random_.DrawDuration({}, 3s));
  }

  void FailWritesOfRebuild(SlotIndex slot) {
    spdlog::info("fault: slot {} has an empty disk, whose writes fail for a while", slot);
    SimulatedServer& node = cluster_.GetHolder(slot);
    SimulatedFileSystem& disk = node.host().file_system;
    node.CutPower();
    disk = {};
    node.Start();
    world_.RunUntil([&] { return !cluster_.ReadFiles(slot, "").empty(); }, 30s);
    world_.RunFor(random_.DrawDuration({}, 300ms));
    disk.SetReadOnly(true);
    world_.Schedule(random_.DrawDuration(200ms, 3s), [&disk] { disk.SetReadOnly(false); });
  }

  void ShortenFiles(SlotIndex slot) {
    const bool is_running = random_.DrawBoolean();
    spdlog::info("fault: files of slot {} are truncated or removed, is_running={}", slot, is_running);
    if (!is_running) cluster_.GetHolder(slot).CutPower();
    for (const auto& [path, content] : expected_files_[slot]) {
      if (random_.DrawBoolean()) continue;
      const size_t length = content.empty() || random_.DrawBoolean() ? 0 : random_.DrawInteger(0, content.size() - 1);
      cluster_.ReplaceFile(slot, path,
                           random_.DrawBoolean(0.3) ? std::nullopt : std::optional(content.substr(0, length)));
    }
    cluster_.GetHolder(slot).Start();
    if (is_running) world_.RunFor(kFileCheckDelay);
  }

  void InterruptRepair(SlotIndex slot) {
    const auto& [path, content] = *expected_files_[slot].begin();
    if (content.empty()) return;  // The slot has no piece of a short title.
    spdlog::info("fault: {} is corrupt, and its node may lose power during the repair", path);
    cluster_.ReplaceFile(slot, path, std::string(content.size(), '\0'));
    cluster_.StartScrub(slot, path);
    SimulatedServer& node = cluster_.GetHolder(slot);
    const double repaired_count = node.ReadCounter("stripecast_repaired_pieces_total");
    world_.RunUntil([&] { return node.ReadCounter("stripecast_repaired_pieces_total") > repaired_count; }, 1min);
    if (random_.DrawBoolean()) RestartHolder(slot, 200ms);
  }

  // The first slot is usually still being rebuilt or repaired.
  void InjectSecondFault(SlotIndex slot) {
    world_.RunFor(random_.DrawDuration({}, 1s));
    if (random_.DrawBoolean()) return FailWritesOfRebuild(slot);
    ShortenFiles(slot);
  }

  void RestartHolder(SlotIndex slot, Duration delay) {
    world_.RunFor(delay);
    cluster_.GetHolder(slot).CutPower();
    cluster_.GetHolder(slot).Start();
  }

  SimulatedWorld& world_;
  Random& random_;
  uint32_t group_size_;
  uint32_t parity_count_;
  DiskCluster cluster_;
  std::vector<DiskCluster::Files> expected_files_;  // By slot.
};

}  // namespace

void RunDiskPhases(SimulatedWorld& world) { DiskSimulation(world).RunEpisodes(); }

}  // namespace stripecast
