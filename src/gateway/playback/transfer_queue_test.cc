#include "gateway/playback/transfer_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "gateway/playback/gateway_capacity.h"
#include "gateway/playback/playout_clock.h"

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr uint64_t kOneMbit = 125'000;

// The queue carries 10 Mbit/s, and has a debt of 1 s.
class TransferQueueTest : public testing::Test {
 protected:
  TransferQueueTest() {
    queue_.SetRate(10e6, kStart);
    EXPECT_TRUE(queue_.TryAcquire(104 * kOneMbit / 10, kStart));
  }

  void AddTurn(const TransferQueue::Transfer& transfer) {
    turns_.emplace_back().emplace(
        queue_, transfer, [this, index = turns_.size() - 1] { wake_times_[index] = now_; }, now_);
    wake_times_.push_back(now_);
  }

  // Polls each turn only when it asks for that. Returns the seconds at which they start.
  std::vector<double> RunTurns() {
    std::vector<double> start_seconds(turns_.size(), -1);
    while (std::ranges::min(wake_times_) != TimePoint::max()) {
      const auto index = std::ranges::min_element(wake_times_) - wake_times_.begin();
      now_ = std::exchange(wake_times_[index], TimePoint::max());
      if (!turns_[index]) continue;
      if (turns_[index]->TryAcquire(now_)) {
        start_seconds[index] = std::round(100 * ToSeconds(now_ - kStart)) / 100;
      } else {
        wake_times_[index] = turns_[index]->retry_time();
      }
    }
    return start_seconds;
  }

  TimePoint now_ = kStart;
  TransferQueue queue_;
  std::vector<TimePoint> wake_times_;
  std::deque<std::optional<TransferQueue::Turn>> turns_;
};

TEST_F(TransferQueueTest, StartsTheEarliestDeadlineFirstAtItsRate) {
  for (const Duration slack : {6s, 2s, 3s}) AddTurn({.byte_count = 5 * kOneMbit, .deadline = kStart + slack});
  EXPECT_EQ(RunTurns(), std::vector({2.0, 1.0, 1.5}));
}

TEST_F(TransferQueueTest, ACancelledTurnCostsNothingAndWakesTheNext) {
  for (const Duration slack : {1s, 2s}) AddTurn({.byte_count = 50 * kOneMbit, .deadline = kStart + slack});
  ASSERT_FALSE(turns_[1]->TryAcquire(now_));
  wake_times_[1] = turns_[1]->retry_time();
  turns_[0].reset();
  EXPECT_EQ(RunTurns(), std::vector({-1.0, 1.0}));
}

TEST_F(TransferQueueTest, ChargesAndRefundsMoveTheNextStart) {
  AddTurn({.byte_count = 1});
  queue_.Charge(10 * kOneMbit, now_);
  queue_.Charge(-static_cast<int64_t>(5 * kOneMbit), now_);
  EXPECT_EQ(RunTurns(), std::vector({1.5}));
}

TEST_F(TransferQueueTest, AShortTransferPassesWaitingDownloads) {
  for (uint64_t client_id = 0; client_id < 100; ++client_id)
    AddTurn({.byte_count = 8 * kOneMbit, .client_id = client_id});
  AddTurn({.byte_count = 5000, .client_id = 100});
  EXPECT_EQ(RunTurns().back(), 1.0);
}

TEST_F(TransferQueueTest, AClientWithManyTransfersYieldsToDeadlines) {
  for (int index = 0; index < 60; ++index) AddTurn({.byte_count = kOneMbit, .client_id = 1});
  AddTurn({.byte_count = kOneMbit, .deadline = kStart + 2s, .client_id = 2});
  EXPECT_LT(RunTurns().back(), 1.5);
}

TEST(PlayoutClockTest, ASegmentIsDueWhenThePreviousOnesHavePlayed) {
  PlayoutClock clock;
  EXPECT_EQ(clock.ScheduleSegment(10s, 12s, kStart), kStart + PlayoutClock::kStartSlack);
  EXPECT_EQ(clock.ScheduleSegment(12s, 14s, kStart + 1s), kStart + 2s);
  EXPECT_EQ(clock.ScheduleSegment(14s, 26s, kStart + 1s), kStart + 4s);
  EXPECT_EQ(clock.ScheduleSegment(26s, 28s, kStart + 1s), kStart + 1s + PlayoutClock::kMaxSlack);
  // After a pause, a seek back and a seek ahead.
  EXPECT_EQ(clock.ScheduleSegment(28s, 30s, kStart + 1h), kStart + 1h);
  for (const Duration start_time : {28s, 60s}) {
    EXPECT_EQ(clock.ScheduleSegment(start_time, start_time + 2s, kStart + 1h), kStart + 1h + PlayoutClock::kStartSlack);
    EXPECT_EQ(clock.ScheduleSegment(start_time + 2s, start_time + 4s, kStart + 1h), kStart + 1h + 2s);
  }
}

