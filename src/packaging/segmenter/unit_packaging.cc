#include "packaging/segmenter/unit_packaging.h"

#include "media/mpegts/ts_unit_demuxer.h"

namespace stripecast {
namespace {

// An audio packet starts in the previous unit, unless that is very short or the audio has a gap.
constexpr UnitIndex kMaxLookBackCount = 4;
// Longer than the audio of the one or two packets that a unit's first frame may come from.
constexpr Duration kMinLookBackDuration = 1s;

}  // namespace

UnitIndex FindFirstInputUnit(const RenditionMedia& media, TrackIndex track, UnitIndex unit) {
  if (track == kVideoTrack || !media.IsTransportStream()) return unit;
  const proto::MediaTrack& audio = media.GetTrack(track);
  const int64_t min_ticks = ConvertDurationToTicks(kMinLookBackDuration, media.GetMovieTrack(track).timescale);
  UnitIndex first_unit = unit;
  for (int64_t ticks = 0; ticks < min_ticks && first_unit > 0 && unit - first_unit < kMaxLookBackCount;) {
    ticks += int64_t{audio.sample_counts(static_cast<int>(--first_unit))} * audio.frame_duration();
  }
  return first_unit;
}

Result<BufferList> PackageUnits(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex first_unit,
                                std::span<const Buffer> inputs) {
  const auto demuxer =
      media.IsTransportStream() ? CreateTsUnitDemuxer(media.description(), media.movie(), name.track) : nullptr;
  const auto package_unit = [&](UnitIndex unit, const Buffer& data) -> Result<BufferList> {
    if (!demuxer) return PackageMp4Unit(media, name, unit, data);
    const auto fragments = demuxer->DemuxUnit(data.span(), media.description().unit_offsets(static_cast<int>(unit)));
    if (!fragments) return ForwardError(fragments);
    return unit < first_unit ? BufferList() : WritePackagedUnit(media, name, unit, *fragments, /*source=*/nullptr);
  };
  BufferList output;
  for (UnitIndex unit = FindFirstInputUnit(media, name.track, first_unit); const Buffer& data : inputs) {
    const Result<BufferList> parts = package_unit(unit++, data);
    if (!parts) return parts;
    output.insert(output.end(), parts->begin(), parts->end());
  }
  return output;
}

}  // namespace stripecast
