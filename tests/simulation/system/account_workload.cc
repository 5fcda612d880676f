#include "tests/simulation/system/account_workload.h"

#include <spdlog/spdlog.h>

#include "auth/signed_url.h"
#include "base/task_completion.h"
#include "ingest/title_client.h"
#include "io/loop_tasks.h"
#include "protocol/proto_json.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {
namespace {

constexpr int kAccountCount = 12;
constexpr int kTitleCount = 8;

}  // namespace

AccountWorkload::AccountWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), world_(cluster.world()), random_(world_.random()) {
  const auto headends = cluster.CreateClient(process_);
  const auto titles = TitleClient::Create(process_.runtime(), *headends, cluster.token());
  for (int index = 0; index < kTitleCount; ++index) {
    const SyntheticTitle title = SyntheticTitle::Generate(titles_.emplace_back(fmt::format("film-{}", index)), random_);
    const IngestRequest request{.name = title.name, .renditions = {[&title] { return title.CreateSource(); }}};
    RequireSuccess(world_.Await<IngestResult>([&](auto done) { titles->IngestTitle(request, done); }),
                   "Liveness: an ingest into a healthy cluster");
  }
  for (int index = 0; index < kAccountCount; ++index) {
    const std::string name = fmt::format("customer-{}", random_.Generate());
    clients_.AddTask(RunClient(accounts_.emplace_back(name, cluster.CreateClient(process_))));
  }
}

void AccountWorkload::StopClients() {
  is_stopping_ = true;
  CheckInvariant(world_.RunUntil([this] { return clients_.running_count() == 0; }), "Liveness: a request never ends");
  CheckInvariant(violation_.empty(), "{}", violation_);
}

void AccountWorkload::CheckAccounts(std::string_view promise) {
  for (Account& account : accounts_) {
    TaskGroup checks;
    const auto result =
        world_.Await([&](auto done) { checks.AddTask(ReportCompletion(CheckAccount(account), std::move(done))); });
    CheckInvariant(violation_.empty(), "{}", violation_);
    CheckInvariant(result.has_value(), "{}: a request failed: {}", promise, result ? "" : result.error().message);
  }
}

Task<> AccountWorkload::CheckAccount(Account& account) {
  Result<> result = co_await ListPositions(account);
  for (const Link& link : account.links) {
    if (result) result = co_await CheckLink(account, link);
  }
  co_return result;
}

Task<Json> AccountWorkload::CallApi(Account& account, const char* method, std::string target, Json body) {
  const auto call =
      CallAsync<Json>([&](Completion<Json> done) { account.client->Call({method, target, body}, std::move(done)); });
  auto response = co_await call;
  spdlog::info("{}: {} {} {}: {}", account.name, method, target, body.dump(),
               response ? response->value("stream_id", "acknowledged") : response.error().message);
  co_return response;
}

Task<> AccountWorkload::RunClient(Account& account) {
  while (true) {
    co_await SleepFor(process_.loop(), random_.DrawDuration({}, 3s));
    if (is_stopping_) co_return {};
    const uint64_t choice = random_.DrawInteger(0, 99);
    if (choice < 25 || account.streams.empty()) {
      co_await StartStream(account);
    } else if (choice < 35 || account.links.empty()) {
      co_await SignLink(account);
    } else if (choice < 55) {
      co_await ListPositions(account);
    } else if (choice < 70) {
      co_await ResumeStream(account, random_.DrawElement(account.streams));
    } else if (choice < 75) {
      co_await RevokeStream(account, random_.DrawElement(account.streams));
    } else if (choice < 90) {
      co_await CheckLink(account, random_.DrawElement(account.links));
    } else if (choice < 98) {
      co_await RevokeLink(account, random_.DrawElement(account.links));
    } else {
      co_await RevokeAccount(account);
    }
  }
}

Task<> AccountWorkload::StartStream(Account& account) {
  if (account.streams.empty() || random_.DrawBoolean(0.7)) {
    Json& request = account.streams.emplace_back().request;
    request = {{"title", random_.DrawElement(titles_)}, {"account", account.name}, {"start_s", 1}};
    if (random_.DrawBoolean()) request["idempotency_key"] = std::to_string(random_.Generate());
  }
  Stream& stream = account.streams.back();
  if (!stream.id.empty() && !stream.request.contains("idempotency_key")) co_return {};
  const auto response = co_await CallApi(account, "POST", "/v1/streams", stream.request);
  if (!response) co_return {};
  if (stream.id.empty()) stream.id = response->at("stream_id");
  if (response->at("stream_id") != stream.id) violation_ = "Admission: one idempotency_key has two streams";
  if (stream.is_revoked) violation_ = fmt::format("Access: the key of revoked stream {} was admitted", stream.id);
  co_return {};
}

