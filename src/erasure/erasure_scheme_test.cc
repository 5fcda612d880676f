#include "erasure/erasure_scheme.h"

#include <gtest/gtest.h>

#include "erasure/quorum_policy.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// Returns whether each unit is on a working slot, or has all inputs of its reconstruction on working slots.
bool CanProduceAllUnits(const StripeMap& map, SlotMask faulty_slots) {
  for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
    const PieceId piece = PieceId::ForUnit(unit);
    if (!HasSlot(faulty_slots, map.GetSlot(piece))) continue;
    if ((GetInputSlots(map, PlanPieceReconstruction(map, piece, faulty_slots)) & faulty_slots) != 0) return false;
  }
  return true;
}

std::vector<ErasureScheme> ListValidSchemes(uint32_t max_group_size) {
  std::vector<ErasureScheme> schemes;
  for (uint32_t group_size = 0; group_size <= max_group_size; ++group_size) {
    for (const uint32_t parity_count : {1, 2, 3}) schemes.emplace_back(group_size, parity_count);
  }
  std::erase_if(schemes, std::not_fn(&ErasureScheme::IsValid));
  return schemes;
}

TEST(ErasureSchemeTest, AllowsOneParityFrom3SlotsAndTwoFrom7) {
  EXPECT_EQ(ListValidSchemes(20).size(), 14 + 10);
  EXPECT_FALSE(ErasureScheme(6, 2).IsValid());
  EXPECT_EQ(ErasureScheme(8, 0), ErasureScheme(8, 1));
}

TEST(ErasureSchemeTest, ToleratesExactlyTheFaultsThatReconstructionCovers) {
  for (const ErasureScheme scheme : ListValidSchemes(10)) {
    const uint32_t group_size = scheme.group_size();
    const StripeMap map{.scheme = scheme, .seed = group_size, .unit_count = scheme.data_count()};
    for (SlotMask faulty_slots = 0; faulty_slots <= scheme.GetAllSlots(); ++faulty_slots) {
      ASSERT_EQ(scheme.CanTolerate(faulty_slots), CanProduceAllUnits(map, faulty_slots)) << faulty_slots;
      ASSERT_EQ(scheme.IsReadableFrom(group_size - std::popcount(faulty_slots)), scheme.CanTolerate(faulty_slots));
    }
  }
}

TEST(QuorumPolicyTest, QuorumsIntersectAndSurviveTheToleratedFaults) {
  for (const ErasureScheme scheme : ListValidSchemes(kMaxGroupSize)) {
    const uint32_t group_size = scheme.group_size();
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
  const auto list_quorums = [](uint32_t group_size, uint32_t parity_count = 1) {
    const QuorumPolicy quorums{ErasureScheme(group_size, parity_count)};
    return std::tuple(quorums.GetMarkerWriteQuorum(), quorums.GetPositionWriteQuorum(), quorums.GetReadQuorum(),
                      quorums.UsesPositionHints());
  };
  EXPECT_EQ(list_quorums(3), std::tuple(2, 2, 2, true));
  EXPECT_EQ(list_quorums(4), std::tuple(3, 3, 2, true));
  EXPECT_EQ(list_quorums(5), std::tuple(3, 4, 3, false));
  EXPECT_EQ(list_quorums(16), std::tuple(3, 4, 14, false));
  EXPECT_EQ(list_quorums(7, 2), std::tuple(4, 5, 4, false));
  EXPECT_EQ(list_quorums(12, 2), std::tuple(4, 5, 9, false));
}

}  // namespace
}  // namespace stripecast
