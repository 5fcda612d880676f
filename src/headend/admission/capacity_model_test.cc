#include "headend/admission/capacity_model.h"

#include <gtest/gtest.h>

#include "headend/admission/admission_options.h"

namespace stripecast {
namespace {

constexpr StreamProfile kFullChain{.bits_per_second = 4e6};
constexpr StreamProfile kPrefixXor{.bits_per_second = 4e6, .viewer_xor = ViewerXor::kPrefix};

GroupResources MakeResources(double link_mbit, double disk_mib_s = 1000, bool reserves_rebuild = false) {
  return {ErasureScheme(8), link_mbit, disk_mib_s, reserves_rebuild, AdmissionOptions().utilization};
}

uint32_t CountStreams(const GroupResources& resources, const StreamProfile& profile) {
  return ComputeMaxStreamCount(resources, ComputeStreamLoad(resources.GetLayout(), profile));
}

double ComputeLinkEfficiency(double link_mbit, const StreamProfile& profile) {
  return CountStreams(MakeResources(link_mbit), profile) * profile.bits_per_second / (8 * link_mbit * 1e6);
}

TEST(CapacityModelTest, ChargesEachDesignItsDegradedCost) {
  EXPECT_NEAR(ComputeLinkEfficiency(1400, kFullChain), 0.456, 0.001);
  EXPECT_NEAR(ComputeLinkEfficiency(1400, kPrefixXor), 0.580, 0.001);
  EXPECT_NEAR(ComputeLinkEfficiency(1400, {4e6, 0, 2, ViewerXor::kPrefix}), 0.733, 0.001);
  EXPECT_NEAR(ComputeLinkEfficiency(1400, {4e6, 0, 6, ViewerXor::kPrefix}), 0.798, 0.001);
}

TEST(CapacityModelTest, CarriesTheEveningPeakOnTheFullChainBesideARebuild) {
  const uint32_t stream_count = CountStreams(MakeResources(2500, 1000, true), {4e6, 0.45e6});
  EXPECT_GE(stream_count, 2000);
  EXPECT_LT(stream_count, CountStreams(MakeResources(2500, 1000, true), kFullChain));
  EXPECT_LT(stream_count, 0.91 * CountStreams(MakeResources(2500), kFullChain));
}

TEST(CapacityModelTest, SlowDiskLimitsAFastLink) {
  EXPECT_EQ(CountStreams(MakeResources(2500, 120, true), kPrefixXor), 1114);
  EXPECT_EQ(CountStreams(MakeResources(10000, 120, true), kPrefixXor), 1114);
}

TEST(CapacityModelTest, AReadCostsItsOverheadBesidesItsBytes) {
  GroupResources resources = MakeResources(10000, 200);
  resources.disk_iops = 125;
  const auto get_mib_per_second = [&](double bits_per_second) {
    const StreamLoad load = ComputeStreamLoad(resources.GetLayout(), {.bits_per_second = bits_per_second});
    return GetNodeRate(resources.WithReadsOf(load), Resource::kDisk) / (8 << 20);
  };
  EXPECT_NEAR(get_mib_per_second(4e6), 74.7, 0.1);
  EXPECT_NEAR(get_mib_per_second(0.4e6), 11.2, 0.1);
  // Seven survivors at 96%, 1.75 reads of 8.48 ms every 2 s.
  EXPECT_EQ(CountStreams(resources, {.bits_per_second = 0.4e6}), 905);
}

TEST(CapacityModelTest, CountsTheReadsOfEachTrackAndOfItsReconstructions) {
  const GroupLayout layout = MakeResources(1400).GetLayout();
  StreamProfile profile{.bits_per_second = 0.5e6,
                        .viewer_xor = ViewerXor::kPrefix,
                        .audio = {.bits_per_second = 0.1e6, .units_per_second = 0.25},
                        .units_per_second = 1};
  EXPECT_NEAR(ComputeStreamLoad(layout, profile).reads_per_second, 1.375 + (0.25 * 1.75), 1e-6);
  EXPECT_NEAR(ComputeChainLoad(layout, profile).reads_per_second, 0.375 + (0.25 * 0.75), 1e-6);
  profile.lower_video_reads_per_second = 1.75;
  profile.audio.reads_per_second = 0.25;
  EXPECT_NEAR(ComputeStreamLoad(layout, profile).reads_per_second, 2, 1e-6);
}

TEST(CapacityModelTest, TheDisksTimeForAMixOfBitratesIsTheSumOfItsParts) {
  GroupResources resources = MakeResources(10000, 200);
  resources.disk_iops = 100;
  StreamLoad low_load;
  StreamLoad high_load;
  low_load.Add(ComputeStreamLoad(resources.GetLayout(), {.bits_per_second = 0.4e6}), 300);
  high_load.Add(ComputeStreamLoad(resources.GetLayout(), {.bits_per_second = 8e6}), 100);
  StreamLoad sum = low_load;
  sum.Add(high_load, 1);
  EXPECT_NEAR(ComputeNodeShare(resources, sum),
              ComputeNodeShare(resources, low_load) + ComputeNodeShare(resources, high_load), 1e-9);
}

TEST(CapacityModelTest, FewViewersGetAWiderMargin) {
  EXPECT_LT(ComputeLinkEfficiency(20, kPrefixXor), 0.65 * ComputeLinkEfficiency(1400, kPrefixXor));
  EXPECT_GT(CountStreams(MakeResources(20), kPrefixXor), 10);
  EXPECT_TRUE(CanSendUnit(MakeResources(20), 3'400'000, /*has_long_units=*/false));
  EXPECT_FALSE(CanSendUnit(MakeResources(20), 3'600'000, /*has_long_units=*/false));
  EXPECT_TRUE(CanSendUnit(MakeResources(20), 2'300'000, /*has_long_units=*/true));
  EXPECT_FALSE(CanSendUnit(MakeResources(20), 2'400'000, /*has_long_units=*/true));
}

TEST(CapacityModelTest, ASeparateAudioTrackGainsNothingFromPrefixesOrLayers) {
  const GroupLayout layout = MakeResources(1400).GetLayout();
  StreamProfile profile{5e6, 0, 6, ViewerXor::kPrefix, 0, {.bits_per_second = 1e6}};
  EXPECT_NEAR(ComputeStreamLoad(layout, profile).link_rate, 4e6 + 1.75e6, 1);
  profile.audio.is_relayed = true;
  EXPECT_NEAR(ComputeStreamLoad(layout, profile).link_rate, 4e6 + 2.75e6, 1);
}

TEST(CapacityModelTest, ReservesForTwoFaultsUnlessTheGroupSaysOne) {
  GroupResources resources{.scheme = ErasureScheme(12, 2), .link_mbit = 1400, .disk_mib_s = 1000, .utilization = 0.96};
  const auto compute_efficiency = [&](ViewerXor viewer_xor = ViewerXor::kPrefix) {
    const StreamLoad load = ComputeStreamLoad(resources.GetLayout(), {4e6, 0, 2, viewer_xor});
    return ComputeMaxStreamCount(resources, load) * 4 / (12 * resources.link_mbit);
  };
  EXPECT_NEAR(compute_efficiency(), 0.527, 0.005);
  EXPECT_NEAR(compute_efficiency(ViewerXor::kPrefixAndQ), 0.581, 0.005);
  resources.reserved_faults = 1;
  EXPECT_NEAR(compute_efficiency(), 0.749, 0.005);
}

}  // namespace
}  // namespace stripecast
