#include "headend/catalog/track_edits.h"

#include "headend/catalog/part_validation.h"
#include "headend/catalog/title_copy.h"
#include "headend/catalog/title_edits.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

// Each epoch has its own revision numbers, because an earlier one may have left a revision on an unreachable node. A
// version has fewer revisions than this: each adds or removes one of its kMaxTrackCount tracks, or only moves tracks.
constexpr uint32_t kRevisionsPerEpoch = 1000;
// From this many on, no further revision may only move tracks. Every marker lists all of them.
constexpr int kMaxMovingRevisionCount = 100;
static_assert(kMaxMovingRevisionCount + (2 * kMaxTrackCount) < kRevisionsPerEpoch);

void AppendRevision(proto::TitleInfo& version, proto::TrackRevision revision, uint64_t epoch) {
  const uint32_t last_number = GetCurrentRevision(version).revision();
  const auto epoch_start = static_cast<uint32_t>(epoch * kRevisionsPerEpoch);
  revision.set_revision(last_number == 0 ? 1 : std::max(last_number, epoch_start) + 1);
  *version.add_track_revisions() = std::move(revision);
}

Result<> CheckExports(const proto::TitleInfo& version) {
  const proto::TrackRevision& revision = GetCurrentRevision(version);
  if (version.renditions().empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "\"{}\" would have no rendition; delete or replace the title instead",
                     version.name());
  }
  PartSet first_tracks;
  for (int index = 0; index < version.renditions_size(); ++index) {
    for (const uint32_t track : version.renditions(index).export_tracks()) {
      if (std::ranges::count(revision.tracks(), track) != 0) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "rendition {} of \"{}\" would export track index {}, which the title would not list", index,
                       version.name(), track);
    }
    first_tracks.set(version.renditions(index).export_tracks(0));
  }
  for (const uint32_t track : ListTracks(version, revision, proto::TrackInfo::VIDEO)) {
    if (first_tracks.test(track)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "no rendition of \"{}\" would export video track index {}",
                     version.name(), track);
  }
  return {};
}

// Returns the revision that follows `base` without the request's tracks.
Result<proto::TrackRevision> SubtractTracks(const proto::TitleInfo& version, proto::TrackRevision base,
                                            const proto::RemoveTracksRequest& request) {
  if (request.track_ids().empty()) return MakeError(ErrorCode::kInvalidArgument, "track_ids must not be empty");
  PartSet removed_tracks;
  for (const uint64_t id : request.track_ids()) {
    const std::optional<uint32_t> index = FindTrackIndex(version, base, id);
    if (!index) return MakeError(ErrorCode::kNotFound, "\"{}\" has no track {:016x}", version.name(), id);
    removed_tracks.set(*index);
  }
  auto& tracks = *base.mutable_tracks();
  tracks.erase(std::remove_if(tracks.begin(), tracks.end(), [&](uint32_t track) { return removed_tracks.test(track); }),
               tracks.end());
  return base;
}

// An added track is in one copy until the others have fetched it. If it succeeds a video or audio track, the removal of
// that one must wait, or those copies would have no picture or no sound.
Result<> CheckCopiesStayPlayable(const proto::TitleRecord& title, const proto::TrackRevision& next_revision) {
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  for (const auto& [kind, kind_name] :
       {std::pair(proto::TrackInfo::VIDEO, "video"), std::pair(proto::TrackInfo::AUDIO, "audio")}) {
    const auto count_copies = [&, kind = kind](const proto::TrackRevision& revision) {
      PartSet tracks;
      for (const uint32_t track : ListTracks(version, revision, kind)) tracks.set(track);
      return CountCopyGroups(title, [&](const TitleCopy& copy) { return (copy.GetParts(IsServing) & tracks).any(); });
    };
    const size_t required_count =
        std::min<size_t>(title.prepared_copy_count(), count_copies(GetCurrentRevision(version)));
    const size_t remaining_count = count_copies(next_revision);
    if (remaining_count == 0 || remaining_count >= required_count) continue;
    return MakeError(
        ErrorCode::kUnavailable,
        "only {} of the {} prepared copies of \"{}\" would have {}, because the others have yet to fetch an "
        "added track; retry after `stripecast titles prepare --replicas {}`",
        remaining_count, required_count, title.name(), kind_name, title.prepared_copy_count());
  }
  return {};
}

bool IsRepeatedRemoval(const proto::TitleInfo& version, const proto::RemoveTracksRequest& request) {
  const auto& revisions = version.track_revisions();
  const auto base = std::ranges::find(revisions, request.base_track_revision(), &proto::TrackRevision::revision);
  if (version.version() != request.base_version() || revisions.end() - base < 2) return false;
  const auto expected = SubtractTracks(version, *base, request);
  return expected && std::ranges::equal(expected->tracks(), std::next(base)->tracks());
}

}  // namespace