TEST(PlayoutClockTest, AWaitForTheFirstSegmentDelaysTheSecond) {
  PlayoutClock clock;
  clock.ScheduleSegment(0s, 2s, kStart);
  clock.RecordSend(2s, kStart + 3s);
  EXPECT_EQ(clock.ScheduleSegment(2s, 4s, kStart + 3s), kStart + 5s);
}

TEST(PlayoutClockTest, ARequestAfterAnAbortedOneIsASeek) {
  PlayoutClock clock;
  const auto is_aborted = std::make_shared<std::atomic<bool>>(false);
  clock.ScheduleSegment(0s, 12s, kStart, is_aborted);
  *is_aborted = true;
  EXPECT_EQ(clock.ScheduleSegment(12s, 14s, kStart), kStart + PlayoutClock::kStartSlack);
}

TEST(PlayoutClockTest, APlayerWithAFullBufferPassesOneThatFillsItsBuffer) {
  const auto get_final_slack = [](Duration request_interval) {
    PlayoutClock clock;
    clock.ScheduleSegment(0s, 30s, kStart);
    Duration slack{};
    for (int index = 0; index < 100; ++index) {
      const TimePoint now = kStart + (index * request_interval);
      slack = clock.ScheduleSegment(30s + (index * 2s), 32s + (index * 2s), now) - now;
    }
    return slack;
  };
  EXPECT_EQ(get_final_slack(2s), PlayoutClock::kStartSlack);
  EXPECT_EQ(get_final_slack(1850ms), PlayoutClock::kMaxSlack);
}

// Players that fill buffers of 30 s without any other limit take all reservations within 15 s, and then all seek.
TEST(LinkQueueTest, PlayersOfAFullGatewayNeitherStallNorExceedItsGoodput) {
  struct Player {
    TimePoint start_time;
    PlayoutClock clock;
    Duration end_time{};
    std::optional<TimePoint> play_end_time;
    std::optional<TransferQueue::Turn> turn;
    uint64_t byte_count = 0;
  };
  constexpr int kPlayerCount = 212;  // Of 4 Mbit/s.
  constexpr Duration kDuration = 60s;
  std::mt19937 random(1);
  GatewayCapacity capacity({.link_mbit = 1000}, 0);
  TransferQueue& link = capacity.GetLinkQueue(kStart);
  std::deque<Player> players(kPlayerCount);
  for (int index = 0; index < kPlayerCount; ++index) players[index].start_time = kStart + (index * 70ms);
  Duration min_slack = Duration::max();
  uint64_t sent_byte_count = 0;
  for (TimePoint now = kStart; now < kStart + kDuration; now += 5ms) {
    for (Player& player : players) {
      if (now == kStart + 30s) {
        player.turn.reset();
        player.play_end_time.reset();
        player.end_time += 1h;
      }
      if (now < player.start_time || player.play_end_time > now + 28s) continue;
      if (!player.turn) {
        player.byte_count = (4 * kOneMbit) + (random() % (8 * kOneMbit));
        const TimePoint deadline = player.clock.ScheduleSegment(player.end_time, player.end_time + 2s, now);
        player.turn.emplace(link, TransferQueue::Transfer{player.byte_count, deadline}, [] {}, now);
      }
      if (!player.turn->TryAcquire(now)) continue;
      player.turn.reset();
      player.clock.RecordSend(2s, now);
      sent_byte_count += player.byte_count;
      if (player.play_end_time) min_slack = std::min<Duration>(min_slack, *player.play_end_time - now);
      player.play_end_time = player.play_end_time.value_or(now) + 2s;
      player.end_time += 2s;
    }
  }
  EXPECT_GT(min_slack, 0s);
  EXPECT_LT(sent_byte_count / kOneMbit / (kDuration / 1s), 935);
}

}  // namespace
}  // namespace stripecast
