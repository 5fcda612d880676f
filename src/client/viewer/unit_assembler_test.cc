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
  StreamFixture(const proto::Ticket& ticket, ErasureScheme scheme, UnitIndex first_unit)
      : map_{scheme, ticket.seed(), kUnitCount} {
    std::mt19937_64 random(ticket.seed());
    Timeline timeline;
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
      timeline.AddUnit(2s, true);
      for (uint8_t& byte : units.emplace_back(Buffer::Allocate(2 + (random() % 200))).mutable_span()) byte = random();
      if (random() % 2 == 0)
        audio.emplace_back();
      else
        audio.push_back(Buffer::CopyFrom(AsBytes(std::to_string(random()))));
    }
    state.SetReplica(ticket, map_.scheme, 0);
    state.SetTimeline(timeline);
    state.Seek(first_unit, false, {});
    state.SetPlayback(timeline.GetStartTime(first_unit), proto::Schedule::PLAYING, {});
    assembler.Restart(first_unit);
  }

  void SendUnit(UnitIndex unit, bool is_corrupt = false) {
    SendRange(unit, state.planner().PlanUnit(unit), GetLength(unit), is_corrupt ? std::optional(0) : std::nullopt);
  }

  [[nodiscard]] size_t GetLength(UnitIndex unit) const { return units[unit].size() + audio[unit].size(); }
  [[nodiscard]] bool IsCorrect(const AssembledUnit& unit) const {
    const Buffer received_audio = unit.audio_parts.empty() ? Buffer() : unit.audio_parts.front().second;
    return std::ranges::equal(unit.data.span(), units[unit.index].span()) &&
           std::ranges::equal(received_audio.span(), audio[unit.index].span());
  }

  // Sends slices of up to 50 bytes from `plan.offset` on, and stops at `end`, which may be within a slice.
  void SendRange(UnitIndex unit, const UnitPlan& plan, size_t end, std::optional<size_t> corrupt_offset = {}) {
    proto::UnitSlice slice;
    Buffer payload = Buffer::CopyFrom(units[unit].span());
    if (plan.is_reconstructed) {
      std::ranges::fill(payload.mutable_span(), 0);
      const UnitReconstruction reconstruction =
          PlanUnitReconstruction(map_, {unit, state.planner().GetMirrorLevel(unit), plan.avoided_slots,
                                        unit - plan.prefix_begin, plan.q_prefix_length});
      EXPECT_EQ(GetInputSlots(map_, reconstruction.terms) & plan.avoided_slots, 0);
      for (const auto& [piece, coefficient] : reconstruction.terms) {
        for (UnitIndex input = map_.GetCoveredUnits(piece).begin; input < map_.GetCoveredUnits(piece).end; ++input) {
          AddScaledBytes(MultiplyElements(coefficient, map_.GetCoefficient(piece.kind, input)), units[input].span(),
                         payload.mutable_span());
        }
      }
      slice.set_prefix_length(unit - plan.prefix_begin);
      slice.set_q_prefix_length(plan.q_prefix_length);
      slice.set_prefix_coefficient(reconstruction.prefix_coefficient);
      slice.set_q_prefix_coefficient(reconstruction.q_prefix_coefficient);
    }
    if (!audio[unit].empty()) {
      payload = Buffer::Concatenate(std::array{payload, audio[unit]});
      slice.add_audio_parts()->set_length(audio[unit].size());
      slice.mutable_audio_parts(0)->set_checksum(ComputeChecksum(audio[unit].span()));
    }
    if (corrupt_offset) payload.mutable_span()[*corrupt_offset] ^= 1;

    slice.set_unit(unit);
    slice.set_unit_length(payload.size());
    slice.set_unit_checksum(ComputeChecksum(units[unit].span()));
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
  std::vector<Buffer> audio;  // Empty for a unit without an audio part.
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

ErasureScheme DrawScheme() {
  return *rc::gen::arbitrary<bool>() ? ErasureScheme(*rc::gen::inRange(3U, 13U))
                                     : ErasureScheme(*rc::gen::inRange(7U, 17U), 2);
}

TEST(UnitAssemblerTest, ProducesExactUnitsInOrderForAnyPlanAndArrivalOrder) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool has_prefix_xor) {
    const ErasureScheme scheme = DrawScheme();
    const UnitIndex first_unit = *rc::gen::inRange(0U, 10U);
    proto::Ticket ticket;
    ticket.set_seed(seed);
    ticket.set_has_prefix_xor(has_prefix_xor);
    ticket.set_mirror_level(*rc::gen::inRange(0U, 2U));
    StreamFixture stream(ticket, scheme, first_unit);
    SlotMask excluded_slots = 0;
    for (uint32_t count = 0; count < scheme.parity_count(); ++count)
      excluded_slots |= GetSlotBit(*rc::gen::inRange(0U, scheme.group_size()));
    stream.state.SetExcludedSlots(excluded_slots, {});
    stream.state.RaiseMirrorLevel(*rc::gen::inRange(0U, scheme.data_count()), first_unit, {});

    std::vector<UnitIndex> order(kUnitCount - first_unit);
    std::iota(order.begin(), order.end(), first_unit);
    std::ranges::shuffle(order, std::mt19937_64(seed));
    std::vector<AssembledUnit> received;
    for (const UnitIndex unit : order) {
      stream.SendUnit(unit);
      while (auto next = stream.assembler.PopUnit()) received.push_back(*next);
    }
    RC_ASSERT(received.size() == order.size());
    for (UnitIndex i = 0; i < received.size(); ++i) {
      RC_ASSERT(received[i].index == first_unit + i);
      RC_ASSERT(stream.IsCorrect(received[i]));
    }
  }));
}

