#include "node/reconstruction/partial_xor.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "erasure/reconstruction_plan.h"
#include "node/reconstruction/chain_plan.h"

namespace stripecast {
namespace {

ChecksummedBuffer GenerateBytes(size_t length) {
  const auto bytes = *rc::gen::container<std::vector<uint8_t>>(length, rc::gen::arbitrary<uint8_t>());
  return {Buffer::CopyFrom(bytes), ComputeChecksum(bytes)};
}

TEST(PartialXorTest, CombinesInputsOfAnyLengthAndTheirChecksums) {
  EXPECT_TRUE(rc::check([] {
    const size_t length = *rc::gen::inRange(1, 300);
    const size_t piece_count = *rc::gen::inRange(1, 3);
    std::map<SlotIndex, size_t> upstream_lengths;
    for (SlotIndex slot = *rc::gen::inRange(0U, 3U); slot > 0; --slot) {
      upstream_lengths[slot] = std::min(length, *rc::gen::inRange<size_t>(1, 2 * length));
    }
    PartialXor partial(length, piece_count, upstream_lengths);
    std::vector<uint8_t> expected(length);
    const auto add_to_expected = [&](const Buffer& input, FieldElement coefficient = 1) {
      for (size_t i = 0; i < std::min(length, input.size()); ++i)
        expected[i] ^= MultiplyElements(coefficient, input.span()[i]);
    };

    for (size_t i = 0; i < piece_count; ++i) {
      RC_ASSERT(partial.Advance().empty());
      const ChecksummedBuffer piece = GenerateBytes(*rc::gen::inRange(1, 400));
      const FieldElement coefficient = *rc::gen::element(1, 1, 2, 0x8E);
      partial.AddLocalPiece(piece, coefficient);
      add_to_expected(piece.buffer, coefficient);
    }
    size_t output_length = partial.Advance().size();
    for (const auto& [slot, upstream_length] : upstream_lengths) {
      const ChecksummedBuffer input = GenerateBytes(upstream_length);
      add_to_expected(input.buffer);
      for (size_t offset = 0; offset < upstream_length;) {
        const size_t slice_length = *rc::gen::inRange<size_t>(1, upstream_length - offset + 1);
        RC_ASSERT(partial.AddUpstreamSlice({slot, offset, input.buffer.Slice(offset, slice_length), input.checksum})
                      .has_value());
        output_length += partial.Advance().size();
        offset += slice_length;
      }
    }
    RC_ASSERT(output_length == length);
    RC_ASSERT(std::ranges::equal(partial.output().span(), expected));
    RC_ASSERT(partial.GetExpectedChecksum() == ComputeChecksum(expected));
  }));
}

TEST(PartialXorTest, PlacesThePiecesOfABatchAtTheirOffsets) {
  PartialXor partial(6, 2, {});
  partial.AddLocalPieceAt(4, AsBytes("c"));
  EXPECT_TRUE(partial.Advance().empty());
  partial.AddLocalPieceAt(1, AsBytes("ab"));
  const std::string expected("\0ab\0c\0", 6);
  EXPECT_EQ(AsText(partial.Advance()), expected);
  EXPECT_EQ(partial.GetExpectedChecksum(), ComputeChecksum(AsBytes(expected)));
}

TEST(PartialXorTest, RejectsSlicesOutOfOrderOrFromAnotherSlot) {
  PartialXor partial(20, 0, {{1, 10}});
  EXPECT_FALSE(partial.AddUpstreamSlice({2, 0, Buffer::Allocate(5)}));
  EXPECT_FALSE(partial.AddUpstreamSlice({1, 5, Buffer::Allocate(5)}));
  EXPECT_FALSE(partial.AddUpstreamSlice({1, 0, Buffer::Allocate(11)}));
  EXPECT_TRUE(partial.AddUpstreamSlice({1, 0, Buffer::Allocate(5)}));
}

Manifest CreateManifest(const std::vector<uint32_t>& unit_lengths) {
  Manifest manifest;
  for (const uint32_t length : unit_lengths) manifest.AddUnit(length, 0, 2s, true);
  return manifest;
}

TEST(ChainPlanTest, NoPartialIsLongerThanItsOwnPieceOrTheResult) {
  const StripeMap map{.scheme = ErasureScheme(6), .seed = 3, .unit_count = 5};
  const Manifest manifest = CreateManifest({50, 70, 20, 40, 30});
  proto::HopTask common_task;
  common_task.set_length(50);
  const SlotIndex last_slot = map.GetSlot(PieceId::ForParity(0));
  const auto tasks = PlanChain(manifest, map, PlanUnitReconstruction(map, {}).terms, {last_slot, 1}, common_task);

  std::vector<uint32_t> lengths;
  for (const proto::HopTask* task = &tasks.at(last_slot); !task->upstreams().empty();) {
    lengths.push_back(task->upstreams(0).length());
    task = &tasks.at(task->upstreams(0).slot());
    EXPECT_EQ(task->length(), lengths.back());
  }
  EXPECT_EQ(lengths, (std::vector<uint32_t>{50, 40, 30, 20}));
}

TEST(ChainPlanTest, OnlyACollectorHasSeveralInputs) {
  const Manifest manifest = CreateManifest(std::vector<uint32_t>(7, 100));
  const StripeMap map{.scheme = ErasureScheme(8), .seed = 3, .unit_count = 7};
  std::vector<Term> pieces{{PieceId::ForParity(0)}};
  for (UnitIndex unit = 1; unit < 7; ++unit) pieces.push_back({PieceId::ForUnit(unit)});
  const SlotIndex last_slot = map.GetSlot(pieces[2].piece);

  int input_count = 0;
  for (const auto& [slot, task] : PlanChain(manifest, map, pieces, {last_slot, 4, false}, {})) {
    EXPECT_LE(task.upstreams_size(), 1);
    input_count += task.upstreams_size();
  }
  EXPECT_EQ(input_count, 6);
  EXPECT_EQ(PlanChain(manifest, map, pieces, {last_slot, 4, true}, {}).at(last_slot).upstreams_size(), 6);
}

TEST(ChainPlanTest, FindsOnlyBatchPartsWithinTheResult) {
  proto::HopTask task;
  task.set_length(25);
  for (const StripeIndex stripe : {4, 5, 6}) {
    proto::BatchPart& part = *task.add_batch_parts();
    part.set_stripe(stripe);
    part.set_length(10);
  }
  EXPECT_EQ(FindBatchPart(task, 5).value().offset, 10);
  EXPECT_FALSE(FindBatchPart(task, 6));
  EXPECT_FALSE(FindBatchPart(task, 7));
}

}  // namespace
}  // namespace stripecast
