#include "ingest/planner/rendition_descriptions.h"

#include "ingest/upload/track_info.h"
#include "protocol/title_tracks.h"

namespace stripecast {

std::vector<proto::MediaDescription> DescribeRenditions(const TitleManifests& title) {
  std::vector<proto::MediaDescription> parts;
  std::ranges::transform(title.parts, std::back_inserter(parts), ParseMediaDescription);
  if (!HasTracks(title.title)) return parts;
  const auto is_exported = [](const proto::RenditionInfo& rendition, uint32_t track) {
    return std::ranges::count(rendition.export_tracks(), track) > 0;
  };
  std::vector<proto::MediaDescription> descriptions;
  for (const proto::RenditionInfo& rendition : title.title.renditions()) {
    proto::MediaDescription& description = descriptions.emplace_back();
    for (auto part = parts.begin(); const uint32_t track : ListCurrentParts(title.title)) {
      const bool is_shared =
          std::ranges::none_of(title.title.renditions(), [&](const auto& other) { return is_exported(other, track); });
      if (is_exported(rendition, track) || (is_shared && (descriptions.size() == 1 || part->tracks().empty()))) {
        description.mutable_tracks()->MergeFrom(part->tracks());
        description.mutable_subtitles()->MergeFrom(part->subtitles());
        if (!part->manifest_sha256().empty() && track == rendition.export_tracks(0))
          description.set_manifest_sha256(part->manifest_sha256());
      }
      ++part;
    }
  }
  return descriptions;
}

}  // namespace stripecast
