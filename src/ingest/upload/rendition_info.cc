#include "ingest/upload/rendition_info.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/sha256.h"
#include "erasure/piece_info.h"

namespace stripecast {
namespace {

double ComputeStandardDeviation(const std::vector<double>& values) {
  const auto count = static_cast<double>(values.size());
  const double mean = std::reduce(values.begin(), values.end()) / count;
  double squared_error_sum = 0;
  for (const double value : values) squared_error_sum += (value - mean) * (value - mean);
  return std::sqrt(squared_error_sum / count);
}

// A hop sends the shorter of its own unit and the lost one, which is up to `max_distance` units away.
double ComputePartialSaving(const std::vector<uint32_t>& unit_lengths, size_t max_distance) {
  double max_length_ratio = 0;
  for (size_t distance = 1; distance <= max_distance && distance < unit_lengths.size(); ++distance) {
    double partial_bytes = 0;
    double unit_bytes = 0;
    for (size_t unit = 0; unit + distance < unit_lengths.size(); ++unit) {
      partial_bytes += std::min(unit_lengths[unit], unit_lengths[unit + distance]);
      unit_bytes += unit_lengths[unit];
    }
    max_length_ratio = std::max(max_length_ratio, partial_bytes / unit_bytes);
  }
  return max_length_ratio == 0 ? 0 : 1 - max_length_ratio;
}

uint64_t CountLayerBytes(const Manifest& manifest, const StripeMap& map, uint32_t layer) {
  uint64_t byte_count = 0;
  for (StripeIndex stripe = 0; stripe < map.GetStripeCount(); ++stripe) {
    byte_count += GetPieceLength(manifest, map, PieceId::ForParity(stripe, layer));
  }
  return byte_count;
}

// See RenditionInfo.allows_look_ahead.
bool IsNextUnitReleasedEarly(const Timeline& timeline, UnitIndex unit) {
  return timeline.GetStartTime(unit) - timeline.GetReleaseTime(unit + 1) >= 1900ms;
}

}  // namespace

proto::RenditionInfo SummarizeRendition(const Manifest& manifest, ErasureScheme scheme) {
  proto::RenditionInfo info;
  info.set_manifest_sha256(ComputeSha256(AsBytes(manifest.Serialize())));
  info.set_sha256(manifest.sha256);
  info.set_source_sha256(manifest.sha256);
  info.set_duration_us(manifest.timeline.duration().count());
  info.set_unit_count(manifest.unit_count());
  info.set_max_unit_length(std::ranges::max(manifest.unit_lengths));
  info.set_allows_look_ahead(
      std::ranges::all_of(std::views::iota(UnitIndex{0}, manifest.unit_count() - 1),
                          [&](UnitIndex unit) { return IsNextUnitReleasedEarly(manifest.timeline, unit); }));

  info.set_partial_saving(ComputePartialSaving(manifest.unit_lengths, scheme.data_count() - 1));

  StripeMap map{.scheme = scheme, .unit_count = manifest.unit_count()};
  map.tail_layer_masks = ChooseCompactLayers(manifest, map);
  const uint64_t trailer_bytes = scheme.HasQParity() ? uint64_t{kQTrailerLength} * map.GetStripeCount() : 0;
  info.set_parity_bytes((scheme.parity_count() * CountLayerBytes(manifest, map, 0)) + trailer_bytes);
  for (uint32_t layer = 1; layer <= scheme.GetMaxMirrorLevel(); ++layer) {
    info.add_mirror_layer_bytes(CountLayerBytes(manifest, map, layer));
  }

  const auto lengths = manifest.unit_lengths.begin();
  std::vector<double> bitrates;
  for (StripeIndex stripe = 0; stripe < map.GetStripeCount(); ++stripe) {
    const UnitRange units = map.GetCoveredUnits(PieceId::ForParity(stripe));
    const uint64_t length = std::accumulate(lengths + units.begin, lengths + units.end, uint64_t{0});
    info.set_data_bytes(info.data_bytes() + length);
    if (stripe > 0 && units.end - units.begin < scheme.data_count()) break;
    const Duration duration = manifest.timeline.GetStartTime(units.end) - manifest.timeline.GetStartTime(units.begin);
    bitrates.push_back(8 * static_cast<double>(length) / ToSeconds(duration));
  }
  info.set_peak_stripe_bits_per_second(std::ranges::max(bitrates));
  info.set_stripe_bits_per_second_deviation(ComputeStandardDeviation(bitrates));
  return info;
}

}  // namespace stripecast
