#include "protocol/title_tracks.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <utility>

namespace stripecast {
namespace {

const proto::TrackInfo& GetTrack(const proto::TitleInfo& version, uint32_t index) {
  return std::cmp_less(index, version.tracks_size()) ? version.tracks(static_cast<int>(index))
                                                     : proto::TrackInfo::default_instance();
}

}  // namespace

const proto::RenditionInfo& GetStorageInfo(const proto::TitleInfo& version, uint32_t part) {
  if (HasTracks(version)) return GetTrack(version, part).storage();
  return std::cmp_less(part, version.renditions_size()) ? version.renditions(static_cast<int>(part))
                                                        : proto::RenditionInfo::default_instance();
}

uint64_t GetTrackId(std::string_view manifest_sha256) {
  const std::string_view digits = manifest_sha256.substr(0, 16);
  uint64_t id = 0;
  std::from_chars(digits.begin(), digits.end(), id, 16);
  return id;
}

const proto::TrackRevision& GetCurrentRevision(const proto::TitleInfo& version) {
  return version.track_revisions().empty() ? proto::TrackRevision::default_instance()
                                           : *version.track_revisions().rbegin();
}

const proto::TrackRevision* FindRevision(const proto::TitleInfo& version, uint32_t revision) {
  const auto found = std::ranges::find(version.track_revisions(), revision, &proto::TrackRevision::revision);
  return found == version.track_revisions().end() ? nullptr : &*found;
}

std::vector<uint32_t> ListCurrentParts(const proto::TitleInfo& version) {
  const auto& tracks = GetCurrentRevision(version).tracks();
  if (HasTracks(version)) return {tracks.begin(), tracks.end()};
  std::vector<uint32_t> renditions(version.renditions_size());
  std::iota(renditions.begin(), renditions.end(), 0);
  return renditions;
}

std::vector<uint32_t> ListTracks(const proto::TitleInfo& version, const proto::TrackRevision& revision,
                                 proto::TrackInfo::Kind kind) {
  std::vector<uint32_t> indexes;
  std::ranges::copy_if(revision.tracks(), std::back_inserter(indexes),
                       [&](uint32_t index) { return GetTrack(version, index).kind() == kind; });
  return indexes;
}

std::optional<uint32_t> FindTrackIndex(const proto::TitleInfo& version, const proto::TrackRevision& revision,
                                       uint64_t track_id) {
  for (const uint32_t index : revision.tracks()) {
    if (GetTrack(version, index).track_id() == track_id) return index;
  }
  return std::nullopt;
}

}  // namespace stripecast
