#include "node/reconstruction/hot_piece_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecast {
namespace {

constexpr size_t kLength = 100;

// Reads as PieceReader does, and returns whether the cache had the unit.
bool ReadUnit(HotPieceCache& cache, UnitIndex unit, size_t capacity_bytes) {
  const ReplicaId replica{1};
  if (const ChecksummedBuffer* data = cache.RequestPiece(replica, PieceId::ForUnit(unit))) {
    EXPECT_EQ(data->checksum, unit);
    return true;
  }
  cache.OfferPiece(replica, PieceId::ForUnit(unit), {Buffer::Allocate(kLength), unit}, capacity_bytes);
  EXPECT_LE(cache.byte_count(), capacity_bytes);
  return false;
}

TEST(HotPieceCacheTest, KeepsAPieceOnlyAfterSeveralRequests) {
  HotPieceCache cache;
  for (uint32_t count = 0; count < HotPieceCache::kMinRequestCount; ++count) EXPECT_FALSE(ReadUnit(cache, 7, kLength));
  EXPECT_TRUE(ReadUnit(cache, 7, kLength));
  EXPECT_EQ(cache.RequestPiece(ReplicaId{2}, PieceId::ForUnit(7)), nullptr);
  EXPECT_EQ(cache.RequestPiece(ReplicaId{1}, PieceId::ForParity(7)), nullptr);
  cache.ShrinkTo(kLength - 1);
  EXPECT_FALSE(ReadUnit(cache, 7, 0));
}

TEST(HotPieceCacheTest, KeepsThePopularPiecesAmongManyOthers) {
  // Half of the requests are for 50 of 2,050 units, and LRU would serve a fifth of all.
  constexpr int kRequestCount = 40'000;
  HotPieceCache cache;
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  int hit_count = 0;
  for (int request = 0; request < kRequestCount; ++request) {
    const auto unit = static_cast<UnitIndex>(request % 2 == 0 ? random() % 50 : 50 + (random() % 2000));
    if (ReadUnit(cache, unit, 50 * kLength)) ++hit_count;
  }
  EXPECT_GT(hit_count, 0.48 * kRequestCount);
}

TEST(HotPieceCacheTest, ReleasesAPieceThatIsNoLongerRequested) {
  HotPieceCache cache;
  for (int count = 0; count < 7; ++count) ReadUnit(cache, 0, kLength);
  ASSERT_EQ(cache.byte_count(), kLength);
  for (UnitIndex unit = 1; unit <= 3 * HotPieceCache::kAgingRequestCount; ++unit) ReadUnit(cache, unit, kLength);
  EXPECT_EQ(cache.byte_count(), 0);
}

}  // namespace
}  // namespace stripecast
