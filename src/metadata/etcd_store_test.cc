#include "metadata/etcd_store.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "auth/key_ring.h"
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

// Reads from a stand-in for etcd 3.5, whose bcrypt library refuses a long password that etcd 3.4 truncates.
Result<RangeResult> ReadWithPassword(const std::string& password) {
  SimulatedWorld world;
  SimulatedProcess etcd(world, "etcd");
  SimulatedProcess headend(world, "headend");
  bool has_user = false;
  bool is_enabled = false;
  const auto server = HttpServer::Listen(etcd.runtime(), "etcd:1").value();
  const auto add_route = [&server](const std::string& path,
                                   std::function<nlohmann::json(const nlohmann::json&)> handle) {
    server->AddRoute("POST", path, [handle](const HttpRequest& request, HttpResponder respond) {
      const nlohmann::json body = handle(nlohmann::json::parse(request.body));
      respond({.status = body.contains("code") ? 400U : 200U, .body = Buffer::CopyFrom(AsBytes(body.dump()))});
    });
  };
  const auto make_response = [](bool is_success, int code, const char* message) -> nlohmann::json {
    if (is_success) return {{"header", {{"revision", "1"}}}, {"token", "t"}};
    return {{"code", code}, {"message", message}};
  };
  add_route("/v3/auth/user/add", [&](const nlohmann::json& body) {
    has_user = body.at("password").get<std::string>().size() <= 72;
    return make_response(has_user, 2, "bcrypt: password length exceeds 72 bytes");
  });
  add_route("/v3/auth/user/grant",
            [&](auto&) { return make_response(has_user, 9, "etcdserver: user name not found"); });
  add_route("/v3/auth/enable", [&](auto&) {
    is_enabled = has_user;
    return make_response(has_user, 9, "etcdserver: root user does not exist");
  });
  for (const char* path : {"/v3/auth/authenticate", "/v3/kv/{method}"}) {
    add_route(path, [&](auto&) { return make_response(is_enabled, 9, "etcdserver: authentication is not enabled"); });
  }
  const auto store =
      CreateEtcdStore(headend.runtime(), {.endpoints = {"etcd:1"}, .password = password}, "test").value();
  return world.Await<RangeResult>([&](auto done) { store->ReadRange(MakePrefixRange("a/"), done); });
}

TEST(EtcdStoreTest, ReportsWhyEtcdRefusedThePassword) {
  EXPECT_THAT(ReadWithPassword(std::string(73, 'x')).error().message,
              testing::AllOf(testing::HasSubstr("etcd.password"), testing::HasSubstr("length exceeds 72 bytes")));
}

TEST(EtcdStoreTest, TheGeneratedAndTheDerivedDefaultPasswordsAreAccepted) {
  KeyRing keys = KeyRing::Generate();
  EXPECT_TRUE(ReadWithPassword(keys.etcd_password));
  keys.AddKey();
  EXPECT_TRUE(ReadWithPassword(keys.ListNextEtcdPasswords().at(0)));
}

}  // namespace
}  // namespace stripecast
