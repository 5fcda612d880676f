#include "node/storage/replica_layout.h"

#include <gmock/gmock.h>

#include "erasure/piece_info.h"
#include "node/storage/record_file.h"

namespace stripecast {
namespace {

ManifestFile CreateManifestFile(uint32_t group_size, UnitIndex unit_count) {
  Manifest manifest;
  for (UnitIndex unit = 0; unit < unit_count; ++unit) manifest.AddUnit(1 + (unit * 37 % 101), unit, 2s, true);
  ManifestFile file{.manifest = Buffer::CopyFrom(AsBytes(manifest.Serialize()))};
  file.replica.set_replica_id(5);
  file.replica.set_group_size(group_size);
  file.replica.set_seed(unit_count);
  return file;
}

TEST(ReplicaLayoutTest, PiecesAreContiguousInEveryLayer) {
  for (const auto& [group_size, unit_count] : {std::pair(3U, 9U), {8, 1}, {8, 200}, {16, 500}}) {
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      const auto layout = CreateManifestFile(group_size, unit_count).ComputeLayout({ReplicaId{5}, 0, slot}).value();
      for (uint32_t layer = 0; layer <= ErasureScheme(group_size).GetMaxMirrorLevel(); ++layer) {
        uint64_t offset = 0;
        for (const PieceId piece : layout->map.ListPieces(slot, layer)) {
          ASSERT_EQ(layout->GetPieceOffset(piece), offset);
          offset += GetPieceLength(layout->manifest, layout->map, piece);
        }
      }
    }
  }
}

TEST(ManifestFileTest, DetectsEveryFlippedByteAndEveryTruncation) {
  Buffer bytes = CreateManifestFile(8, 10).Serialize();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(ManifestFile::Parse(bytes.Slice(0, offset)));
    bytes.mutable_span()[offset] ^= 1;
    const auto file = ManifestFile::Parse(bytes);
    ASSERT_FALSE(file);
    EXPECT_EQ(file.error().code, ErrorCode::kDataLoss);
    bytes.mutable_span()[offset] ^= 1;
  }
  EXPECT_TRUE(ManifestFile::Parse(bytes));
}

TEST(ManifestFileTest, RefusesALaterVersion) {
  std::string bytes;
  AppendRecord("stripecast-replica 3", bytes);
  const auto file = ManifestFile::Parse(Buffer::CopyFrom(AsBytes(bytes)));
  ASSERT_FALSE(file);
  EXPECT_EQ(file.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_THAT(file.error().message, testing::HasSubstr("stripecast-replica 3"));
}

TEST(ManifestFileTest, RefusesTheKeyOfAnotherReplicaOrGroup) {
  EXPECT_FALSE(CreateManifestFile(8, 10).ComputeLayout({ReplicaId{6}, 0, 0}));
  EXPECT_FALSE(CreateManifestFile(8, 10).ComputeLayout({ReplicaId{5}, 1, 0}));
}

}  // namespace
}  // namespace stripecast
