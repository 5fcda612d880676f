// The part of rendition_media.h that needs libavcodec, which nodes do not link.
#include "media/codecs/header_properties.h"
#include "media/rendition_media.h"

namespace stripecast {

Result<std::unique_ptr<const RenditionMedia>> RenditionMedia::Parse(const std::string& bytes, UnitIndex unit_count) {
  auto media = std::make_unique<RenditionMedia>();
  if (const Result<> parsed = media->ParseDescription(bytes); !parsed) return ForwardError(parsed);
  CompleteSampleEntries(media->description_);
  if (const Result<> parsed = media->ParseHeader(unit_count); !parsed) return ForwardError(parsed);
  CompleteFromHeader(media->movie_, media->description_);
  return media;
}

}  // namespace stripecast
