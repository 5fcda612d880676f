#include "client/viewer/unit_assembler.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>
#include <random>

#include "base/xor.h"
#include "client/viewer/stream_state.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

constexpr UnitIndex kUnitCount = 30;

// Plays the part of the nodes: it computes each payload from the stored pieces that the plan names.
class StreamFixture {
 public:
  StreamFixture(const proto::Ticket& ticket, uint32_t group_size, UnitIndex first_unit)
      : map_{ErasureScheme(group_size), ticket.seed(), kUnitCount} {
    std::mt19937_64 random(ticket.seed());
    Timeline timeline;
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
      timeline.AddUnit(2s, true);
      for (uint8_t& byte : units.emplace_back(Buffer::Allocate(2 + (random() % 200))).mutable_span()) byte = random();
    }
    state.SetReplica(ticket, map_.scheme, 0);
    state.SetTimeline(timeline);
    state.Seek(first_unit, false, {});
    state.SetPlayback(timeline.GetStartTime(first_unit), proto::Schedule::PLAYING, {});
    assembler.Restart(first_unit);
  }

  void SendUnit(UnitIndex unit, bool is_corrupt = false) {
    SendRange(unit, state.planner().PlanUnit(unit), units[unit].size(), is_corrupt);
  }

  // Sends slices of up to 50 bytes from `plan.offset` on, and stops at `end`, which may be within a slice.
  void SendRange(UnitIndex unit, const UnitPlan& plan, size_t end, bool is_corrupt = false) {
    Buffer payload = Buffer::CopyFrom(units[unit].span());
    if (plan.is_reconstructed) {
      std::ranges::fill(payload.mutable_span(), 0);
      for (const auto& [piece, coefficient] :
           PlanUnitReconstruction(map_, {unit, state.planner().GetMirrorLevel(unit), 0, unit - plan.prefix_begin})
               .terms) {
        for (UnitIndex input = map_.GetCoveredUnits(piece).begin; input < map_.GetCoveredUnits(piece).end; ++input) {
          XorBytes(payload.span(), units[input].span(), payload.mutable_span());
        }
      }
    }
    if (is_corrupt) payload.mutable_span()[0] ^= 1;

    proto::UnitSlice slice;
    slice.set_unit(unit);
    slice.set_unit_length(payload.size());
    slice.set_unit_checksum(ComputeChecksum(units[unit].span()));
    slice.set_prefix_begin(plan.is_reconstructed ? plan.prefix_begin : unit);
    for (size_t offset = plan.offset; offset < end; offset += 50) {
      const size_t length = std::min<size_t>(50, payload.size() - offset);
      const size_t sent_length = std::min(length, end - offset);
      slice.set_offset(offset);
      slice.set_is_first(offset == plan.offset);
      Buffer destination = assembler.BeginSlice(plan.sender, slice, length);
      if (destination.empty()) return;
      std::ranges::copy(payload.span().subspan(offset, sent_length), destination.mutable_span().begin());
      if (sent_length < length) return assembler.RecordPartialSlice(plan.sender, sent_length);
      assembler.FinishSlice(plan.sender, slice, length, {});
    }
  }

  std::vector<Buffer> units;
  std::vector<UnitIndex> corrupt_units;
  StreamState state;
  size_t discarded_byte_count = 0;
  UnitAssembler assembler{state.planner(), [this](const UnitAssembler::DiscardedBytes& discarded) {
                            discarded_byte_count += discarded.byte_count;
                            if (discarded.cause == DiscardCause::kCorrupt) corrupt_units.push_back(discarded.unit);
                          }};

 private:
  StripeMap map_;
};

TEST(UnitAssemblerTest, ProducesExactUnitsInOrderForAnyPlanAndArrivalOrder) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool has_prefix_xor) {
    const uint32_t group_size = *rc::gen::inRange(3U, 13U);
    const UnitIndex first_unit = *rc::gen::inRange(0U, 10U);
    proto::Ticket ticket;
    ticket.set_seed(seed);
    ticket.set_has_prefix_xor(has_prefix_xor);
    ticket.set_mirror_level(*rc::gen::inRange(0U, 2U));
    StreamFixture stream(ticket, group_size, first_unit);
    stream.state.ExcludeSlot(*rc::gen::inRange(0U, group_size));
    stream.state.RaiseMirrorLevel(*rc::gen::inRange(0U, group_size - 1), first_unit, {});

    std::vector<UnitIndex> order(kUnitCount - first_unit);
    std::iota(order.begin(), order.end(), first_unit);
    std::ranges::shuffle(order, std::mt19937_64(seed));
    std::vector<ReceivedUnit> received;
    for (const UnitIndex unit : order) {
      stream.SendUnit(unit);
      while (auto next = stream.assembler.PopUnit()) received.push_back(*next);
    }
    RC_ASSERT(received.size() == order.size());
    for (UnitIndex i = 0; i < received.size(); ++i) {
      RC_ASSERT(received[i].index == first_unit + i);
      RC_ASSERT(std::ranges::equal(received[i].data.span(), stream.units[first_unit + i].span()));
    }
  }));
}

TEST(UnitAssemblerTest, JoinsOverlappingStoredAndReconstructedRangesAndCountsOnlyTheOverlap) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool has_prefix_xor) {
    proto::Ticket ticket;
    ticket.set_seed(seed);
    ticket.set_has_prefix_xor(has_prefix_xor);
    StreamFixture stream(ticket, *rc::gen::inRange(3U, 13U), 0);
    std::mt19937_64 random(seed);
    size_t overlap_length = 0;
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
      while (!stream.assembler.HasArrived(unit)) {
        const uint32_t received_length = stream.assembler.GetReceivedLength(unit);
        const uint32_t offset = random() % (received_length + 1);
        const size_t end = std::min<size_t>(offset + 1 + (random() % 120), stream.units[unit].size());
        stream.SendRange(unit, stream.state.PlanNewRequest(unit, random() % 2 == 0, offset), end);
        overlap_length += std::min<size_t>(end, received_length) - offset;
      }
      const ReceivedUnit received = stream.assembler.PopUnit().value_or(ReceivedUnit{});
      RC_ASSERT(std::ranges::equal(received.data.span(), stream.units[unit].span()));
    }
    RC_ASSERT(stream.discarded_byte_count == overlap_length);
  }));
}

TEST(UnitAssemblerTest, RejectsASuffixThatLeavesAGap) {
  StreamFixture stream({}, 8, 0);
  stream.SendRange(0, stream.state.PlanNewRequest(0, /*is_reconstructed=*/false, 1), stream.units[0].size());
  EXPECT_EQ(stream.assembler.GetReceivedLength(0), 0);
}

TEST(UnitAssemblerTest, DiscardsACorruptUnitAndAcceptsItsRetransmission) {
  StreamFixture stream({}, 8, 0);
  stream.SendUnit(0, /*is_corrupt=*/true);
  stream.SendUnit(1);
  EXPECT_FALSE(stream.assembler.PopUnit());
  EXPECT_EQ(stream.corrupt_units, std::vector<UnitIndex>{0});
  stream.SendUnit(0);
  EXPECT_TRUE(stream.assembler.PopUnit());
  EXPECT_TRUE(stream.assembler.PopUnit());
}

}  // namespace
}  // namespace stripecast
