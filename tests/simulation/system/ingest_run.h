#pragma once

#include <spdlog/spdlog.h>

#include "ingest/title_client.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// One ingest into a new cluster. The same seed always gives the same sequence of events.
class IngestRun {
 public:
  IngestRun() {
    spdlog::set_level(spdlog::level::err);
    world.RunFor(5s);
    RestartClient();
  }

  void RestartClient() {
    client_.reset();
    headends_ = cluster.CreateClient(process_);
    client_ = TitleClient::Create(process_.runtime(), *headends_, cluster.token());
  }

  void StartIngest() {
    client_->IngestTitle({title.name, {[this] { return title.CreateSource(); }}},
                         [this](Result<IngestResult> value) { result = std::move(value); });
  }

  Result<VerifyResult> VerifyTitle() {
    return world.Await<VerifyResult>([&](auto done) { client_->VerifyTitle(title.name, done); });
  }

  size_t CountReplicaFiles() {
    size_t file_count = 0;
    for (SimulatedServer* node : cluster.ListServers("node")) {
      file_count += node->host().file_system.ListDirectory("replicas").value().size();
    }
    return file_count;
  }

  SimulatedWorld world;
  SimulatedCluster cluster{world};
  SyntheticTitle title = SyntheticTitle::Generate("film", world.random());
  std::optional<Result<IngestResult>> result;

 private:
  SimulatedProcess process_{world, "client"};
  std::unique_ptr<HeadendClient> headends_;
  std::unique_ptr<TitleClient> client_;
};

}  // namespace stripecast
