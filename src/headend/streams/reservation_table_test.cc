#include "headend/streams/reservation_table.h"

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
  ReservationTable table(8);
  AddStreams(table, 2);
  table.SetMirrorLevel(StreamId{0}, 6);
  EXPECT_NEAR(table.load().link_rate, 4e6 + 5.5e6, 1);
  EXPECT_EQ(table.replicas().at(ReplicaId{1}).GetPinnedMirrorLevel(), 6);
  table.EraseReservation(StreamId{0});
  EXPECT_EQ(table.replicas().at(ReplicaId{1}).GetPinnedMirrorLevel(), 0);
  table.EraseReservation(StreamId{1});
  EXPECT_TRUE(table.replicas().empty());
}

TEST(ReservationTableTest, RepricesLookAheadInBothDirections) {
  ReservationTable table(8);
  AddStreams(table, 1);
  table.SetViewerXor(StreamId{0}, ViewerXor::kLookAhead);
  EXPECT_NEAR(table.load().link_rate, 4e6 * (1 + 15.0 / 56), 1);
  table.SetViewerXor(StreamId{0}, ViewerXor::kPrefix);
  EXPECT_NEAR(table.load().link_rate, 5.5e6, 1);
}

TEST(ReservationTableTest, ExpiresDisconnectedAndPausedStreams) {
  ReservationTable table(8);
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

}  // namespace
}  // namespace stripecast
