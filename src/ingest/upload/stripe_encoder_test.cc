#include "ingest/upload/stripe_encoder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "erasure/piece_info.h"
#include "ingest/upload/rendition_info.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

RC_GTEST_PROP(StripeEncoderTest, EachSlotGetsThePiecesOfTheStripeMap, (uint64_t seed)) {
  const auto units = *rc::gen::nonEmpty(rc::gen::container<std::vector<std::string>>(rc::gen::nonEmpty<std::string>()));
  const uint32_t group_size = *rc::gen::inRange(kMinGroupSize, kMaxGroupSize + 1);
  const StripeMap map{ErasureScheme(group_size, group_size < kMinDualParityGroupSize ? 1 : *rc::gen::element(1, 2)),
                      seed, static_cast<UnitIndex>(units.size())};
  StripeEncoder encoder(map.scheme, seed);
  std::vector<std::string> files(map.scheme.group_size());
  for (const std::string& unit : units) {
    RC_ASSERT(encoder.AddUnit({Buffer::CopyFrom(AsBytes(unit)), 2s}).has_value());
    const bool is_last = &unit == &units.back();
    if (is_last) encoder.FinishStripe();
    if (!is_last && *rc::gen::inRange(0, 20) > 0) continue;
    auto file = files.begin();
    for (const SlotPieces& pieces : encoder.TakePieces()) (file++)->append(AsText(pieces.bytes.span()));
  }

  uint64_t stored_bytes = 0;
  for (SlotIndex slot = 0; slot < map.scheme.group_size(); ++slot) {
    RC_ASSERT(VerifyPieces(encoder.manifest(), map, map.ListPieces(slot, 0), AsBytes(files[slot])).has_value());
    stored_bytes += files[slot].size();
  }
  const proto::RenditionInfo info = SummarizeRendition(encoder.manifest(), map.scheme);
  RC_ASSERT(info.data_bytes() + info.parity_bytes() == stored_bytes);
}

TEST(StripeEncoderLimitTest, RefusesUnitsThatNoManifestCanDescribe) {
  StripeEncoder encoder(ErasureScheme(8), 0);
  const Buffer byte = Buffer::CopyFrom(AsBytes("x"));
  EXPECT_FALSE(encoder.AddUnit({Buffer(), 2s}));
  EXPECT_FALSE(encoder.AddUnit({Buffer::Allocate(kMaxUnitLength + 1), 2s}));
  EXPECT_FALSE(encoder.AddUnit({byte, 0s}));
  for (UnitIndex unit = 0; unit < kMaxUnitCount; ++unit) ASSERT_TRUE(encoder.AddUnit({byte, 2s}));
  EXPECT_FALSE(encoder.AddUnit({byte, 2s}));
}

}  // namespace
}  // namespace stripecast
