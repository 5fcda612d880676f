#include "cli/commands/title_format.h"

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/time.h"

namespace stripecast {

nlohmann::json ConvertTitleToJson(const proto::TitleInfo& title) {
  nlohmann::json renditions;
  uint64_t total_bytes = 0;
  for (const proto::RenditionInfo& rendition : title.renditions()) {
    const double duration_s = ToSeconds(Duration(rendition.duration_us()));
    total_bytes += rendition.data_bytes();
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
               {"renditions", renditions}});
  return json;
}

}  // namespace stripecast
