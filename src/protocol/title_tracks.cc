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

bool HasSameTrack(const proto::TitleInfo& left, const proto::TitleInfo& right, uint32_t track) {
  const auto index = static_cast<int>(track);
  return index < std::min(left.tracks_size(), right.tracks_size()) &&
         left.tracks(index).track_id() == right.tracks(index).track_id();
}

void FillStubs(const proto::TitleInfo& other, proto::TitleInfo& version) {
  const auto is_same_track = [&](uint32_t track) { return HasSameTrack(version, other, track); };
  for (int index = 0; index < version.tracks_size(); ++index) {
    if (is_same_track(index) && other.tracks(index).has_storage() && !version.tracks(index).has_storage()) {
      *version.mutable_tracks(index) = other.tracks(index);
    }
  }
  for (const proto::RenditionInfo& known : other.renditions()) {
    if (known.sha256().empty() || !std::ranges::all_of(known.export_tracks(), is_same_track)) continue;
    for (proto::RenditionInfo& rendition : *version.mutable_renditions()) {
      if (rendition.sha256().empty() && std::ranges::equal(rendition.export_tracks(), known.export_tracks())) {
        rendition = known;
        break;
      }
    }
  }
}

}  // namespace stripecast
