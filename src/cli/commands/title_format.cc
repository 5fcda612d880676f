#include "cli/commands/title_format.h"

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {

nlohmann::json ConvertTracksToJson(const proto::TitleInfo& title) {
  nlohmann::json tracks = nlohmann::json::array();
  for (const uint32_t index : GetCurrentRevision(title).tracks()) {
    const proto::TrackInfo& track = title.tracks(static_cast<int>(index));
    tracks.push_back({{"track_id", fmt::format("{:016x}", track.track_id())},
                      {"kind", GetKindName(track.kind())},
                      {"language", track.language()},
                      {"name", track.name()},
                      {"is_default", track.is_default()},
                      {"height", track.height()},
                      {"duration_s", ToSeconds(Duration(track.storage().duration_us()))},
                      {"bytes", track.storage().data_bytes()}});
  }
  return tracks;
}

nlohmann::json ConvertTitleToJson(const proto::TitleInfo& title) {
  nlohmann::json renditions;
  uint64_t total_bytes = 0;
  for (const uint32_t part : ListCurrentParts(title)) total_bytes += GetStorageInfo(title, part).data_bytes();
  for (const proto::RenditionInfo& rendition : title.renditions()) {
    const double duration_s = ToSeconds(Duration(rendition.duration_us()));
    renditions.push_back({{"sha256", rendition.sha256()},
                          {"source_sha256", rendition.source_sha256()},
                          {"duration_s", duration_s},
                          {"unit_count", rendition.unit_count()},
                          {"bytes", rendition.data_bytes()},
                          {"bitrate_mbit", 8e-6 * rendition.data_bytes() / duration_s}});
  }
  nlohmann::json json = renditions.at(0);
  json.update({{"name", title.name()},
               {"title_id", FormatId(TitleId{title.title_id()})},
               {"version", title.version()},
               {"total_bytes", total_bytes},
               {"renditions", renditions},
               {"track_revision", GetCurrentRevision(title).revision()},
               {"tracks", ConvertTracksToJson(title)}});
  return json;
}

}  // namespace stripecast
