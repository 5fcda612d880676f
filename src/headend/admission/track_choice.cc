#include "headend/admission/track_choice.h"

#include <unicode/locid.h>

#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <ranges>
#include <tuple>

#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "base/quote.h"
#include "headend/catalog/title_copy.h"

namespace stripecast {
namespace {

using TrackList = std::vector<uint32_t>;
// The replicas of one copy that a stream may use, by track.
using TrackReplicas = std::map<uint32_t, const proto::ReplicaInfo*>;

const proto::TrackInfo& GetTrack(const proto::TitleInfo& version, uint32_t track) {
  return std::cmp_less(track, version.tracks_size()) ? version.tracks(static_cast<int>(track))
                                                     : proto::TrackInfo::default_instance();
}

// A track that a restore has found no replica of has no duration.
double GetTrackBitrate(const proto::TitleInfo& version, uint32_t track) {
  const proto::RenditionInfo& storage = GetTrack(version, track).storage();
  return storage.duration_us() > 0 ? GetMeanBitrate(storage) : 0;
}

bool ExceedsMaxHeight(const proto::TitleInfo& version, uint32_t track, const proto::Ticket& ticket) {
  const proto::TrackInfo& info = GetTrack(version, track);
  const bool is_unknown = info.kind() == proto::TrackInfo::VIDEO && info.height() == 0;
  return ticket.max_height() != 0 && (is_unknown || info.height() > ticket.max_height());
}

// Returns those of `tracks` that have `kind`, from the highest bitrate down.
TrackList RankTracks(const proto::TitleInfo& version, TrackList tracks, proto::TrackInfo::Kind kind) {
  std::erase_if(tracks, [&](uint32_t track) { return GetTrack(version, track).kind() != kind; });
  std::ranges::sort(tracks, {}, [&](uint32_t track) { return std::pair(-GetTrackBitrate(version, track), track); });
  return tracks;
}

// Returns 0 if `choice` does not name `track`, and otherwise more for a more specific name.
int MatchAudioChoice(const proto::TrackInfo& track, std::string_view choice) {
  if (choice.empty()) return 0;
  if (boost::iequals(choice, FormatId(ReplicaId{track.track_id()}))) return 4;
  if (boost::iequals(choice, track.name())) return 3;
  if (track.language().empty()) return 0;
  // This equates "de", "deu" and "ger".
  const icu::Locale chosen = icu::Locale::createCanonical(std::string(choice).c_str());
  const icu::Locale actual = icu::Locale::createCanonical(track.language().c_str());
  if (chosen == actual) return 2;
  return std::string_view(chosen.getName()) == actual.getLanguage() ? 1 : 0;
}

// Returns the audio among `tracks` that a library viewer plays with `main_track`: the best match of `choice`, then one
// from the same source, then the default, and then the first.
std::optional<uint32_t> ChooseAudioTrack(const proto::TitleInfo& version, TrackList tracks, uint32_t main_track,
                                         std::string_view choice) {
  std::erase_if(tracks, [&](uint32_t track) { return GetTrack(version, track).kind() != proto::TrackInfo::AUDIO; });
  if (tracks.empty()) return std::nullopt;
  return std::ranges::max(tracks, {}, [&](uint32_t track) {
    const bool has_same_source = std::ranges::any_of(version.renditions(), [&](const proto::RenditionInfo& rendition) {
      return std::ranges::count(rendition.export_tracks(), main_track) > 0 &&
             std::ranges::count(rendition.export_tracks(), track) > 0;
    });
    return std::tuple(MatchAudioChoice(GetTrack(version, track), choice), has_same_source,
                      GetTrack(version, track).is_default());
  });
}

TrackList ListRevisionTracks(const proto::TrackRevision& revision) {
  return {revision.tracks().begin(), revision.tracks().end()};
}

// Returns the tracks that `ticket` covers, in the order of the playlists.
TrackList ListTicketTracks(const proto::TitleInfo& version, const proto::Ticket& ticket) {
  const proto::TrackRevision* revision = FindRevision(version, ticket.track_revision());
  TrackList tracks = revision == nullptr ? ListCoveredTracks(ticket) : ListRevisionTracks(*revision);
  std::erase_if(tracks, [&](uint32_t track) { return !CoversTrack(ticket, track); });
  return tracks;
}

// Returns those of `offered_tracks` that the viewer of `record` may fetch if `main_track` is its highest.
TrackList SelectTracks(const proto::TitleInfo& version, TrackList offered_tracks, uint32_t main_track,
                       const proto::StreamRecord& record) {
  std::erase_if(offered_tracks, [&](uint32_t track) { return ExceedsMaxHeight(version, track, record.ticket()); });
  const bool has_video = GetTrack(version, main_track).kind() == proto::TrackInfo::VIDEO;
  if (!IsAdaptive(record.ticket())) {
    const auto audio = ChooseAudioTrack(version, offered_tracks, main_track, record.viewer().audio_choice());
    return audio && has_video ? TrackList{main_track, *audio} : TrackList{audio.value_or(main_track)};
  }
  for (const uint32_t video : RankTracks(version, offered_tracks, proto::TrackInfo::VIDEO)) {
    if (video == main_track) break;
    std::erase(offered_tracks, video);
  }
  return offered_tracks;
}

// Makes `ticket` cover `tracks`, which all have one of `replicas`, and reserve the highest video and the largest audio.
void CoverTracks(const proto::TitleInfo& version, const TrackList& tracks, const TrackReplicas& replicas,
                 proto::Ticket& ticket) {
  ticket.clear_lower_renditions();
  ticket.clear_had_secondary_groups();
  ticket.clear_track_mask();
  for (const uint32_t track : tracks) AddCoveredTrack(ticket, track);
  const uint32_t main_track = FindMainTrack(version, ticket).value_or(tracks.front());
  const proto::ReplicaInfo& replica = *replicas.at(main_track);
  ticket.set_group(replica.group());
  ticket.set_replica_id(replica.replica_id());
  ticket.set_seed(replica.seed());
  const TrackList audio = RankTracks(version, tracks, proto::TrackInfo::AUDIO);
  const bool has_audio = !audio.empty() && audio.front() != main_track;
  ticket.set_audio_replica_id(has_audio ? replicas.at(audio.front())->replica_id() : 0);
  ticket.set_reserved_bits_per_second(static_cast<float>(GetTrackBitrate(version, main_track) +
                                                         (has_audio ? GetTrackBitrate(version, audio.front()) : 0)));
}

// Returns the latest revision whose tracks all have one of `replicas`, or null.
const proto::TrackRevision* FindCompleteRevision(const proto::TitleInfo& version, const TrackReplicas& replicas) {
  for (const proto::TrackRevision& revision : std::views::reverse(version.track_revisions())) {
    if (std::ranges::all_of(revision.tracks(), [&](uint32_t track) { return replicas.contains(track); }))
      return &revision;
  }
  return nullptr;
}

struct MainTrack {
  uint32_t track = 0;
  uint32_t rendition = 0;
};

// Returns the main tracks that the stream of `ticket` may get, from the preferred one down.
std::vector<MainTrack> ListMainTracks(const proto::TitleInfo& version, const proto::Ticket& ticket) {
  if (const auto track = FindMainTrack(version, ticket)) return {{*track, ticket.rendition()}};
  const auto& renditions = version.renditions();
  const auto get_first_track = [](const proto::RenditionInfo& rendition) {
    return rendition.export_tracks().empty() ? kMaxTrackCount : rendition.export_tracks(0);
  };
  if (std::cmp_greater_equal(ticket.rendition(), renditions.size())) return {};
  std::vector<MainTrack> tracks{
      {get_first_track(renditions[static_cast<int>(ticket.rendition())]), ticket.rendition()}};
  if (!IsAdaptive(ticket)) return tracks;
  bool is_lower = false;
  for (const uint32_t video : RankTracks(version, ListCurrentParts(version), proto::TrackInfo::VIDEO)) {
    const auto rendition = std::ranges::find(renditions, video, get_first_track);
    if (is_lower && rendition != renditions.end())
      tracks.push_back({video, static_cast<uint32_t>(rendition - renditions.begin())});
    is_lower |= video == tracks.front().track;
  }
  return tracks;
}

}  // namespace

std::optional<uint32_t> FindMainTrack(const proto::TitleInfo& version, const proto::Ticket& ticket) {
  TrackList tracks = ListCoveredTracks(ticket);
  std::erase_if(tracks, [&](uint32_t track) { return GetTrack(version, track).storage().duration_us() == 0; });
  for (const proto::TrackInfo::Kind kind : {proto::TrackInfo::VIDEO, proto::TrackInfo::AUDIO}) {
    if (const TrackList ranked = RankTracks(version, tracks, kind); !ranked.empty()) return ranked.front();
  }
  return std::nullopt;
}

void UpdateRenditionIndex(const proto::TitleInfo& version, const proto::TrackRevision& revision,
                          proto::Ticket& ticket) {
  const proto::TrackRevision* ticket_revision = FindRevision(version, ticket.track_revision());
  if (ticket_revision == nullptr) return;
  const TrackList earlier = ListTracks(version, *ticket_revision, proto::TrackInfo::VIDEO);
  if (ticket.rendition() >= earlier.size() || earlier[ticket.rendition()] != FindMainTrack(version, ticket)) return;
  const TrackList later = ListTracks(version, revision, proto::TrackInfo::VIDEO);
  if (const auto video = std::ranges::find(later, earlier[ticket.rendition()]); video != later.end())
    ticket.set_rendition(video - later.begin());
}

Result<> CheckAudioChoice(const proto::TitleInfo& version, std::string_view choice) {
  if (choice.empty()) return {};
  if (!HasTracks(version)) {
    return MakeError(ErrorCode::kNotFound,
                     "cannot choose the audio of {}: its tracks are interleaved; play it without a choice, or run "
                     "`stripecast titles convert`",
                     QuoteText(version.name()));
  }
  std::string names;
  for (const uint32_t index : ListTracks(version, GetCurrentRevision(version), proto::TrackInfo::AUDIO)) {
    const proto::TrackInfo& track = GetTrack(version, index);
    if (MatchAudioChoice(track, choice) > 0) return {};
    names += fmt::format("{}{} ({})", names.empty() ? "" : ", ", FormatId(ReplicaId{track.track_id()}),
                         track.language().empty() ? "no language" : track.language());
  }
  return MakeError(ErrorCode::kNotFound, "{} has no audio track with the language, name or id {}; it has {}",
                   QuoteText(version.name()), QuoteText(choice), names.empty() ? "none" : names);
}

Result<> CheckTracksRemain(const proto::TitleInfo& version, const proto::Ticket& ticket) {
  const std::optional<uint32_t> main_track = FindMainTrack(version, ticket);
  for (const uint32_t track : ListCoveredTracks(ticket)) {
    const bool is_played = track == main_track || !IsAdaptive(ticket);
    if (!is_played || std::ranges::count(GetCurrentRevision(version).tracks(), track) > 0) continue;
    return MakeError(ErrorCode::kNotFound, "track {} was removed from {}; resume the stream",
                     FormatId(ReplicaId{GetTrack(version, track).track_id()}), QuoteText(version.name()));
  }
  return {};
}

void DropUnmovableTracks(const proto::TitleRecord& title, bool is_forced, proto::Ticket& ticket) {
  if (!IsAdaptive(ticket)) return;
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  const PartSet current_tracks = GetCurrentParts(title);
  PartSet movable_tracks;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (TakesStreams(replica) && replica.info().group() != ticket.group()) movable_tracks.set(GetPartIndex(replica));
  }
  TrackList tracks = ListCoveredTracks(ticket);
  std::erase_if(tracks, [&](uint32_t track) {
    const proto::TrackInfo::Kind kind = GetTrack(version, track).kind();
    const bool may_be_playing = kind == proto::TrackInfo::VIDEO || kind == proto::TrackInfo::AUDIO;
    return !movable_tracks.test(track) && (is_forced || (!may_be_playing && !current_tracks.test(track)));
  });
  if (RankTracks(version, tracks, proto::TrackInfo::VIDEO).empty()) return;
  ticket.clear_track_mask();
  for (const uint32_t track : tracks) AddCoveredTrack(ticket, track);
}