Task<> AccountWorkload::ResumeStream(Account& account, Stream& stream) {
  if (stream.id.empty()) co_return {};
  const Json request = {{"allow_stale_position", random_.DrawBoolean()}};
  const auto response = co_await CallApi(account, "POST", fmt::format("/v1/streams/{}/resume", stream.id), request);
  if (response && stream.is_revoked) violation_ = fmt::format("Access: revoked stream {} was resumed", stream.id);
  if (response && response->at("start_s") != 1) violation_ = fmt::format("Position: stream {} has moved", stream.id);
  if (!response && response.error().code == ErrorCode::kNotFound) violation_ = "Position: " + response.error().message;
  co_return {};
}

Task<> AccountWorkload::RevokeStream(Account& account, Stream& stream) {
  if (stream.id.empty()) co_return {};
  const auto response = co_await CallApi(account, "DELETE", "/v1/streams/" + stream.id);
  if (response) stream.is_revoked = true;
  co_return {};
}

Task<> AccountWorkload::ListPositions(Account& account) {
  const auto response = co_await CallApi(account, "GET", fmt::format("/v1/accounts/{}/positions", account.name));
  if (!response) co_return ForwardError(response);
  for (const Stream& stream : account.streams) {
    bool has_title = false;
    for (const Json& listed : response->at("streams")) {
      has_title |= listed.at("title") == stream.request.at("title");
      if (listed.at("stream_id") == stream.id && stream.is_revoked && listed.at("state") != "revoked")
        violation_ = fmt::format("Access: stream {} is not listed as revoked", stream.id);
    }
    if (!stream.id.empty() && !has_title)
      violation_ = fmt::format("Position: a listing omits the title of stream {}: {}", stream.id, response->dump());
  }
  co_return {};
}

Task<> AccountWorkload::SignLink(Account& account) {
  const Json request = {{"all_titles", true}, {"account", account.name}};
  const auto response = co_await CallApi(account, "POST", "/v1/urls", request);
  if (!response) co_return {};
  const std::string path = response->at("page_path");
  const auto claims = VerifyLinkToken(cluster_.keys(), path.substr(path.find('#') + 1), process_.loop().GetWallTime());
  account.links.push_back({ConvertMessageToJson(claims.value()), account.has_failed_revocation});
  co_return {};
}

Task<> AccountWorkload::CheckLink(Account& account, const Link& link) {
  const auto response = co_await CallApi(account, "POST", "/v1/url-checks", link.claims);
  const bool is_refused = !response && response.error().code == ErrorCode::kPermissionDenied;
  if (response && link.is_revoked) violation_ = "Access: a revoked URL was accepted: " + link.claims.dump();
  if (is_refused && !link.may_be_revoked) violation_ = "Access: a valid URL was refused: " + link.claims.dump();
  co_return response || is_refused ? Result<>() : ForwardError(response);
}

Task<> AccountWorkload::RevokeLink(Account& account, Link& link) {
  link.may_be_revoked = true;
  const auto response = co_await CallApi(account, "DELETE", "/v1/urls/" + link.claims.at("link_id").get<std::string>());
  if (response) link.is_revoked = true;
  co_return {};
}

Task<> AccountWorkload::RevokeAccount(Account& account) {
  const auto time = co_await CallApi(account, "GET", fmt::format("/v1/accounts/{}/revocation-time", account.name));
  if (!time) co_return {};
  const auto response = co_await CallApi(account, "DELETE",
                                         fmt::format("/v1/accounts/{}/streams?revocation_unix_ms={}", account.name,
                                                     time->at("revocation_unix_ms").dump()));
  account.has_failed_revocation |= !response;
  for (Link& link : account.links) {
    link.may_be_revoked = true;
    link.is_revoked |= response.has_value();
  }
  for (Stream& stream : account.streams) stream.is_revoked |= response && !stream.id.empty();
  co_return {};
}

}  // namespace stripecast
