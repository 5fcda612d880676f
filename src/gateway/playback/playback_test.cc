#include "gateway/playback/playback.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// Answers no call by itself.
struct SilentHeadend final : HeadendClient {
  void Call(ApiRequest request, Callback<ApiResult> done) override {
    last_request = std::move(request);
    calls.push_back(std::move(done));
  }
  uint64_t GenerateRequestId() override { return {}; }
  [[nodiscard]] TimePoint GetMonotonicTime() const override { return {}; }
  void SetToken(std::string /*token*/) override {}

  ApiRequest last_request;
  std::vector<Callback<ApiResult>> calls;
};

class PlaybackTest : public testing::Test {
 protected:
  SimulatedWorld world;
  SimulatedProcess process{world, "gateway"};
  SilentHeadend headend;
  LinkBudget link_budget{/*link_mbit=*/1000, /*takeover_reserve_mbit=*/0};
  MediaCache media;
  AbortFlag open_connection = std::make_shared<std::atomic<bool>>(false);
  Playback playback{{process.runtime(), headend, link_budget, media}, {}, [](const proto::PlaybackClaims& /*claims*/) {
                      return GatewayReservation();
                    }};
};

TEST_F(PlaybackTest, ATakeoverEndsOnceEveryWaitingRequestIsAborted) {
  const std::array flags{std::make_shared<std::atomic<bool>>(false), std::make_shared<std::atomic<bool>>(false)};
  size_t failure_count = 0;
  for (const auto& flag : flags)
    playback.OpenFiles(flag, [&](const Retryable<PresentationFiles*>& files) { failure_count += files ? 0 : 1; });
  for (const auto& flag : flags) {
    EXPECT_FALSE(headend.last_request.is_aborted());
    *flag = true;
  }
  EXPECT_TRUE(headend.last_request.is_aborted());
  headend.calls.at(0)(ApiResult(std::in_place, Json::object()));  // A grant that was already on its way.
  EXPECT_EQ(failure_count, 2);
  EXPECT_FALSE(playback.has_reservation());
}

TEST_F(PlaybackTest, ARequestWaitsThroughTakeoversByAnotherGatewayUntilItsDeadline) {
  std::optional<ErrorCode> error_code;
  playback.OpenFiles(open_connection,
                     [&](const Retryable<PresentationFiles*>& files) { error_code = files.error().code; });
  for (size_t call_count = 2; call_count <= 6; ++call_count) {
    world.RunFor(5s);
    playback.Disconnect({{ErrorCode::kNeedsTakeover, "the stream has another ticket"}});
    EXPECT_EQ(error_code, std::nullopt);
    EXPECT_EQ(headend.calls.size(), call_count);
  }
  playback.CheckTimeouts(process.loop().Now());
  EXPECT_EQ(error_code, ErrorCode::kUnavailable);
}

// At 0 s, a `stopped` report begins a takeover. At 5 s, a request for a playlist waits behind it.
class RequestBehindStopTest : public PlaybackTest {
 protected:
  void SetUp() override {
    ReportStop([this](const Retryable<>& /*stored*/) {
      if (repeats_report) ReportStop([](const Retryable<>& /*stored*/) {});
    });
    world.RunFor(5s);
    playback.OpenFiles(std::make_shared<std::atomic<bool>>(false),
                       [this](const Retryable<PresentationFiles*>& files) { error_code = files.error().code; });
  }

  void ReportStop(Callback<Retryable<>> done) {
    playback.ReportPosition({.state = PlayerState::kStopped,
                             .receive_time = process.loop().Now(),
                             .is_aborted = std::make_shared<std::atomic<bool>>(false)},
                            std::move(done));
  }

  void ExpectFailureAtDeadline() {
    world.RunFor(10s);
    std::exchange(headend.calls, {}).at(0)(MakeRetryable(MakeError(ErrorCode::kUnavailable, "no head-end answers")));
    world.RunFor(14s);
    playback.CheckTimeouts(process.loop().Now());
    EXPECT_EQ(error_code, std::nullopt);
    world.RunFor(1s);
    playback.CheckTimeouts(process.loop().Now());
    EXPECT_EQ(error_code, ErrorCode::kUnavailable);
  }

  bool repeats_report = false;
  std::optional<ErrorCode> error_code;
};

TEST_F(RequestBehindStopTest, KeepsItsDeadlineDuringItsOwnTakeover) { ExpectFailureAtDeadline(); }

TEST_F(RequestBehindStopTest, KeepsItsDeadlineBehindARepeatedReport) {
  repeats_report = true;
  ExpectFailureAtDeadline();
}

}  // namespace
}  // namespace stripecast