Result<> CheckMaxHeight(const proto::TitleInfo& version, const proto::Ticket& ticket) {
  if (ticket.max_height() == 0) return {};
  if (!HasTracks(version)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "cannot limit {} to a height of {}: its tracks are interleaved; run `stripecast titles convert`",
                     QuoteText(version.name()), ticket.max_height());
  }
  const auto exceeds_limit = [&](MainTrack main) { return ExceedsMaxHeight(version, main.track, ticket); };
  if (!std::ranges::all_of(ListMainTracks(version, ticket), exceeds_limit)) return {};
  return MakeError(ErrorCode::kPermissionDenied, "rendition {} of {}{} is higher than the max_height of {}",
                   ticket.rendition(), QuoteText(version.name()), IsAdaptive(ticket) ? ", like each lower one," : "",
                   ticket.max_height());
}

std::vector<proto::Ticket> ListTrackCandidates(const proto::TitleRecord& title, const proto::StreamRecord& record,
                                               const GroupLoads& loads) {
  const proto::Ticket& ticket = record.ticket();
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  const bool is_continued = HasTracks(ticket);
  const TrackList offered_tracks = is_continued ? ListTicketTracks(version, ticket) : ListCurrentParts(version);
  std::map<std::pair<GroupIndex, uint64_t>, TrackReplicas> copies;
  for (const uint32_t track : offered_tracks) {
    for (const proto::ReplicaRecord* replica : ListAdmittingReplicas(title, track)) {
      if (loads.contains(replica->info().group()))
        copies[{replica->info().group(), replica->info().seed()}][track] = &replica->info();
    }
  }

  std::vector<proto::Ticket> candidates;
  for (const MainTrack main : ListMainTracks(version, ticket)) {
    if (ExceedsMaxHeight(version, main.track, ticket)) continue;
    const TrackList selected_tracks = SelectTracks(version, offered_tracks, main.track, record);
    std::multimap<std::pair<size_t, double>, proto::Ticket> ordered_candidates;  // By missing tracks, and load.
    for (const auto& [key, replicas] : copies) {
      // A copy that is still fetching an added track serves the revision before it.
      const proto::TrackRevision* revision = FindCompleteRevision(version, replicas);
      TrackList tracks = selected_tracks;
      const size_t missing_count = std::erase_if(tracks, [&](uint32_t track) { return !replicas.contains(track); });
      if (IsAdaptive(ticket) ? !replicas.contains(main.track) : missing_count > 0) continue;
      proto::Ticket& candidate =
          ordered_candidates.emplace(std::pair(missing_count, loads.at(key.first)), ticket)->second;
      candidate.set_rendition(main.rendition);
      const auto is_listed = [&](uint32_t track) { return std::ranges::count(revision->tracks(), track) > 0; };
      if (revision == nullptr || !std::ranges::all_of(tracks, is_listed)) revision = &GetCurrentRevision(version);
      if (!is_continued) candidate.set_track_revision(revision->revision());
      CoverTracks(version, tracks, replicas, candidate);
    }
    for (auto& [key, candidate] : ordered_candidates) candidates.push_back(std::move(candidate));
  }
  return candidates;
}

