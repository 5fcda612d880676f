#include "erasure/erasure_scheme.h"

#include <gtest/gtest.h>

#include "erasure/quorum_policy.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// Returns whether each unit is on a working slot, or has all inputs of its reconstruction on working slots.
bool CanProduceAllUnits(const StripeMap& map, SlotMask faulty_slots) {
  const auto is_faulty = [&](PieceId piece) { return HasSlot(faulty_slots, map.GetSlot(piece)); };
  for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
    const PieceId piece = PieceId::ForUnit(unit);
    if (is_faulty(piece) && std::ranges::any_of(PlanPieceReconstruction(map, piece), is_faulty)) return false;
  }
  return true;
}

TEST(ErasureSchemeTest, ToleratesExactlyTheFaultsThatReconstructionCovers) {
  for (uint32_t group_size = kMinGroupSize; group_size <= 10; ++group_size) {
    const ErasureScheme scheme(group_size);
    const StripeMap map{.scheme = scheme, .seed = group_size, .unit_count = scheme.data_count()};
    for (SlotMask faulty_slots = 0; faulty_slots <= scheme.GetAllSlots(); ++faulty_slots) {
      ASSERT_EQ(scheme.CanTolerate(faulty_slots), CanProduceAllUnits(map, faulty_slots)) << faulty_slots;
      ASSERT_EQ(scheme.IsReadableFrom(group_size - std::popcount(faulty_slots)), scheme.CanTolerate(faulty_slots));
    }
  }
}

TEST(QuorumPolicyTest, QuorumsIntersectAndSurviveTheToleratedFaults) {
  for (uint32_t group_size = kMinGroupSize; group_size <= kMaxGroupSize; ++group_size) {
    const ErasureScheme scheme(group_size);
    const QuorumPolicy quorums(scheme);
    EXPECT_GT(quorums.GetReadQuorum() + quorums.GetMarkerWriteQuorum(), group_size);
    EXPECT_GT(quorums.GetReadQuorum() + quorums.GetPositionWriteQuorum(), group_size);
    const SlotMask working_slots = scheme.GetAllSlots() >> scheme.parity_count();
    EXPECT_TRUE(quorums.IsMarkerWriteQuorum(working_slots));
    EXPECT_TRUE(quorums.IsPositionWriteQuorum(working_slots));
    EXPECT_TRUE(quorums.IsReadQuorum(working_slots));
  }
}

// Stored markers and positions are on this many nodes, so a later release must not read fewer.
TEST(QuorumPolicyTest, KeepsTheQuorumsOfStoredClusters) {
  const auto list_quorums = [](uint32_t group_size) {
    const QuorumPolicy quorums{ErasureScheme(group_size)};
    return std::tuple(quorums.GetMarkerWriteQuorum(), quorums.GetPositionWriteQuorum(), quorums.GetReadQuorum(),
                      quorums.UsesPositionHints());
  };
  EXPECT_EQ(list_quorums(3), std::tuple(2, 2, 2, true));
  EXPECT_EQ(list_quorums(4), std::tuple(3, 3, 2, true));
  EXPECT_EQ(list_quorums(5), std::tuple(3, 4, 3, false));
  EXPECT_EQ(list_quorums(16), std::tuple(3, 4, 14, false));
}

}  // namespace
}  // namespace stripecast