TEST(UnitAssemblerTest, JoinsOverlappingStoredAndReconstructedRangesAndCountsOnlyTheOverlap) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool has_prefix_xor) {
    proto::Ticket ticket;
    ticket.set_seed(seed);
    ticket.set_has_prefix_xor(has_prefix_xor);
    const ErasureScheme scheme = DrawScheme();
    StreamFixture stream(ticket, scheme, 0);
    std::mt19937_64 random(seed);
    size_t overlap_length = 0;
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
      while (!stream.assembler.HasArrived(unit)) {
        const uint32_t received_length = stream.assembler.GetReceivedLength(unit);
        const uint32_t offset = random() % (received_length + 1);
        const size_t end = std::min<size_t>(offset + 1 + (random() % 120), stream.GetLength(unit));
        const SlotMask avoided_slots = scheme.HasQParity() ? GetSlotBit(random() % scheme.group_size()) : 0;
        stream.SendRange(unit, stream.state.PlanNewRequest(unit, random() % 2 == 0, offset, avoided_slots), end);
        overlap_length += std::min<size_t>(end, received_length) - offset;
      }
      const std::optional<AssembledUnit> received = stream.assembler.PopUnit();
      RC_ASSERT(received && stream.IsCorrect(*received));
    }
    RC_ASSERT(stream.discarded_byte_count == overlap_length);
  }));
}

TEST(UnitAssemblerTest, RejectsASuffixThatLeavesAGap) {
  StreamFixture stream({}, ErasureScheme(8), 0);
  stream.SendRange(0, stream.state.PlanNewRequest(0, /*is_reconstructed=*/false, 1), stream.units[0].size());
  EXPECT_EQ(stream.assembler.GetReceivedLength(0), 0);
}

TEST(UnitAssemblerTest, DiscardsAUnitWhoseAudioIsCorrupt) {
  StreamFixture stream({}, ErasureScheme(8), 0);
  stream.audio[0] = Buffer::AllocateZeroed(10);
  stream.SendRange(0, stream.state.planner().PlanUnit(0), stream.GetLength(0), stream.GetLength(0) - 1);
  EXPECT_FALSE(stream.assembler.PopUnit());
  EXPECT_EQ(stream.corrupt_units, std::vector<UnitIndex>{0});
}

TEST(UnitAssemblerTest, DiscardsACorruptUnitAndAcceptsItsRetransmission) {
  StreamFixture stream({}, ErasureScheme(8), 0);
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
