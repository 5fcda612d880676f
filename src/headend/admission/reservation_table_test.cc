#include "headend/admission/reservation_table.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void AddStreams(ReservationTable& table, uint64_t stream_count) {
  for (uint64_t index = 0; index < stream_count; ++index) {
    table.PutReservation(StreamId{index}, {1, {ReplicaId{1}}, {4e6, 0, 0, ViewerXor::kPrefix}, WallTime(24h)});
  }
}

TEST(ReservationTableTest, RepricesAndPinsARaisedMirrorLevel) {
  ReservationTable table{GroupLayout(ErasureScheme(8))};
  AddStreams(table, 2);
  table.RepriceReservation(StreamId{0}, [](Reservation& repriced) { repriced.profile.mirror_level = 6; });
  EXPECT_NEAR(table.load().link_rate, 4e6 + 5.5e6, 1);
  EXPECT_EQ(table.coverages().at(ReplicaId{1}).GetPinnedMirrorLevel(), 6);
  table.EraseReservation(StreamId{0});
  EXPECT_EQ(table.coverages().at(ReplicaId{1}).GetPinnedMirrorLevel(), 0);
  table.EraseReservation(StreamId{1});
  EXPECT_TRUE(table.replicas().empty());
}

TEST(ReservationTableTest, ExpiresDisconnectedAndPausedStreams) {
  ReservationTable table{GroupLayout(ErasureScheme(8))};
  AddStreams(table, 3);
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

TEST(ReservationTableTest, PausedPlayerOutlivesItsGateway) {
  ReservationTable table{GroupLayout(ErasureScheme(8))};
  for (const uint64_t index : {0, 1, 2}) {
    table.PutReservation(StreamId{index}, {.pauses_without_connection = index > 0});
    table.RecordConnection(StreamId{index}, /*is_paused=*/index < 2);
  }
  EXPECT_THAT(table.AdvanceClock(60s, 30s, 60s), ElementsAre(StreamId{0}, StreamId{2}));
  EXPECT_THAT(table.AdvanceClock(1s, 30s, 60s), ElementsAre(StreamId{0}, StreamId{1}, StreamId{2}));
}

TEST(ReservationTableTest, AveragesTheBuffersThatSeeksAndEarlyClosesDiscard) {
  constexpr WallTime kPhase(24h);
  constexpr double kBufferRate = 6e6 * 5 / 30;
  ReservationTable table{GroupLayout(ErasureScheme(8))};
  for (const uint64_t index : {0, 1, 2, 3}) {
    table.PutReservation(StreamId{index},
                         {.replica = {.duration = 100s}, .profile = {.bits_per_second = 6e6, .mirror_level = 6}});
    table.SetPhase(StreamId{index}, kPhase);
  }
  std::ignore = table.AdvanceClock(10s, 1h, 1h);
  table.RecordClose(StreamId{0}, kPhase + 100s);
  table.RecordConnection(StreamId{1}, /*is_paused=*/true);
  table.SetPhase(StreamId{1}, kPhase + 10s);
  EXPECT_EQ(table.discard_rate(), 0);

  table.RecordClose(StreamId{2}, kPhase + 50s);
  EXPECT_NEAR(table.discard_rate(), kBufferRate, 1);
  for (int seek = 1; seek <= 10; ++seek) table.SetPhase(StreamId{3}, kPhase + (seek * 10s));
  EXPECT_NEAR(table.discard_rate(), 2 * kBufferRate, 1);
  std::ignore = table.AdvanceClock(5min, 1h, 1h);
  EXPECT_LT(table.discard_rate(), 1e-3 * kBufferRate);
}

}  // namespace
}  // namespace stripecast
