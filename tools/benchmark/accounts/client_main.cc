// Reads account names from standard input. At a fixed rate, whatever the latency, it lists the positions of the next
// account and starts a stream for it through a new signed URL. For each it prints a line: "list" or "start", the title,
// the due time and the latency in seconds, and the error if there is one.

#include <CLI/CLI.hpp>
#include <iostream>

#include "auth/credentials.h"
#include "auth/signed_url.h"
#include "base/exceptions.h"
#include "base/task_completion.h"
#include "cli/config/files.h"
#include "client/api/catalog_api.h"
#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "io/http/http.h"
#include "io/system_runtime.h"

namespace stripecast {
namespace {

constexpr uint32_t kMaxStreams = 2;
constexpr Duration kGatewayTimeout = 15s;

struct ClientOptions {
  std::vector<std::string> urls;
  std::string gateway_url;
  std::string key_file;
  uint64_t title_count = 0;
  uint64_t gateway_interval = 0;
  size_t position_count = 0;
  double rate = 0;
  std::vector<std::string> accounts;
};

class AccountClient {
 public:
  explicit AccountClient(ClientOptions options) : options_(std::move(options)) {}

  void RunRequests() {
    timer_->StartAfter(0s);
    system_->Run();
  }

 private:
  void SendDueRequests() {
    for (; sent_count_ < options_.accounts.size(); ++sent_count_) {
      const TimePoint due_time = start_time_ + FromSeconds(static_cast<double>(sent_count_) / options_.rate);
      if (due_time > loop_.Now()) return timer_->StartAt(due_time);
      const std::string& account = options_.accounts[sent_count_];
      const bool has_media = sent_count_ % options_.gateway_interval == 0;
      const std::string title =
          has_media ? "film" : fmt::format("title-{}", loop_.GenerateRandom() % options_.title_count);
      AddRequest("list", title, due_time, ListPositions(account));
      AddRequest("start", title, due_time, StartStream(account, title, has_media));
    }
  }

  void AddRequest(const char* kind, const std::string& title, TimePoint due_time, Task<> request) {
    requests_.AddTask(ReportCompletion(std::move(request), [=, this](const Result<>& result) {
      fmt::print("{} {} {} {} {}\n", kind, title, ToSeconds(due_time - start_time_), ToSeconds(loop_.Now() - due_time),
                 result ? "" : result.error().message);
      if (++finished_count_ == 2 * options_.accounts.size()) system_->Stop();
    }));
  }

  Task<Json> CallApi(ApiRequest request) {
    return CallAsync<Json>([&](Completion<Json> done) { client_->Call(std::move(request), std::move(done)); });
  }

  Task<> ListPositions(const std::string& account) {
    const ApiRequest request{.target = fmt::format("/v1/accounts/{}/positions", account)};
    const auto response = co_await CallApi(request);
    if (!response) co_return ForwardError(response);
    if (response->at("streams").size() >= options_.position_count) co_return {};
    co_return MakeError(ErrorCode::kDataLoss, "the list of {} has {} positions, not {}", account,
                        response->at("streams").size(), options_.position_count);
  }

  Task<> StartStream(const std::string& account, std::string title, bool has_media) {
    const ApiRequest request{
        "POST", "/v1/urls", {{"title", title}, {"account", account}, {"max_streams", kMaxStreams}}};
    const auto url = co_await CallApi(request);
    if (!url) co_return ForwardError(url);
    if (has_media) co_return co_await FetchManifest(url->at("hls_path"));
    co_return co_await AdmitAsGateway(url->at("page_path"));
  }

  Task<> FetchManifest(std::string path) {
    HttpRequest request;
    request.target = std::move(path);
    const auto response =
        co_await CallAsync<HttpResponse>(&HttpClient::Send, *http_, options_.gateway_url, request, kGatewayTimeout);
    if (!response) co_return ForwardError(response);
    if (response->status == 200) co_return {};
    co_return MakeError(ErrorCode::kUnavailable, "the gateway answered {}", AsText(response->body.span()));
  }

  // Makes a gateway's calls to the head-ends, for a title whose stand-in nodes have no manifest to give to a real one.
  Task<> AdmitAsGateway(std::string page_path) {
    const auto link = VerifyLinkToken(keys_, page_path.substr(page_path.find('#') + 1), loop_.GetWallTime());
    if (!link) co_return ForwardError(link);
    const auto lookup = CallAsync<proto::TitleLocation>(&CatalogApi::LookUpCachedTitle, catalog_, link->title());
    const auto location = co_await lookup;
    if (!location) co_return ForwardError(location);
    const AdmissionRequest request{.title = link->title(),
                                   .start_time = Duration(loop_.GenerateRandom() % (5000s / 1us)),
                                   .account = link->account(),
                                   .has_prefix_xor = false,
                                   .adaptivity = {.is_adaptive = true},
                                   .link_id = link->link_id(),
                                   .max_streams = link->max_streams(),
                                   .link_signed_unix_ms = GetSigningTime(*link)};
    const auto call = CallAsync([&](Completion<> done) {
      streams_.AdmitStream(request, [done = std::move(done)](const AdmissionResult& admission) mutable {
        done(admission ? Result<>() : std::unexpected<Error>(admission.error()));
      });
    });
    co_return co_await call;
  }

  ClientOptions options_;
  KeyRing keys_ = ReadKeyFile(options_.key_file);
  std::unique_ptr<SystemRuntime> system_ = GetValueOrThrow(SystemRuntime::Create({}));
  EventLoop& loop_ = system_->GetRuntime().loop;
  std::unique_ptr<HeadendClient> client_ =
      HeadendClient::Create(system_->GetRuntime(), options_.urls, IssueToken(keys_, Role::kBackend));
  std::unique_ptr<HttpClient> http_ = HttpClient::Create(system_->GetRuntime());
  CatalogApi catalog_{*client_};
  StreamApi streams_{*client_};
  std::unique_ptr<Timer> timer_ = loop_.CreateTimer([this] { SendDueRequests(); });
  TimePoint start_time_ = loop_.Now();
  size_t sent_count_ = 0;
  size_t finished_count_ = 0;
  TaskGroup requests_;
};

int RunClient(int argc, char** argv) {
  ClientOptions options;
  CLI::App app("Sends the requests of the accounts benchmark.");
  app.add_option("--urls", options.urls)->required()->delimiter(',');
  app.add_option("--gateway-url", options.gateway_url)->required();
  app.add_option("--key-file", options.key_file)->required();
  app.add_option("--titles", options.title_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--gateway-interval", options.gateway_interval, "One start in this many is of the title \"film\"")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--positions", options.position_count, "The least that each list must have")->required();
  app.add_option("--rate", options.rate, "Accounts each second")->required()->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (std::string account; std::cin >> account;) options.accounts.push_back(account);
  if (!options.accounts.empty()) AccountClient(std::move(options)).RunRequests();
  return 0;
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) { return stripecast::RunClient(argc, argv); }
