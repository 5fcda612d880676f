#include "tools/load/http/segment_store.h"

#include <nlohmann/json.hpp>

#include "base/exceptions.h"

namespace stripecast {

// A player needs new connections for each group, so a title changes its group only after this many units.
constexpr UnitIndex kUnitsPerGroup = 16;

SegmentStore::SegmentStore(const SegmentStoreOptions& options, const nlohmann::json& scenario)
    : servers_(CreateServers(options.servers, /*is_gateway=*/false)),
      has_two_copies_(options.has_two_copies),
      group_count_(std::max<size_t>(1, servers_.size() / scenario.at("cluster").at("group_size").get<size_t>())) {
  if (!Library(scenario).layout().is_mp4) {
    ThrowError("static HLS files need MP4 titles; set library.audio_tracks in the scenario, for example to 0");
  }
}

std::vector<ServerHandle> SegmentStore::ListServers(const GeneratedTitle& title, FileLocation location) const {
  const size_t group = (title.index + (location.unit / kUnitsPerGroup)) % group_count_;
  const size_t first = group * servers_.size() / group_count_;
  const size_t count = ((group + 1) * servers_.size() / group_count_) - first;
  const size_t ordinal = (title.seed >> 32) + location.unit + (location.track * count / title.layout.track_count());
  const auto get_server = [&](size_t offset) { return servers_[first + ((ordinal + offset) % count)]; };
  // The second copies of one server's files are spread over all others, and so is its load after a failure.
  if (has_two_copies_) return {get_server(0), get_server(1 + (ordinal / count % (count - 1)))};
  std::vector<ServerHandle> servers;
  for (size_t offset = 0; offset < count; ++offset) servers.push_back(get_server(offset));
  return servers;
}

}  // namespace stripecast
