#include <gtest/gtest.h>

#include <map>
#include <random>

#include "erasure/piece_info.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

using Bytes = std::vector<uint8_t>;

// Multiplies by 2 in GF(2^8), independently of the product's arithmetic.
uint8_t DoubleElement(uint8_t element) { return (element << 1) ^ (element >= 0x80 ? 0x1D : 0); }

// A whole stripe and a shorter one, with every stored piece computed from its definition. The units' lengths lie on
// both sides of the vector lengths of ISA-L.
class DualParityReplica {
 public:
  explicit DualParityReplica(uint32_t group_size) {
    std::mt19937_64 random(group_size);
    map = {ErasureScheme(group_size, 2), random(), 0};
    map.unit_count = map.scheme.data_count() + 1 + (group_size * 3 % map.scheme.data_count());
    constexpr std::array kLengths{1, 2, 15, 17, 31, 33, 63, 64, 65, 129, 300};
    for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
      Bytes& bytes = pieces[PieceId::ForUnit(unit)];
      bytes.resize(kLengths[random() % kLengths.size()]);
      std::ranges::generate(bytes, std::ref(random));
      manifest.AddUnit(bytes.size(), ComputeChecksum(bytes), 2s, true);
    }
    map.tail_layer_masks = ChooseCompactLayers(manifest, map);
    for (StripeIndex stripe = 0; stripe < map.GetStripeCount(); ++stripe) {
      StoreParity(PieceId::ForQParity(stripe));
      for (uint32_t layer = 0; layer <= map.scheme.GetMaxMirrorLevel(); ++layer)
        StoreParity(PieceId::ForParity(stripe, layer));
    }
  }

  // Returns the first `length` bytes of what `units` contribute to a parity of `kind`.
  [[nodiscard]] Bytes SumUnits(PieceKind kind, UnitRange units, size_t length) const {
    Bytes sum(length);
    for (UnitIndex unit = units.begin; unit < units.end; ++unit) {
      Bytes bytes = pieces.at(PieceId::ForUnit(unit));
      const uint32_t exponent = kind == PieceKind::kQParity ? unit % map.scheme.data_count() : 0;
      for (uint32_t i = 0; i < exponent; ++i) std::ranges::transform(bytes, bytes.begin(), DoubleElement);
      for (size_t i = 0; i < std::min(length, bytes.size()); ++i) sum[i] ^= bytes[i];
    }
    return sum;
  }

  [[nodiscard]] Bytes ExecutePlan(const std::vector<Term>& terms, PieceId result) const {
    Bytes sum(GetPieceLength(manifest, map, result));
    for (const Term& term : terms) AddScaledBytes(term.coefficient, pieces.at(term.piece), sum);
    WriteTrailer(manifest, map, result, sum);
    return sum;
  }

  StripeMap map;
  Manifest manifest;
  std::map<PieceId, Bytes> pieces;

 private:
  void StoreParity(PieceId piece) {
    pieces[piece] = SumUnits(piece.kind, map.GetCoveredUnits(piece), GetPieceLength(manifest, map, piece));
    WriteTrailer(manifest, map, piece, pieces[piece]);
  }
};

class DualParityTest : public testing::TestWithParam<uint32_t> {
 protected:
  void CheckUnit(const LostUnit& lost) const {
    const PieceId piece = PieceId::ForUnit(lost.unit);
    const UnitReconstruction plan = PlanUnitReconstruction(map_, lost);
    const SlotMask input_slots = GetInputSlots(map_, plan.terms);
    ASSERT_EQ(input_slots & lost.avoided_slots, 0);
    const uint32_t segment_offset = lost.unit - GetSegment(map_, lost.mirror_level, lost.unit).begin;
    if (lost.prefix_length >= std::min(lost.q_prefix_length, segment_offset)) {
      ASSERT_TRUE(HasSlot(input_slots, ChooseAlternateSender(map_, lost.unit, lost.avoided_slots)));
    }
    ASSERT_LE(std::ranges::max(plan.terms, {}, [](const Term& term) { return term.piece.layer; }).piece.layer,
              lost.mirror_level);
    ASSERT_TRUE(lost.q_prefix_length > 0 || (plan.q_prefix_coefficient == 0 && plan.prefix_coefficient <= 1));
    Bytes sum = replica_.ExecutePlan(plan.terms, piece);
    AddScaledBytes(plan.prefix_coefficient,
                   replica_.SumUnits(PieceKind::kXorParity, {lost.unit - lost.prefix_length, lost.unit}, sum.size()),
                   sum);
    AddScaledBytes(plan.q_prefix_coefficient,
                   replica_.SumUnits(PieceKind::kQParity, {lost.unit - lost.q_prefix_length, lost.unit}, sum.size()),
                   sum);
    ASSERT_EQ(sum, replica_.pieces.at(piece));
  }

  const DualParityReplica replica_{GetParam()};
  const StripeMap& map_ = replica_.map;
};

