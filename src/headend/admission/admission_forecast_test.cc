#include "headend/admission/admission_forecast.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/hash.h"

namespace stripecast {
namespace {

constexpr UnitIndex kUnitCount = 500;
constexpr StripeMap kMap{ErasureScheme(8), 1, kUnitCount};
constexpr double kNodeBytesPerSecond = 0.95 * 400e6 / 8;

uint32_t GetUnitLength(UnitIndex unit) { return 500'000 + (MixHash(7, unit) % 1'000'000); }

Task<Manifest> MakeManifest(ReplicaId /*replica*/) {
  Manifest manifest;
  for (UnitIndex unit = 0; unit < kUnitCount; ++unit) manifest.AddUnit(GetUnitLength(unit), 0, 2s, true);
  co_return manifest;
}

class AdmissionForecastTest : public testing::Test {
 protected:
  std::optional<Resource> OfferStream(AdmissionForecast& forecast, uint64_t replica = 1) {
    Reservation reservation{
        1, {ReplicaId{replica}, kMap, kUnitCount * 2s, 4e6, 1'500'000}, {4e6, 0.4e6, 0, ViewerXor::kPrefix}, now_};
    reservation.is_cached = resources_.gateway_count > 0;
    const std::optional<Resource> resource = forecast.TryAddStream(reservation, resources_, now_);
    if (!resource) table_.PutReservation(StreamId{table_.size()}, reservation);
    return resource;
  }

  void OfferCrowd() {
    for (const WallTime end_time = now_ + 130s; now_ < end_time; now_ += 50ms) OfferStream(forecast_);
  }

  // Plays every stream to its end, with one chain for each lost unit, and returns the longest queue of any link.
  [[nodiscard]] double ReplayStreams(SlotIndex failed_slot) const {
    std::multimap<WallTime, UnitIndex> releases;
    for (uint64_t index = 0; index < table_.size(); ++index) {
      for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
        releases.emplace(table_.FindReservation(StreamId{index})->phase + unit * 2s, unit);
      }
    }
    std::map<SlotIndex, WallTime> idle_times;
    std::set<UnitIndex> kept_units;
    Duration max_backlog{};
    for (const auto& [time, unit] : releases) {
      std::vector<Term> pieces{{PieceId::ForUnit(unit)}};
      if (kMap.GetSlot(pieces[0].piece) == failed_slot)
        pieces = PlanViewerReconstruction(kMap, 0, unit, ViewerXor::kPrefix);
      if (!kept_units.insert(unit).second) pieces.resize(1);
      for (const auto& [piece, coefficient] : pieces) {
        WallTime& idle_time = idle_times[kMap.GetSlot(piece)];
        idle_time = std::max(idle_time, time) + FromSeconds(GetUnitLength(unit) / kNodeBytesPerSecond);
        max_backlog = std::max(max_backlog, idle_time - time);
      }
    }
    return ToSeconds(max_backlog);
  }

  GroupResources resources_{.link_mbit = 400, .disk_mib_s = 1000, .utilization = 0.96, .cache_bytes = 128 << 20};
  WallTime now_{24h};
  ReservationTable table_{GroupLayout(kMap.scheme)};
  AdmissionForecast forecast_{table_, MakeManifest};
};

TEST_F(AdmissionForecastTest, AnAdmittedCrowdKeepsSlackToTheEndUnderEachFailure) {
  OfferCrowd();
  EXPECT_GT(table_.size(), 400);
  // The limit of 1 s, plus the forecast's resolution of 1 s.
  for (SlotIndex slot = 0; slot < 8; ++slot) EXPECT_LT(ReplayStreams(slot), 2) << slot;
}

TEST_F(AdmissionForecastTest, ACrowdOnDisksThatAreShortOfReadsKeepsItsSlack) {
  resources_.link_mbit = 10'000;
  resources_.disk_iops = kNodeBytesPerSecond / 1e6;  // As many units of the mean length as ReplayStreams serves.
  OfferCrowd();
  EXPECT_GT(table_.size(), 350);
  EXPECT_EQ(OfferStream(forecast_), Resource::kDisk);
  for (SlotIndex slot = 0; slot < 8; ++slot) EXPECT_LT(ReplayStreams(slot), 2) << slot;
}

TEST_F(AdmissionForecastTest, WithoutACacheEveryStreamPaysForItsChains) {
  resources_.cache_bytes = 0;
  OfferCrowd();
  EXPECT_LT(table_.size(), 350);
  EXPECT_EQ(forecast_.ComputeLoad(resources_).link_rate, table_.load().link_rate);
}

TEST_F(AdmissionForecastTest, ANewOwnerKeepsOtherTitlesOutOfACrowdsFuturePeaks) {
  OfferCrowd();
  AdmissionForecast new_forecast(table_, MakeManifest);
  for (uint64_t replica = 2; replica < 300; ++replica) OfferStream(new_forecast, replica);
  EXPECT_EQ(OfferStream(new_forecast, 300), Resource::kLink);
  EXPECT_LT(ComputeLoadShare(resources_, new_forecast.ComputeLoad(resources_)).value, 0.9);
}

TEST_F(AdmissionForecastTest, ACrowdBehindGatewaysStartsAtOnceButReservesItsMeanLoad) {
  resources_.gateway_count = 3;
  std::optional<Resource> resource;
  while (!resource) resource = OfferStream(forecast_);
  EXPECT_EQ(resource, Resource::kLink);
  EXPECT_GT(table_.size(), 400);
  EXPECT_LT(table_.size(), 7 * 400 / 4);
}

TEST_F(AdmissionForecastTest, PacesOnlyTheStartsOfTheCrowdsTitle) {
  for (int index = 0; index < 100; ++index) OfferStream(forecast_);
  EXPECT_LT(table_.size(), 20);
  EXPECT_EQ(OfferStream(forecast_), Resource::kStartRate);
  EXPECT_EQ(OfferStream(forecast_, 2), std::nullopt);
  now_ += 1s;
  EXPECT_EQ(OfferStream(forecast_), std::nullopt);
}

// Resumes have aligned 20 streams of a title that has one long unit. They fill a fifth of the group.
class AlignedStreamsTest : public testing::Test {
 protected:
  static constexpr UnitIndex kLongUnit = 100;
  static constexpr WallTime kPhase{24h};
  static constexpr WallTime kPeakTime = kPhase + (kLongUnit * 2s) - 4s;