Result<> CheckBaseIsCurrent(const proto::TitleRecord& title, uint64_t version, uint32_t track_revision) {
  const proto::TitleInfo* current = FindCurrentVersion(title);
  if (current != nullptr && current->version() == version &&
      GetCurrentRevision(*current).revision() == track_revision) {
    return {};
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   "cannot change \"{}\": another client has changed or deleted it since version {} with track "
                   "revision {}; check the title and repeat the command if necessary",
                   title.name(), version, track_revision);
}

Result<> AddTracks(proto::TitleInfo& version, const proto::PublishIngestRequest& request, uint64_t epoch) {
  const auto base_count = static_cast<uint32_t>(version.tracks_size());
  proto::TrackRevision revision = GetCurrentRevision(version);
  std::vector<uint32_t> indexes;  // Of the request's tracks.
  for (const proto::TrackInfo& track : request.tracks()) {
    const std::optional<uint32_t> known = FindTrackIndex(version, revision, track.track_id());
    indexes.push_back(known.value_or(version.tracks_size()));
    if (!known && IsAuxiliaryKind(track.kind())) {
      const std::vector<uint32_t> replaced = ListTracks(version, revision, track.kind());
      if (!replaced.empty()) revision.mutable_tracks()->erase(std::ranges::find(revision.tracks(), replaced.front()));
    }
    if (!known) revision.add_tracks(indexes.back());
    proto::TrackInfo& entry = known ? *version.mutable_tracks(static_cast<int>(*known)) : *version.add_tracks();
    if (!entry.has_storage()) entry = track;
  }
  if (std::cmp_greater(version.tracks_size(), kMaxTrackCount)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "\"{}\" would have {} tracks, counting removed ones, and the limit is {}; replace the title instead",
        version.name(), version.tracks_size(), kMaxTrackCount);
  }
  const bool has_new_track = std::cmp_greater(version.tracks_size(), base_count);
  const auto is_unmoved = [&](uint32_t track) {
    return std::ranges::count(request.moved_track_ids(), version.tracks(static_cast<int>(track)).track_id()) == 0;
  };
  const bool moves_tracks = !std::ranges::is_partitioned(revision.tracks(), is_unmoved);
  if (moves_tracks && !has_new_track && version.track_revisions_size() >= kMaxMovingRevisionCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot change the default track of \"{}\": it has had {} changes of tracks, which is the limit; "
                     "remove the other default track, or replace the title",
                     version.name(), version.track_revisions_size());
  }
  std::stable_partition(revision.mutable_tracks()->begin(), revision.mutable_tracks()->end(), is_unmoved);
  if (has_new_track || moves_tracks) AppendRevision(version, std::move(revision), epoch);

  // A restore unites the exports of markers with one revision, so without a new one only stubs may change.
  const auto is_stub = [](const proto::RenditionInfo& rendition) { return rendition.sha256().empty(); };
  if (!request.renditions().empty() && (has_new_track || std::ranges::any_of(version.renditions(), is_stub))) {
    *version.mutable_renditions() = request.renditions();
    for (proto::RenditionInfo& rendition : *version.mutable_renditions()) {
      for (uint32_t& track : *rendition.mutable_export_tracks()) {
        if (track >= base_count && track - base_count < indexes.size()) track = indexes[track - base_count];
      }
    }
  }
  return CheckExports(version);
}

Result<proto::TitleInfo> RemoveTracks(proto::TitleRecord& title, const proto::RemoveTracksRequest& request) {
  if (const auto valid = ValidateExports(request.renditions()); !valid) return ForwardError(valid);
  const proto::TitleInfo* current = FindCurrentVersion(title);
  if (current != nullptr && IsRepeatedRemoval(*current, request)) return *current;
  const Result<> is_current = CheckBaseIsCurrent(title, request.base_version(), request.base_track_revision());
  if (!is_current) return ForwardError(is_current);

  proto::TitleInfo& version = GetMutableCurrentVersion(title);
  const auto revision = SubtractTracks(version, GetCurrentRevision(version), request);
  if (!revision) return ForwardError(revision);
  if (const auto playable = CheckCopiesStayPlayable(title, *revision); !playable) return ForwardError(playable);
  AppendRevision(version, *revision, GetEpoch(title.revision()));
  if (!request.renditions().empty()) {
    *version.mutable_renditions() = request.renditions();
  } else {
    EraseIf(*version.mutable_renditions(), [&](const proto::RenditionInfo& rendition) {
      return std::ranges::count(revision->tracks(), rendition.export_tracks(0)) == 0;
    });
  }
  if (const auto valid = CheckExports(version); !valid) return ForwardError(valid);
  return version;
}

}  // namespace stripecast
