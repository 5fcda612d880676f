#include "metadata/etcd_store.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "io/http/http.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

TEST(EtcdStoreTest, HeadendsThatRestartOftenCompactOnlyRevisionsOlderThanAMinute) {
  SimulatedWorld world;
  SimulatedProcess etcd(world, "etcd");
  SimulatedProcess headend(world, "headend");
  Revision revision = 1;  // It rises once a second.
  std::vector<Revision> compacted_ages_s;
  const auto server = HttpServer::Listen(etcd.runtime(), "etcd:1").value();
  server->AddRoute("POST", "/v3/kv/{method}", [&](HttpRequest request, HttpResponder respond) {
    if (request.parameters["method"] == "compaction") {
      compacted_ages_s.push_back(revision - nlohmann::json::parse(request.body).at("revision").get<Revision>());
    }
    const nlohmann::json body = {{"header", {{"revision", std::to_string(revision)}}}};
    respond({.body = Buffer::CopyFrom(AsBytes(body.dump()))});
  });

  for (size_t start_count = 1; start_count <= 3; ++start_count) {
    const auto store = CreateEtcdStore(headend.runtime(), {.endpoints = {"etcd:1"}}, "test").value();
    for (int second = 0; second < 70; ++second, ++revision) {
      store->ReadRange(MakePrefixRange("a/"), [](const Result<RangeResult>& page) { EXPECT_TRUE(page); });
      world.RunFor(1s);
    }
    ASSERT_EQ(compacted_ages_s.size(), start_count);
    EXPECT_LE(std::abs(compacted_ages_s.back() - 60), 1);
  }
}

}  // namespace
}  // namespace stripecast