  static Reservation MakeStream(WallTime phase, uint64_t replica = 1) {
    return {1, {ReplicaId{replica}, kMap, kUnitCount * 2s, 4e6, 1'000'000}, {4e6, 0, 0, ViewerXor::kPrefix}, phase};
  }

  AlignedStreamsTest() {
    for (uint64_t id = 0; id < 20; ++id) table_.PutReservation(StreamId{id}, MakeStream(kPhase));
  }

  // Makes the long unit leave this backlog at the end of the second of its release.
  void SetPeak(Duration backlog) { long_unit_length_ = ToSeconds(backlog + 1s) * kNodeBytesPerSecond / 20; }

  bool IsAdmitted(const Reservation& candidate, WallTime now) {
    AdmissionForecast forecast(table_, [this](ReplicaId /*replica*/) -> Task<Manifest> {
      Manifest manifest;
      for (UnitIndex unit = 0; unit < kUnitCount; ++unit)
        manifest.AddUnit(unit == kLongUnit ? static_cast<uint32_t>(long_unit_length_) : 1'000'000, 0, 2s, true);
      co_return manifest;
    });
    return !forecast.TryAddStream(candidate, resources_, now);
  }

  // Offers a stream at each of 40 positions, from 40 to 118 s behind the aligned ones.
  int CountAdmittedPositions(WallTime now) {
    int admitted_count = 0;
    for (int index = 20; index < 60; ++index)
      admitted_count += IsAdmitted(MakeStream(kPhase + index * 2s), now) ? 1 : 0;
    return admitted_count;
  }

