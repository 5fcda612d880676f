#pragma once

#include "media/rendition_media.h"
#include "packaging/track_name.h"

// Converts the units of an interleaved rendition to those of one track. Nodes and gateways use these functions, so a
// player can continue one's response at the other. `name.track` must exist in `media`. A unit without samples becomes
// kEmptyTrackUnit, as in a stored track.
namespace stripecast {

// The result refers to `media`.
TrackPackager CreatePackager(const RenditionMedia& media, const PackagedTrackName& name);

// For a rendition of fragmented MP4. Video shares the memory of `data`. It needs no libavcodec.
Result<BufferList> PackageMp4Unit(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex unit,
                                  const Buffer& data);

// Returns the first unit that PackageUnits needs in order to package `unit`. That is an earlier one only for audio in
// MPEG-TS, whose packets cross units.
UnitIndex FindFirstInputUnit(const RenditionMedia& media, TrackIndex track, UnitIndex unit);
// For any container. Returns the concatenated units from `first_unit` on. `inputs` starts at FindFirstInputUnit.
Result<BufferList> PackageUnits(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex first_unit,
                                std::span<const Buffer> inputs);

// Shared by the two implementation files. `source` is the MP4 unit that holds the data of `unit_fragments`, or null.
BufferList WritePackagedUnit(const RenditionMedia& media, const PackagedTrackName& name, UnitIndex unit,
                             std::span<const TrackFragment> unit_fragments, const Buffer* source);

}  // namespace stripecast
