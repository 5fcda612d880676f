#include "tests/simulation/system/disk_cluster.h"

#include "node/storage/replica_file.h"
#include "protocol/slot_target.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {

DiskCluster::DiskCluster(SimulatedWorld& world, const ClusterPlan& plan) : servers(world, plan), world_(world) {}

void DiskCluster::SaveTitle() {
  const size_t title_count = library.saved_titles().size();
  library.StartIngest(std::nullopt);
  CheckInvariant(world_.RunUntil([&] { return library.saved_titles().size() > title_count; }, 1min),
                 "Liveness: an ingest failed");
}

Result<Json> DiskCluster::CallApi(const std::string& method, const std::string& target, Json body) {
  return world_.Await<Json>([&](auto done) { client_->Call({method, target, std::move(body)}, done); });
}

Result<Json> DiskCluster::ReplaceHolder(SlotIndex slot) {
  return CallApi("POST", fmt::format("/v1/nodes/{}/replace", GetHolder(slot).host().name));
}

std::string DiskCluster::GetRedundancy(GroupIndex group) {
  return RequireSuccess(CallApi("GET", "/v1/status"), "Liveness: the status").at("groups").at(group).at("redundancy");
}

bool DiskCluster::WaitForRedundancy(const std::set<std::string>& states, Duration timeout, GroupIndex group) {
  for (const TimePoint deadline = world_.Now() + timeout; world_.Now() < deadline; world_.RunFor(100ms)) {
    if (states.contains(GetRedundancy(group))) return true;
  }
  return false;
}

DiskCluster::Files DiskCluster::ReadFiles(SlotIndex slot, std::string_view suffix) {
  const SimulatedFileSystem& disk = GetHolder(slot).host().file_system;
  Files files;
  for (const FileInfo& file : disk.ListDirectory("replicas").value_or(std::vector<FileInfo>())) {
    if (!file.name.starts_with(fmt::format("0-{}-", slot)) || !file.name.ends_with(suffix)) continue;
    const std::string path = "replicas/" + file.name;
    files[path] = AsText(disk.ReadFile(path).value());
  }
  return files;
}

void DiskCluster::ReplaceFile(SlotIndex slot, const std::string& path, const std::optional<std::string>& content) {
  SimulatedFileSystem& disk = GetHolder(slot).host().file_system;
  Result<> replaced = disk.Remove(path);
  if (replaced && content) replaced = disk.Write(path, 0, AsBytes(*content));
  if (replaced && content) replaced = disk.SyncFile(path);
  if (replaced) replaced = disk.SyncDirectory("replicas");
  RequireSuccess(replaced, "changing " + path);
}

void DiskCluster::StartScrub(SlotIndex slot, const std::string& path) {
  const proto::GroupConfig& config = servers.GetGroupConfig(0);
  proto::ScrubReplicaRequest request;
  *request.mutable_target() = GetSlotTarget(config, slot);
  request.set_replica_id(std::to_underlying(ReplicaFile::ParseName(path.substr(path.find('/') + 1)).value().key.id));
  // A connection from before the node's last power loss would fail the call.
  nodes_.push_back(RpcClient::Create(process_.runtime(), [this] { return servers.token(); }));
  nodes_.back()->Call<proto::ScrubResult>(GetSlotAddress(config, slot), request, 1min, [](const auto&) {});
}

void DiskCluster::OverwriteLayers(SlotIndex slot) {
  for (const auto& [path, content] : ReadFiles(slot, ".layer0")) {
    ReplaceFile(slot, path, std::string(content.size(), '\0'));
  }
}

}  // namespace stripecast
