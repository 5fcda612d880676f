#include "tests/simulation/system/ingest_workload.h"

#include <spdlog/spdlog.h>

#include "client/api/catalog_api.h"
#include "node/storage/replica_file.h"
#include "protocol/slot_target.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {

IngestWorkload::Client::Client(SimulatedCluster& cluster, const std::string& host_name)
    : process(cluster.world(), host_name),
      headends(cluster.CreateClient(process)),
      titles(TitleClient::Create(process.runtime(), *headends, cluster.token())) {}

IngestWorkload::IngestWorkload(SimulatedCluster& cluster, bool draws_tracks)
    : cluster_(cluster),
      world_(cluster.world()),
      draws_tracks_(draws_tracks),
      reader_(cluster, "export"),
      nodes_(RpcClient::Create(reader_.process.runtime(), [&cluster] { return cluster.token(); })) {
  while (titles_.size() < cluster.group_count()) {
    StartIngest(std::nullopt);
    const bool is_saved = world_.RunUntil([&] { return saved_titles_.size() == titles_.size(); }, 30s);
    CheckInvariant(is_saved, "Liveness: an ingest into a healthy cluster failed");
  }
}

void IngestWorkload::StartIngest(std::optional<Duration> crash_delay) {
  const std::string name = fmt::format("title-{}", titles_.size());
  SyntheticTitle& title = titles_[name] = SyntheticTitle::Generate(name, world_.random());
  if (draws_tracks_ && world_.random().DrawBoolean(0.4))
    title.AddAudioTrack(world_.random().DrawBoolean(), world_.random());
  spdlog::info("ingesting {} with {} units, and {} of audio", name, title.units.size(), title.audio_units.size());
  TitleClient& client = *writers_.try_emplace(name, cluster_, "ingest").first->second.titles;
  unfinished_names_.insert(name);
  client.IngestTitle(title.MakeIngestRequest(), [this, &title](const Result<IngestResult>& result) {
    spdlog::info("{}: {}", title.name, result ? "saved" : result.error().message);
    if (result) saved_titles_.push_back(&title);
    unfinished_names_.erase(title.name);
  });
  if (!crash_delay) return;
  world_.Schedule(*crash_delay, [this, name] {
    writers_.at(name).process.Kill();
    writers_.erase(name);
    unfinished_names_.erase(name);
  });
}

void IngestWorkload::DeleteTitle() {
  if (saved_titles_.size() == 1) return;
  SyntheticTitle& title = titles_.at(world_.random().DrawElement(saved_titles_)->name);
  title.is_deleted = true;
  std::erase(saved_titles_, &title);
  CatalogApi(*reader_.headends).DeleteTitle(title.name, [this, &title](const Result<>& result) {
    spdlog::info("deleting {}: {}", title.name, result ? "done" : result.error().message);
    if (result) deleted_names_.insert(title.name);
  });
}

void IngestWorkload::RepairGroup(GroupIndex group, Callback<> done) {
  const auto was_corrupted = [](SimulatedServer* node) { return node->host().file_system.was_corrupted(); };
  if (std::ranges::none_of(cluster_.ListSlotHolders(group), was_corrupted))
    return RepairTitlesAfter("", std::move(done));
  // A replica cannot be scrubbed until its upload is complete.
  if (!unfinished_names_.empty()) {
    world_.Schedule(100ms, [=, this, done = std::move(done)]() mutable { RepairGroup(group, std::move(done)); });
    return;
  }
  ScrubCorruptedDisks(group, [this, done = std::move(done)]() mutable { RepairTitlesAfter("", std::move(done)); });
}

// Unlike a verification by name, this covers titles that are not published yet, and deleted ones that still play.
// Failures are ignored: an aborted upload cannot be repaired, and other damage violates a promise later.
void IngestWorkload::ScrubCorruptedDisks(GroupIndex group, Callback<> done) {
  const auto pending = std::make_shared<std::pair<int, Callback<>>>(1, std::move(done));
  const auto finish_scrub = [pending](const Result<proto::ScrubResult>&) {
    if (--pending->first == 0) pending->second();
  };
  const proto::GroupConfig& config = cluster_.GetGroupConfig(group);
  for (int slot = 0; slot < config.slots_size(); ++slot) {
    const SimulatedFileSystem& files = world_.GetHost(config.slots(slot).node_name()).file_system;
    if (!files.was_corrupted()) continue;
    const std::vector<FileInfo> entries = files.ListDirectory(kReplicaDirectory).value();
    for (const FileInfo& entry : entries) {
      const std::optional<ReplicaFile> file = ReplicaFile::ParseName(entry.name);
      if (!file || file->kind != FileKind::kManifest) continue;
      proto::ScrubReplicaRequest request;
      *request.mutable_target() = GetSlotTarget(config, slot);
      request.set_replica_id(std::to_underlying(file->key.id));
      ++pending->first;
      nodes_->Call<proto::ScrubResult>(GetSlotAddress(config, slot), request, 1min, finish_scrub);
    }
  }
  finish_scrub({});
}

void IngestWorkload::RepairTitlesAfter(const std::string& name, Callback<> done) {
  const auto next = titles_.upper_bound(name);
  if (next == titles_.end()) return done();
  reader_.titles->VerifyTitle(
      next->first, [=, this, done = std::move(done)](const Result<VerifyResult>& result) mutable {
        if (result ? result->problems.empty() : result.error().code == ErrorCode::kNotFound)
          return RepairTitlesAfter(next->first, std::move(done));
        spdlog::info("verifying {}: {}", next->first, result ? result->problems.front() : result.error().message);
        world_.Schedule(3s, [=, this, done = std::move(done)]() mutable { RepairTitlesAfter(name, std::move(done)); });
      });
}

void IngestWorkload::CheckDurability() {
  const auto listed_titles = RequireSuccess(world_.Await<std::vector<proto::TitleInfo>>(
                                                [&](auto done) { CatalogApi(*reader_.headends).ListAllTitles(done); }),
                                            "Liveness: listing the titles");
  for (const SyntheticTitle* title : saved_titles_) {
    CheckInvariant(std::ranges::count(listed_titles, title->name, &proto::TitleInfo::name) == 1,
                   "Durability: {} was acknowledged but is not listed", title->name);
  }
  for (const proto::TitleInfo& title : listed_titles) {
    CheckInvariant(!deleted_names_.contains(title.name()), "Durability: {} is listed after its deletion", title.name());
    std::string bytes;
    const UnitSink sink = [&](ByteSpan unit) {
      bytes += AsText(unit);
      return Result<>();
    };
    RequireSuccess(world_.Await<proto::TitleInfo>(
                       [&](auto done) { reader_.titles->ExportTitle({.name = title.name(), .sink = sink}, done); }),
                   "Durability: the export");
    CheckInvariant(bytes == titles_.at(title.name()).ConcatenateUnits(), "Integrity: the export of {} has wrong bytes",
                   title.name());
  }
}

}  // namespace stripecast
