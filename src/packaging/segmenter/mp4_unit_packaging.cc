// The part of unit_packaging.h that nodes link.
#include "media/mp4/fragment_reader.h"
#include "packaging/segmenter/unit_packaging.h"

namespace stripecast {

TrackPackager CreatePackager(const RenditionMedia& media, const PackagedTrackName& name) {
  return {media.GetTrack(name.track), media.GetMovieTrack(name.track),
          name.version == PackagingVersion::kCommonTimescale ? kCommonVideoTimescale : 0,
          /*keeps_times=*/name.version == PackagingVersion::kSourceTimes};
}

Result<BufferList> PackageMp4Unit(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex unit,
                                  const Buffer& data) {
  const uint64_t file_offset = media.description().unit_offsets(static_cast<int>(unit));
  const auto unit_fragments = ParseUnitFragments(media.movie(), data.span(), file_offset);
  if (!unit_fragments) return ForwardError(unit_fragments);
  return WritePackagedUnit(media, name, unit, *unit_fragments, &data);
}

BufferList WritePackagedUnit(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex unit,
                             std::span<const TrackFragment> unit_fragments, const Buffer* source) {
  const auto index = static_cast<int>(unit);
  const std::vector<TrackFragment> fragments = CreatePackager(media, name).PackageUnit(index, unit_fragments);
  if (fragments.empty()) return {Buffer::CopyFrom(AsBytes(kEmptyTrackUnit))};
  // Audio is copied, so that keeping it does not keep the whole unit.
  if (source == nullptr || name.track != kVideoTrack) return {WriteTrackUnit(index, fragments)};
  return SliceTrackUnit(index, fragments, *source);
}

}  // namespace stripecast
