#include "gateway/playback/gateway_capacity.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

using enum GatewayCapacity::Claimant;

constexpr uint64_t kOneMbit = 125'000;

// Every playback has 1 Mbit/s, and new ones may reserve 85 Mbit/s.
class GatewayCapacityTest : public testing::Test {
 protected:
  GatewayCapacityTest() { capacity_.UpdateOrigin(kDefaultOriginShare, now_); }

  // Returns how many of `count` are admitted.
  int AdmitPlaybacks(int count, proto::Ticket::Delivery delivery, GatewayCapacity::Claimant claimant = kNewPlayback) {
    const size_t initial_count = reservations_.size();
    for (int index = 0; index < count; ++index) {
      if (auto reservation = capacity_.ReservePlayback(1e6, delivery, claimant)) reservations_.push_back(*reservation);
    }
    return static_cast<int>(reservations_.size() - initial_count);
  }

  // Requests misses of `miss_mbit` for a minute, and returns the Mbit/s that have started.
  double ServeMisses(int miss_mbit) {
    const TimePoint end_time = now_ + 60s;
    int served_count = 0;
    while (now_ < end_time) {
      for (int index = 0; index < miss_mbit; ++index) {
        const auto start_time =
            capacity_.ScheduleOriginTransfer(kOneMbit, true, now_ + (index * Duration(1s) / miss_mbit));
        served_count += start_time && *start_time < end_time ? 1 : 0;
      }
      capacity_.UpdateOrigin(kDefaultOriginShare, now_ += 1s);
    }
    return served_count / 60.0;
  }

  void AdmitCdnAudience(int count) {
    while (count > 0) {
      count -= AdmitPlaybacks(count, proto::Ticket::CDN);
      ServeMisses(0);
    }
  }

  TimePoint now_{1h};
  GatewayCapacity capacity_{{.link_mbit = 100}, /*takeover_reserve_mbit=*/0};
  std::vector<Quota::Reservation> reservations_;
};

TEST_F(GatewayCapacityTest, CdnPlaybacksReserveTheirBitratesUntilTheirHitsAreMeasured) {
  EXPECT_EQ(AdmitPlaybacks(1000, proto::Ticket::CDN), 85);
  AdmitCdnAudience(1000);
  EXPECT_NEAR(capacity_.GetStatus().origin_mbit, 85.0 / 4, 0.01);
  EXPECT_EQ(AdmitPlaybacks(1000, proto::Ticket::GATEWAY), 63);
}

TEST_F(GatewayCapacityTest, OriginReservationFollowsTheMisses) {
  AdmitCdnAudience(1000);
  EXPECT_NEAR(ServeMisses(51), 51, 0.1);
  EXPECT_NEAR(capacity_.GetStatus().origin_mbit, 60, 0.1);
}

TEST_F(GatewayCapacityTest, ColdCacheGetsOnlyWhatOtherPlaybacksLeave) {
  AdmitCdnAudience(1000);
  ASSERT_EQ(AdmitPlaybacks(60, proto::Ticket::GATEWAY), 60);
  const double served_mbit = ServeMisses(1000);
  EXPECT_GT(served_mbit, 29);
  EXPECT_LT(served_mbit, 33);
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::CDN), 0);
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::GATEWAY), 0);
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::CDN, kAdmittedPlayback), 1);
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::GATEWAY, kAdmittedPlayback), 1);
}

TEST_F(GatewayCapacityTest, BusyCpuRefusesOnlyNewCdnPlaybacks) {
  capacity_.SetLimits({.link_mbit = 100, .has_idle_cpu = false});
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::CDN), 0);
  EXPECT_EQ(AdmitPlaybacks(1, proto::Ticket::CDN, kAdmittedPlayback), 1);
}

}  // namespace
}  // namespace stripecast
