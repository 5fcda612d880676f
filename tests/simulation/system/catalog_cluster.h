#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "client/api/catalog_api.h"
#include "headend/catalog/records.pb.h"
#include "ingest/title_client.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// A cluster and an operator's client, whose calls run the simulation until they complete.
class CatalogCluster {
 public:
  explicit CatalogCluster(uint32_t group_count = 2, uint32_t headend_count = 1, uint32_t spare_count = 0,
                          uint32_t group_size = 3)
      : cluster(world, {group_count, spare_count, headend_count, {.group_size = group_size}}) {
    spdlog::set_level(spdlog::level::off);
    world.RunFor(10s);
  }

  ApiResult CallApi(const std::string& method, const std::string& target, const Json& body = {}) {
    std::optional<ApiResult> response;
    headends->Call({method, target, body}, [&](ApiResult result) { response = std::move(result); });
    world.RunUntil([&] { return response.has_value(); });
    return response.value();
  }

  // Saves `content` as the title "film" in `group`.
  Result<IngestResult> IngestFilm(const SyntheticTitle& content, GroupIndex group) {
    SetOthersDraining(group, "PUT");
    auto result = world.Await<IngestResult>([&](auto done) { titles->IngestTitle(MakeReplacement(content), done); });
    SetOthersDraining(group, "DELETE");
    return result;
  }

  static IngestRequest MakeReplacement(const SyntheticTitle& content) {
    return {.name = "film", .renditions = {[&content] { return content.CreateSource(); }}, .replace = true};
  }

  Result<proto::TitleLocation> LocateFilm() {
    return world.Await<proto::TitleLocation>([&](auto done) { CatalogApi(*headends).LocateTitle("film", done); });
  }

  KeyValue ReadFirstEntry() { return cluster.database().ReadRange(MakePrefixRange("catalog/records/"))->entries.at(0); }
  proto::TitleRecord ReadFirstRecord() {
    proto::TitleRecord record;
    record.ParseFromString(ReadFirstEntry().value);
    return record;
  }

  void KillGroup(GroupIndex group) { std::ranges::for_each(cluster.ListSlotHolders(group), &SimulatedServer::Kill); }
  void RestartHeadends() {
    std::ranges::for_each(cluster.ListServers("headend"), &SimulatedServer::Kill);
    std::ranges::for_each(cluster.ListServers("headend"), &SimulatedServer::Start);
  }

  SimulatedWorld world;
  SimulatedCluster cluster;
  SimulatedProcess process{world, "client"};
  std::unique_ptr<HeadendClient> headends = cluster.CreateClient(process);
  std::unique_ptr<TitleClient> titles = TitleClient::Create(process.runtime(), *headends, cluster.token());
  SyntheticTitle first_content = SyntheticTitle::Generate("film", world.random());
  SyntheticTitle second_content = SyntheticTitle::Generate("film", world.random());

 private:
  void SetOthersDraining(GroupIndex group, const std::string& method) {
    for (GroupIndex other = 0; other < cluster.group_count(); ++other) {
      if (other != group) std::ignore = CallApi(method, fmt::format("/v1/groups/{}/drain", other));
    }
    world.RunFor(1s);
  }
};

}  // namespace stripecast
