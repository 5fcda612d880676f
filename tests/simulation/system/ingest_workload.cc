#include "tests/simulation/system/ingest_workload.h"

#include <spdlog/spdlog.h>

#include "client/api/catalog_api.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {

IngestWorkload::Client::Client(SimulatedCluster& cluster, const std::string& host_name)
    : process(cluster.world(), host_name),
      headends(cluster.CreateClient(process)),
      titles(TitleClient::Create(process.runtime(), *headends, cluster.token())) {}

IngestWorkload::IngestWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), world_(cluster.world()), reader_(cluster, "export") {
  while (titles_.size() < cluster.group_count()) {
    StartIngest(std::nullopt);
    const bool is_saved = world_.RunUntil([&] { return saved_titles_.size() == titles_.size(); }, 30s);
    CheckInvariant(is_saved, "Liveness: an ingest into a healthy cluster failed");
  }
}

void IngestWorkload::StartIngest(std::optional<Duration> crash_delay) {
  const std::string name = fmt::format("title-{}", titles_.size());
  const SyntheticTitle& title = titles_[name] = SyntheticTitle::Generate(name, world_.random());
  spdlog::info("ingesting {} with {} units", name, title.units.size());
  TitleClient& client = *writers_.try_emplace(name, cluster_, "ingest").first->second.titles;
  client.IngestTitle({name, {[&title] { return title.CreateSource(); }}},
                     [this, &title](const Result<IngestResult>& result) {
                       spdlog::info("{}: {}", title.name, result ? "saved" : result.error().message);
                       if (result) saved_titles_.push_back(&title);
                     });
  if (!crash_delay) return;
  world_.Schedule(*crash_delay, [this, name] {
    writers_.at(name).process.Kill();
    writers_.erase(name);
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

void IngestWorkload::RepairTitles(Callback<> done) { RepairTitlesAfter("", std::move(done)); }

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
