#include "protocol/title_identity.h"

#include <algorithm>
#include <bitset>

#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

// Every marker lists all revisions. The catalog's own edits give a version fewer.
constexpr int kMaxRevisionCount = 1000;
// Leaves room for later revisions in 32 bits.
constexpr uint32_t kMaxRevisionNumber = 1U << 31;

bool AreRevisionsValid(const proto::TitleIdentity& identity, uint32_t track_count) {
  if (track_count > kMaxTrackCount || identity.track_revisions_size() > kMaxRevisionCount) return false;
  uint32_t previous_number = 0;
  for (const proto::TrackRevision& revision : identity.track_revisions()) {
    if (revision.revision() <= previous_number || revision.revision() > kMaxRevisionNumber) return false;
    previous_number = revision.revision();
    std::bitset<kMaxTrackCount> listed_tracks;
    for (const uint32_t track : revision.tracks()) {
      if (track >= track_count || listed_tracks.test(track)) return false;
      listed_tracks.set(track);
    }
  }
  return true;
}

}  // namespace

proto::TitleIdentity GetTitleIdentity(const proto::TitleInfo& version) {
  proto::TitleIdentity identity;
  identity.set_title_id(version.title_id());
  identity.set_version(version.version());
  identity.set_first_version(version.first_version());
  *identity.mutable_track_revisions() = version.track_revisions();
  for (int track = 0; track < version.tracks_size(); ++track) {
    if (std::ranges::count(GetCurrentRevision(version).tracks(), track) == 0)
      *identity.add_removed_tracks() = version.tracks(track);
  }
  return identity;
}

void ClearTitleId(proto::TitleIdentity& identity) {
  identity.clear_title_id();
  identity.clear_version();
  identity.clear_first_version();
}

Result<> RestoreTrackHistory(const proto::TitleIdentity& identity, proto::TitleInfo& version) {
  if (identity.track_revisions().empty()) return {};
  const auto& indexes = identity.track_revisions().rbegin()->tracks();
  const int track_count = version.tracks_size() + identity.removed_tracks_size();
  if (indexes.size() != version.tracks_size() || !AreRevisionsValid(identity, track_count)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the identity's track_revisions must have rising numbers and distinct indexes below {}, and the "
                     "last must list {} tracks",
                     std::min<uint32_t>(track_count, kMaxTrackCount), version.tracks_size());
  }
  google::protobuf::RepeatedPtrField<proto::TrackInfo> tracks;
  for (auto removed = identity.removed_tracks().begin(); tracks.size() < track_count;) {
    const auto index = std::ranges::find(indexes, tracks.size());
    *tracks.Add() = index == indexes.end() ? *removed++ : version.tracks(static_cast<int>(index - indexes.begin()));
  }
  version.mutable_tracks()->Swap(&tracks);
  *version.mutable_track_revisions() = identity.track_revisions();
  for (proto::RenditionInfo& rendition : *version.mutable_renditions()) {
    for (uint32_t& track : *rendition.mutable_export_tracks()) track = indexes[static_cast<int>(track)];
  }
  return {};
}

}  // namespace stripecast
