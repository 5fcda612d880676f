#include "headend/streams/reservation_table.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr GroupResources kResources{.link_mbit = 1000, .disk_mib_s = 1000, .utilization = 0.96};

// Offers `stream_count` streams of one replica with phases `interval` apart.
void OfferStreams(ReservationTable& table, uint64_t stream_count, Duration interval) {
  for (uint64_t index = 0; index < stream_count; ++index) {
    const Reservation reservation{
        1, ReplicaId{1}, 0, 3000, {4e6, 0, 0, ViewerXor::kPrefix}, WallTime(24h + index * interval)};
    if (table.HasCapacity(reservation, kResources)) table.PutReservation(StreamId{index}, reservation);
  }
}

TEST(ReservationTableTest, FillsTheGroupWhenPhasesAreSpread) {
  ReservationTable table(8);
  OfferStreams(table, 2000, 20ms);
  EXPECT_EQ(table.size(), ComputeMaxStreamCount(kResources, PriceStream(8, {4e6, 0, 0, ViewerXor::kPrefix})));
}

TEST(ReservationTableTest, LimitsACrowdInPhaseToOneSecondOfOneLink) {
  ReservationTable table(8);
  OfferStreams(table, 2000, 0ms);
  const double transfer_s = static_cast<double>(table.size()) * 8e6 / 950e6;
  EXPECT_GT(transfer_s, 0.5);
  EXPECT_LT(transfer_s, 1);
  EXPECT_TRUE(table.HasCapacity({1, ReplicaId{2}, 0, 3000, {4e6}, WallTime(24h)}, kResources));
  EXPECT_TRUE(table.HasCapacity({1, ReplicaId{1}, 0, 3000, {4e6}, WallTime(24h + 1s)}, kResources));
}

TEST(ReservationTableTest, ACrowdFitsTwoLongUnitsInARowOnOneNode) {
  ReservationTable table(8);
  // Two standard deviations make a unit 1.53 times the mean.
  const StreamProfile profile{.bits_per_second = 4e6, .stripe_bits_per_second_deviation = 0.4e6, .mirror_level = 6};
  for (uint64_t index = 0; index < 2000; ++index) {
    const Reservation reservation{1, ReplicaId{1}, 0, 3000, profile, WallTime(24h + (static_cast<int>(index) * 4ms))};
    if (table.HasCapacity(reservation, kResources)) table.PutReservation(StreamId{index}, reservation);
  }
  // The crowd spans 8 s, so the node has 10 s for both units.
  const double transfer_s = table.load().link_rate * 2 * 2 * 1.53 / 950e6;
  EXPECT_GT(transfer_s, 8);
  EXPECT_LT(transfer_s, 11.5);
}

TEST(ReservationTableTest, ShortTitleIsLimitedByItsBusiestSlot) {
  // With a full mirror, each survivor sends one unit of a whole stripe; one of them also sends the eighth unit.
  for (const auto& [unit_count, expected_count] : {std::pair(7U, 1596), std::pair(8U, 945)}) {
    ReservationTable table(8);
    for (uint64_t index = 0; index < 2000; ++index) {
      const Reservation reservation{
          1, ReplicaId{1}, 0, unit_count, {4e6, 0, 6, ViewerXor::kPrefix}, WallTime(index * 1s)};
      if (table.HasCapacity(reservation, kResources)) table.PutReservation(StreamId{index}, reservation);
    }
    EXPECT_NEAR(table.size(), expected_count, 1);
  }
}

TEST(ReservationTableTest, RepricesAndPinsARaisedMirrorLevel) {
  ReservationTable table(8);
  OfferStreams(table, 2, 1s);
  table.SetMirrorLevel(StreamId{0}, 6);
  EXPECT_NEAR(table.load().link_rate, 4e6 + 5.5e6, 1);
  EXPECT_EQ(table.replicas().at(ReplicaId{1}).GetPinnedMirrorLevel(), 6);
  table.EraseReservation(StreamId{0});
  EXPECT_EQ(table.replicas().at(ReplicaId{1}).GetPinnedMirrorLevel(), 0);
  table.EraseReservation(StreamId{1});
  EXPECT_TRUE(table.replicas().empty());
}

TEST(ReservationTableTest, ExpiresDisconnectedAndPausedStreams) {
  ReservationTable table(8);
  OfferStreams(table, 3, 1s);
  const auto advance_second = [&] {
    table.RecordConnection(StreamId{0}, /*is_paused=*/false);
    table.RecordConnection(StreamId{0}, /*is_paused=*/true);  // From a node that missed the unpause.
    table.RecordConnection(StreamId{1}, /*is_paused=*/true);
    return table.AdvanceClock(1s, 30s, 60s);
  };
  for (int second = 0; second < 30; ++second) EXPECT_THAT(advance_second(), IsEmpty());
  for (int second = 30; second <= 60; ++second) EXPECT_THAT(advance_second(), ElementsAre(StreamId{2}));
  EXPECT_THAT(advance_second(), ElementsAre(StreamId{1}, StreamId{2}));
}

}  // namespace
}  // namespace stripecast
