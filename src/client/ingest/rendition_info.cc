#include "client/ingest/rendition_info.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/sha256.h"
#include "layout/piece_info.h"
#include "protocol/unit_plan.h"

namespace stripecast {
namespace {

double ComputeStandardDeviation(const std::vector<double>& values) {
  const auto count = static_cast<double>(values.size());
  const double mean = std::reduce(values.begin(), values.end()) / count;
  double squared_error_sum = 0;
  for (const double value : values) squared_error_sum += (value - mean) * (value - mean);
  return std::sqrt(squared_error_sum / count);
}

}  // namespace

proto::RenditionInfo SummarizeRendition(const Manifest& manifest, uint32_t group_size) {
  proto::RenditionInfo info;
  info.set_manifest_sha256(ComputeSha256(AsBytes(manifest.Serialize())));
  info.set_sha256(manifest.sha256);
  info.set_source_sha256(manifest.sha256);
  info.set_duration_us(manifest.timeline.duration().count());
  info.set_unit_count(manifest.unit_count());
  info.set_max_unit_length(std::ranges::max(manifest.unit_lengths));
  info.set_allows_look_ahead(
      std::ranges::all_of(std::views::iota(UnitIndex{0}, manifest.unit_count() - 1),
                          [&](UnitIndex unit) { return HasLookAheadSlack(manifest.timeline, unit); }));

  const StripeMap map{.group_size = group_size, .unit_count = manifest.unit_count()};
  const auto lengths = manifest.unit_lengths.begin();
  std::vector<double> bitrates;
  for (StripeIndex stripe = 0; stripe < map.GetStripeCount(); ++stripe) {
    const UnitRange units = map.GetCoveredUnits(PieceId::ForParity(stripe));
    const uint64_t length = std::accumulate(lengths + units.begin, lengths + units.end, uint64_t{0});
    info.set_data_bytes(info.data_bytes() + length);
    info.set_parity_bytes(info.parity_bytes() + GetPieceLength(manifest, map, PieceId::ForParity(stripe)));
    if (stripe > 0 && units.end - units.begin < group_size - 1) break;
    const Duration duration = manifest.timeline.GetStartTime(units.end) - manifest.timeline.GetStartTime(units.begin);
    bitrates.push_back(8 * static_cast<double>(length) / ToSeconds(duration));
  }
  info.set_peak_stripe_bits_per_second(std::ranges::max(bitrates));
  info.set_stripe_bits_per_second_deviation(ComputeStandardDeviation(bitrates));
  return info;
}

}  // namespace stripecast
