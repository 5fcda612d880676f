#include "erasure/reconstruction_plan.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>

#include "base/xor.h"
#include "erasure/piece_info.h"

namespace stripecast {
namespace {

// A replica with random size, seed and contents.
struct RandomReplica {
  RandomReplica() {
    map = {ErasureScheme(*rc::gen::inRange(kMinGroupSize, kMaxGroupSize + 1)), *rc::gen::arbitrary<uint64_t>(),
           *rc::gen::inRange(1U, 60U)};
    mirror_level = *rc::gen::inRange(0U, map.scheme.GetMaxMirrorLevel() + 1);
    std::mt19937_64 random(map.seed);
    for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
      Buffer data = Buffer::Allocate(1 + (random() % 700));
      for (uint8_t& byte : data.mutable_span()) byte = random();
      manifest.AddUnit(data.size(), ComputeChecksum(data.span()), 2s, true);
      units.push_back(data);
    }
    if (*rc::gen::arbitrary<bool>()) map.tail_layer_masks = ChooseCompactLayers(manifest, map);
  }

  void AddUnits(UnitRange range, Buffer& sum) const {
    for (UnitIndex unit = range.begin; unit < range.end; ++unit) {
      XorBytes(sum.span(), units[unit].span(), sum.mutable_span());
    }
  }

  StripeMap map;
  uint32_t mirror_level;
  Manifest manifest;
  std::vector<Buffer> units;
};

Buffer MakeZeros(size_t length) { return Buffer::CopyFrom(std::vector<uint8_t>(length)); }

TEST(ReconstructionPlanTest, PiecesAndPrefixYieldTheUnitWithoutItsSlot) {
  EXPECT_TRUE(rc::check([] {
    const RandomReplica replica;
    const UnitIndex unit = *rc::gen::inRange(0U, replica.map.unit_count);
    const UnitIndex prefix_begin =
        *rc::gen::inRange(GetSegment(replica.map, replica.mirror_level, unit).begin, unit + 1);
    Buffer sum = MakeZeros(replica.units[unit].size());
    replica.AddUnits({prefix_begin, unit}, sum);
    const UnitReconstruction plan =
        PlanUnitReconstruction(replica.map, {unit, replica.mirror_level, 0, unit - prefix_begin});
    for (const auto& [piece, coefficient] : plan.terms) {
      RC_ASSERT(replica.map.GetSlot(piece) != replica.map.GetSlot(PieceId::ForUnit(unit)));
      replica.AddUnits(replica.map.GetCoveredUnits(piece), sum);
    }
    RC_ASSERT(std::ranges::equal(sum.span(), replica.units[unit].span()));
  }));
}

TEST(ReconstructionPlanTest, EveryPieceIsOnOneSlotAndHasTheDerivedChecksum) {
  EXPECT_TRUE(rc::check([] {
    const RandomReplica replica;
    std::multiset<PieceId> pieces;
    for (SlotIndex slot = 0; slot < replica.map.scheme.group_size(); ++slot) {
      for (const PieceId piece : replica.map.ListPieces(slot, replica.mirror_level)) {
        RC_ASSERT(replica.map.GetSlot(piece) == slot);
        RC_ASSERT(!pieces.contains(piece));
        pieces.insert(PieceId::Decode(piece.Encode()));
        Buffer sum = MakeZeros(GetPieceLength(replica.manifest, replica.map, piece));
        replica.AddUnits(replica.map.GetCoveredUnits(piece), sum);
        RC_ASSERT(GetPieceChecksum(replica.manifest, replica.map, piece) == ComputeChecksum(sum.span()));
      }
    }
    RC_ASSERT(pieces.size() == replica.map.GetStripeCount() + (replica.mirror_level == 0 ? replica.map.unit_count : 0));
  }));
}

TEST(ReconstructionPlanTest, AMirrorParityFollowsFromLowerLayersWithoutAnyOneOtherSlot) {
  EXPECT_TRUE(rc::check([] {
    const RandomReplica replica;
    const StripeMap& map = replica.map;
    const PieceId parity =
        PieceId::ForParity(*rc::gen::inRange(0U, map.GetStripeCount()), std::max(1U, replica.mirror_level));
    for (SlotIndex faulty_slot = 0; faulty_slot < map.scheme.group_size(); ++faulty_slot) {
      if (faulty_slot == map.GetSlot(parity)) continue;
      Buffer sum = MakeZeros(GetPieceLength(replica.manifest, map, parity));
      for (const auto& [piece, coefficient] : PlanMirrorParity(map, parity, GetSlotBit(faulty_slot))) {
        RC_ASSERT(map.GetSlot(piece) != faulty_slot && piece.layer < parity.layer);
        replica.AddUnits(map.GetCoveredUnits(piece), sum);
      }
      RC_ASSERT(GetPieceChecksum(replica.manifest, map, parity) == ComputeChecksum(sum.span()));
    }
  }));
}

TEST(ReconstructionPlanTest, ACompactLayerCoversTheShorterPartAndOtherLayersAPrefix) {
  Manifest manifest;
  for (const uint32_t length : {5, 5, 9, 5, 3, 4, 2, 7, 8}) manifest.AddUnit(length, 0, 2s, true);
  StripeMap map{.scheme = ErasureScheme(8), .unit_count = manifest.unit_count()};
  const auto list_covered_units = [&](StripeIndex stripe) {
    std::vector<UnitRange> ranges;
    for (uint32_t layer = 0; layer <= 4; ++layer)
      ranges.push_back(map.GetCoveredUnits(PieceId::ForParity(stripe, layer)));
    return ranges;
  };
  EXPECT_EQ(list_covered_units(0), (std::vector<UnitRange>{{0, 7}, {0, 4}, {0, 2}, {0, 6}, {0, 1}}));
  EXPECT_EQ(list_covered_units(1), (std::vector<UnitRange>{{7, 9}, {7, 9}, {7, 9}, {7, 9}, {7, 8}}));
  map.tail_layer_masks = ChooseCompactLayers(manifest, map);
  EXPECT_EQ(list_covered_units(0), (std::vector<UnitRange>{{0, 7}, {4, 7}, {0, 2}, {6, 7}, {0, 1}}));
  EXPECT_EQ(list_covered_units(1), (std::vector<UnitRange>{{7, 9}, {8, 9}, {8, 9}, {8, 9}, {7, 8}}));
}

TEST(ReconstructionPlanTest, DegradedCostFallsWithPrefixXorAndMirrorLevel) {
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 0, ViewerXor::kNone).transfer_count, 1 + (42.0 / 56), 1e-9);
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 0, ViewerXor::kPrefix).transfer_count, 1 + (21.0 / 56), 1e-9);
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 1, ViewerXor::kPrefix).transfer_count, 1 + (9.0 / 56), 1e-9);
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 1, ViewerXor::kPrefix).read_count, 1 + (12.0 / 56), 1e-9);
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 2, ViewerXor::kPrefix).transfer_count, 1 + (5.0 / 56), 1e-9);
  EXPECT_NEAR(GetDegradedCost(ErasureScheme(8), 6, ViewerXor::kNone).transfer_count, 1, 1e-9);
}

}  // namespace
}  // namespace stripecast