TEST_P(DualParityTest, ReconstructsEachUnitOfEveryPairOfSlotsAtEveryMirrorLevel) {
  std::mt19937 random(GetParam());
  for (const SlotMask lost_slots : map_.scheme.ListFaultSets(2)) {
    for (UnitIndex unit = 0; unit < map_.unit_count; ++unit) {
      if (!HasSlot(lost_slots, map_.GetSlot(PieceId::ForUnit(unit)))) continue;
      for (uint32_t level = 0; level <= map_.scheme.GetMaxMirrorLevel(); ++level) {
        const uint32_t max_length = unit - GetSegment(map_, level, unit).begin;
        const uint32_t max_q_length = unit % map_.scheme.data_count();
        const std::pair<uint32_t, uint32_t> any_lengths(random() % (max_length + 1), random() % (max_q_length + 1));
        for (const auto& [length, q_length] : {{0U, 0U}, {max_length, 0U}, {max_length, max_q_length}, any_lengths}) {
          ASSERT_NO_FATAL_FAILURE(CheckUnit({unit, level, lost_slots, length, q_length}))
              << "unit " << unit << ", level " << level << ", slots " << lost_slots << ", prefixes " << length
              << " and " << q_length;
        }
      }
    }
  }
}

TEST_P(DualParityTest, RebuildsEveryPieceOfEveryPairOfSlotsFromLayer0) {
  for (const SlotMask lost_slots : map_.scheme.ListFaultSets(2)) {
    for (const auto& [piece, bytes] : replica_.pieces) {
      if (!HasSlot(lost_slots, map_.GetSlot(piece))) continue;
      const std::vector<Term> terms = PlanPieceReconstruction(map_, piece, lost_slots);
      ASSERT_EQ(GetInputSlots(map_, terms) & lost_slots, 0);
      ASSERT_LE(terms.size(), map_.scheme.data_count());
      for (const Term& term : terms) ASSERT_EQ(term.piece.layer, 0);
      ASSERT_EQ(replica_.ExecutePlan(terms, piece), bytes) << piece.Encode() << " without slots " << lost_slots;
    }
  }
}

TEST_P(DualParityTest, BuildsEachMirrorLayerWithoutAnyTwoOtherSlots) {
  for (const SlotMask lost_slots : map_.scheme.ListFaultSets(2)) {
    for (const auto& [piece, bytes] : replica_.pieces) {
      if (piece.layer == 0 || HasSlot(lost_slots, map_.GetSlot(piece))) continue;
      const std::vector<Term> terms = PlanMirrorParity(map_, piece, lost_slots);
      ASSERT_EQ(GetInputSlots(map_, terms) & lost_slots, 0);
      for (const Term& term : terms) ASSERT_LT(term.piece.layer, piece.layer);
      ASSERT_EQ(replica_.ExecutePlan(terms, piece), bytes) << piece.Encode() << " without slots " << lost_slots;
    }
  }
}

TEST_P(DualParityTest, EachPieceIsOnOneSlotAndHasTheChecksumThatTheManifestImplies) {
  size_t piece_count = 0;
  for (SlotIndex slot = 0; slot < map_.scheme.group_size(); ++slot) {
    for (uint32_t layer = 0; layer <= map_.scheme.GetMaxMirrorLevel(); ++layer) {
      for (const PieceId piece : map_.ListPieces(slot, layer)) {
        ++piece_count;
        EXPECT_EQ(map_.GetSlot(piece), slot);
        EXPECT_EQ(PieceId::Decode(piece.Encode()), piece);
        EXPECT_TRUE(map_.IsValidPiece(piece));
        EXPECT_EQ(GetPieceChecksum(replica_.manifest, map_, piece), ComputeChecksum(replica_.pieces.at(piece)));
      }
    }
  }
  EXPECT_EQ(piece_count, replica_.pieces.size());
  EXPECT_NE(GetPieceChecksum(replica_.manifest, map_, PieceId::ForQParity(0)),
            GetPieceChecksum(replica_.manifest, map_, PieceId::ForQParity(1)));
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, DualParityTest, testing::Range(kMinDualParityGroupSize, kMaxGroupSize + 1));

TEST(DualParityCostTest, MatchesTheDerivedTransferCounts) {
  const auto count_transfers = [](uint32_t level, ViewerXor viewer_xor, uint32_t fault_count) {
    return GetDegradedCost(ErasureScheme(12, 2), level, viewer_xor, fault_count).transfer_count;
  };
  EXPECT_NEAR(count_transfers(0, ViewerXor::kPrefix, 1), 1.375, 0.001);
  EXPECT_NEAR(count_transfers(0, ViewerXor::kNone, 2), 2.5, 0.001);
  EXPECT_NEAR(count_transfers(0, ViewerXor::kPrefix, 2), 2.0, 0.001);
  EXPECT_NEAR(count_transfers(0, ViewerXor::kPrefixAndQ, 2), 1.75, 0.001);
  EXPECT_NEAR(count_transfers(2, ViewerXor::kPrefix, 2), 1.442, 0.001);
  EXPECT_NEAR(count_transfers(2, ViewerXor::kPrefixAndQ, 2), 1.309, 0.001);
}

TEST(PieceIdTest, RefusesCodesThatNameNoPiece) {
  const StripeMap map{.scheme = ErasureScheme(8), .unit_count = 7};
  EXPECT_FALSE(map.IsValidPiece(PieceId::ForQParity(0)));
  const StripeMap dual_map{.scheme = ErasureScheme(8, 2), .unit_count = 7};
  for (const uint64_t code : {0x80, 0x83, 0x281}) EXPECT_FALSE(dual_map.IsValidPiece(PieceId::Decode(code))) << code;
}

}  // namespace
}  // namespace stripecast
