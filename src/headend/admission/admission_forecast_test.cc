#include "headend/admission/admission_forecast.h"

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
    const Reservation reservation{
        1, {ReplicaId{replica}, kMap, kUnitCount * 2s, 4e6, 1'500'000}, {4e6, 0.4e6, 0, ViewerXor::kPrefix}, now_};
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
      std::vector<PieceId> pieces{PieceId::ForUnit(unit)};
      if (kMap.GetSlot(pieces[0]) == failed_slot) pieces = PlanViewerReconstruction(kMap, 0, unit, ViewerXor::kPrefix);
      if (!kept_units.insert(unit).second) pieces.resize(1);
      for (const PieceId piece : pieces) {
        WallTime& idle_time = idle_times[kMap.GetSlot(piece)];
        idle_time = std::max(idle_time, time) + FromSeconds(GetUnitLength(unit) / kNodeBytesPerSecond);
        max_backlog = std::max(max_backlog, idle_time - time);
      }
    }
    return ToSeconds(max_backlog);
  }

  GroupResources resources_{.link_mbit = 400, .disk_mib_s = 1000, .utilization = 0.96, .cache_bytes = 128 << 20};
  WallTime now_{24h};
  ReservationTable table_{kMap.scheme};
  AdmissionForecast forecast_{table_, MakeManifest};
};

TEST_F(AdmissionForecastTest, AnAdmittedCrowdKeepsSlackToTheEndUnderEachFailure) {
  OfferCrowd();
  EXPECT_GT(table_.size(), 400);
  // The limit of 1 s, plus the forecast's resolution of 1 s.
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

TEST_F(AdmissionForecastTest, PacesOnlyTheStartsOfTheCrowdsTitle) {
  for (int index = 0; index < 100; ++index) OfferStream(forecast_);
  EXPECT_LT(table_.size(), 20);
  EXPECT_EQ(OfferStream(forecast_), Resource::kStartRate);
  EXPECT_EQ(OfferStream(forecast_, 2), std::nullopt);
  now_ += 1s;
  EXPECT_EQ(OfferStream(forecast_), std::nullopt);
}

}  // namespace
}  // namespace stripecast
