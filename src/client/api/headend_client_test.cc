#include "client/api/headend_client.h"

#include <gmock/gmock.h>

#include "client/api/stream_api.h"
#include "headend/api/json_api.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// A head-end whose one route collects its calls.
struct FakeHeadend {
  FakeHeadend(SimulatedWorld& world, const std::string& name, const KeyRing& keys)
      : process(world, name),
        server(HttpServer::Listen(process.runtime(), name + ":80").value()),
        api(process.runtime(), *server, keys) {
    api.AddRoute("POST", "/v1/test", Role::kIngest, [this](const ApiCall& call) { calls.push_back(call); });
  }

  SimulatedProcess process;
  std::unique_ptr<HttpServer> server;
  JsonApi api;
  std::vector<ApiCall> calls;
};

class HeadendClientTest : public testing::Test {
 protected:
  void StartCall(Json body = {}) {
    result_.reset();
    client_->Call({"POST", "/v1/test", std::move(body)},
                  [this](ApiResult result) { result_.emplace(std::move(result)); });
  }
  ApiResult WaitForResult() {
    world_.RunUntil([this] { return result_.has_value(); });
    return result_.value();
  }
  // Starts a call, and returns the head-end that receives it and the other one.
  std::pair<FakeHeadend&, FakeHeadend&> StartFirstCall() {
    StartCall();
    world_.RunFor(10ms);
    return {first_.calls.empty() ? second_ : first_, first_.calls.empty() ? first_ : second_};
  }

  SimulatedWorld world_;
  KeyRing keys_ = KeyRing::Generate();
  FakeHeadend first_{world_, "first", keys_};
  FakeHeadend second_{world_, "second", keys_};
  SimulatedProcess process_{world_, "client"};
  std::unique_ptr<HeadendClient> client_ =
      HeadendClient::Create(process_.runtime(), {"first:80", "dead:80", "second:80"}, IssueToken(keys_, Role::kIngest));
  std::optional<ApiResult> result_;
};

TEST_F(HeadendClientTest, FailsOverFromAPausedHeadend) {
  auto [selected, other] = StartFirstCall();
  selected.process.SetPaused(true);
  world_.RunFor(1100ms);
  ASSERT_EQ(other.calls.size(), 1U);
  other.calls[0].Reply({{"value", 7}});
  EXPECT_EQ(WaitForResult().value(), Json({{"value", 7}}));
}

TEST_F(HeadendClientTest, AnOverloadRefusesStartsWithARetryDelayAndDelaysNoOtherCall) {
  const auto client = HeadendClient::Create(process_.runtime(), {"first:80"}, IssueToken(keys_, Role::kIngest));
  std::vector<ApiCall> starts;
  first_.api.AddRoute("POST", {"/v1/start", {}, {}, RequestPriority::kStart}, Role::kIngest,
                      [&](const ApiCall& call) { starts.push_back(call); });
  std::vector<ApiError> errors;
  const auto other_client = HeadendClient::Create(process_.runtime(), {"first:80"}, IssueToken(keys_, Role::kAdmin));
  for (int index = 0; index < 900; ++index) {
    (index % 2 == 0 ? client : other_client)->Call({"POST", "/v1/start"}, [&](const ApiResult& result) {
      errors.push_back(result.error());
    });
  }
  client->Call({"POST", "/v1/test"}, [](const ApiResult&) {});
  world_.RunFor(500ms);
  EXPECT_EQ(starts.size(), LoadShedder::kMaxActiveCount);
  EXPECT_EQ(first_.calls.size(), 1U);
  world_.RunFor(2s);
  ASSERT_EQ(errors.size(), 900 - starts.size());
  EXPECT_EQ(errors.at(0).code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(errors.at(0).retry_after, 1s);
}

TEST_F(HeadendClientTest, SpreadsABurstButAvoidsASilentHeadend) {
  for (int i = 0; i < 90; ++i) StartCall();
  world_.RunFor(100ms);
  EXPECT_GE(std::min(first_.calls.size(), second_.calls.size()), 30U);
  EXPECT_EQ(first_.calls.size() + second_.calls.size(), 90U);
  first_.process.SetPaused(true);
  world_.RunFor(2s);
  for (int i = 0; i < 90; ++i) StartCall();
  world_.RunFor(100ms);
  EXPECT_EQ(second_.calls.size(), 180U);
}

TEST_F(HeadendClientTest, DoesNotRepeatASlowCallOrARefusal) {
  auto [selected, other] = StartFirstCall();
  world_.RunFor(10s);
  selected.calls[0].Fail(MakeError(ErrorCode::kResourceExhausted, "full"), 1500ms);
  const ApiError error = WaitForResult().error();
  EXPECT_EQ(error.code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(error.retry_after, 1500ms);
  EXPECT_EQ(selected.calls.size() + other.calls.size(), 1U);
}

TEST_F(HeadendClientTest, RepeatsAnUnansweredResumeOnAnotherHeadendAndAcceptsEitherResponse) {
  for (FakeHeadend* headend : {&first_, &second_}) {
    headend->api.AddRoute("POST",
                          {"/v1/streams/{id}/resume",
                           {"client_id", "sequence", "viewer_epoch", "is_adaptive", "delivery", "has_separate_audio",
                            "needs_any_two_renditions", "age_ms", "audio", "allow_stale_position"}},
                          Role::kIngest, [headend](const ApiCall& call) { headend->calls.push_back(call); });
  }
  std::optional<AdmissionResult> result;
  StreamApi(*client_).ResumeStreamAs(StreamId{1}, {}, [&](AdmissionResult resumed) { result = std::move(resumed); });
  world_.RunFor(1900ms);
  ASSERT_EQ(first_.calls.size() + second_.calls.size(), 1U);
  const FakeHeadend& selected = first_.calls.empty() ? second_ : first_;
  world_.RunFor(3s);
  ASSERT_EQ(first_.calls.size(), 1U);
  ASSERT_EQ(second_.calls.size(), 1U);
  selected.calls[0].Reply({{"start_s", 7}});
  world_.RunFor(100ms);
  EXPECT_EQ(result.value().value().start_time, 7s);
}

TEST_F(HeadendClientTest, RetriesAnUnavailableResponseUntilTheTimeout) {
  auto [selected, other] = StartFirstCall();
  selected.calls[0].Fail(MakeError(ErrorCode::kUnavailable, "no owner"));
  EXPECT_THAT(WaitForResult().error().message, testing::EndsWith("15 s: no owner"));
  EXPECT_EQ(other.calls.size(), 1U);
}

TEST_F(HeadendClientTest, ReportsInvalidBodiesAndCredentials) {
  StartCall(Json::array({1}));
  EXPECT_EQ(WaitForResult().error().code, ErrorCode::kInvalidArgument);
  client_->SetToken(IssueToken(keys_, Role::kBackend));
  StartCall();
  EXPECT_EQ(WaitForResult().error().code, ErrorCode::kPermissionDenied);
  client_->SetToken("invalid");
  StartCall();
  EXPECT_EQ(WaitForResult().error().code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(first_.calls.size() + second_.calls.size(), 0U);
}

}  // namespace
}  // namespace stripecast