void ReselectTracks(const proto::TitleRecord& title, proto::StreamRecord& record) {
  proto::Ticket& ticket = *record.mutable_ticket();
  const proto::ReplicaRecord* main_replica = FindReplica(title, ReplicaId{ticket.replica_id()});
  if (main_replica == nullptr || !main_replica->info().has_track() || !IsPlayable(*main_replica)) return;
  const uint32_t main_track = main_replica->info().track();
  const TitleCopy copy = GetCopy(title, *main_replica);
  const proto::TrackRevision* revision = copy.FindServedRevision();
  if (revision == nullptr || std::ranges::count(revision->tracks(), main_track) == 0)
    revision = FindRevision(*copy.version, ticket.track_revision());
  if (revision == nullptr) return;
  TrackList offered_tracks;
  TrackReplicas replicas;
  for (const uint32_t track : revision->tracks()) {
    // A retiring replica is deleted at any time, unless a reservation covers it.
    const proto::ReplicaRecord* replica = copy.FindPart(track);
    if (replica == nullptr || !(TakesStreams(*replica) || CoversTrack(ticket, track))) continue;
    offered_tracks.push_back(track);
    replicas[track] = &replica->info();
  }
  UpdateRenditionIndex(*copy.version, *revision, ticket);
  ticket.set_track_revision(revision->revision());
  CoverTracks(*copy.version, SelectTracks(*copy.version, offered_tracks, main_track, record), replicas, ticket);
}

std::vector<const proto::ReplicaRecord*> ListTrackReplicas(const proto::TitleRecord& title,
                                                           const proto::Ticket& ticket) {
  const proto::ReplicaRecord* main_replica = FindReplica(title, ReplicaId{ticket.replica_id()});
  if (!HasTracks(ticket)) return {};
  if (main_replica == nullptr || !IsPlayable(*main_replica)) return {nullptr};
  const TitleCopy copy = GetCopy(title, *main_replica);
  std::vector<const proto::ReplicaRecord*> replicas;
  for (const uint32_t track : ListTicketTracks(*copy.version, ticket)) replicas.push_back(copy.FindPart(track));
  return replicas;
}

}  // namespace stripecast