  double long_unit_length_ = 0;
  GroupResources resources_{.link_mbit = 400, .disk_mib_s = 1000, .utilization = 0.96, .cache_bytes = 128 << 20};
  ReservationTable table_{GroupLayout(kMap.scheme)};
};

TEST_F(AlignedStreamsTest, APastPeakRefusesNoStream) {
  SetPeak(3s);
  EXPECT_EQ(CountAdmittedPositions(kPeakTime + 12s), 40);
  EXPECT_TRUE(IsAdmitted(MakeStream(kPeakTime + 12s, /*replica=*/2), kPeakTime + 12s));
}

TEST_F(AlignedStreamsTest, AFuturePeakRefusesOnlyTheStreamsThatMayRaiseIt) {
  SetPeak(1300ms);
  const WallTime now = kPeakTime - 60s;
  // Each stream has one unit in the seconds of the peak. Under some failure, about every second one needs that node.
  EXPECT_THAT(CountAdmittedPositions(now), testing::AllOf(testing::Ge(10), testing::Le(30)));
  // This stream has the same unit 1 s later, and the units of an unpopular replica may come at any time.
  EXPECT_FALSE(IsAdmitted(MakeStream(kPhase + 1s), now));
  EXPECT_FALSE(IsAdmitted(MakeStream(now, /*replica=*/2), now));
}

TEST_F(AlignedStreamsTest, AFuturePeakThatMayShedTheNewestStreamRefusesEveryStream) {
  SetPeak(2500ms);
  EXPECT_EQ(CountAdmittedPositions(kPeakTime - 60s), 0);
}

// A group with links of 10 Mbit/s, and one title of a minute whose placement and unit lengths depend on `seed`.
class SmallGroup {
 public:
  using Grant = std::pair<StreamId, Duration>;  // With the start position.

  explicit SmallGroup(uint64_t seed) : map_{ErasureScheme(8), seed, kTitleUnitCount} {}

  // Offers streams at 20 positions until all are refused.
  std::vector<Grant> FillGroup() {
    std::vector<Grant> grants;
    for (size_t previous_count = SIZE_MAX; std::exchange(previous_count, grants.size()) != grants.size();) {
      for (Duration position{}; position < kTitleUnitCount * 2s; position += 3s) {
        const Grant grant{StreamId{++last_id_}, position - (position % 2s)};
        if (!forecast_.TryAddStream(MakeStream(grant), resources_, now)) ResumeStream(grants.emplace_back(grant));
      }
    }
    return grants;
  }

  void ResumeStream(const Grant& grant) {
    table.PutReservation(grant.first, MakeStream(grant));
    now += 20ms;
  }

  WallTime now{24h};
  ReservationTable table{GroupLayout(ErasureScheme(8))};

 private:
  static constexpr UnitIndex kTitleUnitCount = 30;

  [[nodiscard]] Reservation MakeStream(const Grant& grant) const {
    return {1,
            {ReplicaId{1}, map_, kTitleUnitCount * 2s, 1e6, 260'000},
            {1e6, 1e4, 0, ViewerXor::kPrefix},
            now - grant.second};
  }

  Task<Manifest> FetchManifest(ReplicaId /*replica*/) const {
    Manifest manifest;
    for (UnitIndex unit = 0; unit < kTitleUnitCount; ++unit)
      manifest.AddUnit(240'000 + (MixHash(map_.seed, unit) % 20'000), 0, 2s, true);
    co_return manifest;
  }

  StripeMap map_;
  GroupResources resources_{.link_mbit = 10, .disk_mib_s = 1000, .utilization = 0.96, .cache_bytes = 128 << 20};
  AdmissionForecast forecast_{table, std::bind_front(&SmallGroup::FetchManifest, this)};
  uint64_t last_id_ = 0;
};

TEST(SmallGroupTest, AHalfEmptyGroupAdmitsAfterResumesHaveAlignedItsStreams) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SmallGroup group(seed);
    const std::vector<SmallGroup::Grant> grants = group.FillGroup();
    group.now += 5s + (seed * 5ms);
    for (const SmallGroup::Grant& grant : grants) group.ResumeStream(grant);
    for (size_t index = 0; index < grants.size(); index += 2) group.table.EraseReservation(grants[index].first);
    EXPECT_FALSE(group.FillGroup().empty()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace stripecast
