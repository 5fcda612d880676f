#include "node/push/reconstruction_cache.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// A cache for two units, and one stream that releases unit `n` in `n` seconds.
class ReconstructionCacheTest : public testing::Test {
 protected:
  void OfferUnit(UnitIndex unit) { cache_.OfferUnit({ReplicaId{1}, unit}, Buffer::AllocateZeroed(100)); }
  bool HasUnit(UnitIndex unit) { return !cache_.FindUnit({ReplicaId{1}, unit}).empty(); }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "node"};
  ReconstructionCache cache_{process_.runtime(), 200};
  ReconstructionCache::Reader reader_{cache_, ReplicaId{1},
                                      [](UnitIndex unit, TimePoint /*now*/) { return unit * 1s; }};
};

TEST_F(ReconstructionCacheTest, KeepsOnlyUnitsThatAStreamNeedsSoon) {
  for (const UnitIndex unit : {0U, 10U, 31U}) OfferUnit(unit);
  EXPECT_FALSE(HasUnit(0));
  EXPECT_FALSE(HasUnit(31));
  EXPECT_TRUE(HasUnit(10));
  EXPECT_TRUE(cache_.FindUnit({ReplicaId{1}, 10, {.prefix_length = 3, .prefix_coefficient = 1}}).empty());
  world_.RunFor(20s);
  EXPECT_FALSE(HasUnit(10));
}

TEST_F(ReconstructionCacheTest, EvictsTheUnitThatIsNeededLast) {
  for (const UnitIndex unit : {1U, 20U, 5U}) OfferUnit(unit);
  EXPECT_TRUE(HasUnit(1));
  EXPECT_TRUE(HasUnit(5));
  EXPECT_FALSE(HasUnit(20));
}

TEST_F(ReconstructionCacheTest, ForgetsOnlyTheReadersThatHaveEnded) {
  std::map<UnitIndex, ReconstructionCache::Reader> readers;  // Each needs only the unit that is its key.
  for (const UnitIndex needed_unit : {40U, 41U, 42U, 43U}) {
    readers.try_emplace(needed_unit, cache_, ReplicaId{1},
                        [=](UnitIndex unit, TimePoint /*now*/) { return unit == needed_unit ? 5s : 0s; });
  }
  readers.erase(40);
  readers.erase(43);
  for (const UnitIndex unit : {40U, 41U, 42U, 43U}) {
    OfferUnit(unit);
    EXPECT_EQ(HasUnit(unit), readers.contains(unit)) << unit;
  }
}

}  // namespace
}  // namespace stripecast
