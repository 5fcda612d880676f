#include "ingest/planner/title_replacement.h"

#include <unicode/locid.h>

#include <map>

#include "base/quote.h"
#include "ingest/planner/rendition_descriptions.h"
#include "media/track_roles.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

struct ListedTrack {
  TrackKind kind = TrackKind::kAudio;
  proto::TrackLabel label;
  std::string source_sha256;  // Empty unless the track has its own file.

  // Is equal for "en", "eng" and "en-US".
  [[nodiscard]] std::string GetLanguage() const {
    return label.language().empty() ? "" : icu::Locale::createCanonical(label.language().c_str()).getLanguage();
  }
};

// By label and occurrence in a rendition, so that a track of several renditions has one entry.
using TitleTracks = std::map<std::tuple<TrackKind, std::string, size_t>, ListedTrack>;

void AddRenditionTracks(const proto::MediaDescription& description, TitleTracks& tracks) {
  std::map<std::pair<TrackKind, std::string>, size_t> counts;
  const auto add_track = [&](const ListedTrack& track) {
    const std::string key =
        fmt::format("{} {} {}", track.GetLanguage(), fmt::join(track.label.roles(), ","), track.label.name());
    tracks.emplace(std::tuple(track.kind, key, counts[{track.kind, key}]++), track);
  };
  for (const proto::MediaTrack& track : description.tracks()) {
    if (track.sample_rate() > 0) add_track({TrackKind::kAudio, track.label()});
  }
  for (const proto::SubtitleTrack& track : description.subtitles())
    add_track({TrackKind::kSubtitles, track.label(), track.source_sha256()});
}

struct TitleContent {
  TitleTracks tracks;
  std::vector<proto::TrackInfo::Kind> auxiliary_kinds;
};

void FetchTracks(TitleClient& client, const std::string& name, Completion<TitleContent> done) {
  client.FetchManifests(name, [done = std::move(done)](const Result<TitleManifests>& title) mutable {
    if (!title) return done(ForwardError(title));
    TitleTracks tracks;
    for (const proto::MediaDescription& description : DescribeRenditions(*title))
      AddRenditionTracks(description, tracks);
    done(TitleContent{std::move(tracks), ListAuxiliaryKinds(title->title)});
  });
}

// The tests for whether `later` continues `earlier`, from the strictest.
constexpr bool (*kMatchers[])(const ListedTrack& earlier, const ListedTrack& later) = {
    [](const ListedTrack& earlier, const ListedTrack& later) {
      return earlier.label.SerializeAsString() == later.label.SerializeAsString();
    },
    [](const ListedTrack& earlier, const ListedTrack& later) {
      return !earlier.source_sha256.empty() && earlier.source_sha256 == later.source_sha256;
    },
    [](const ListedTrack& earlier, const ListedTrack& later) {
      return earlier.GetLanguage() == later.GetLanguage() &&
             std::ranges::equal(earlier.label.roles(), later.label.roles());
    },
    [](const ListedTrack& earlier, const ListedTrack& later) {
      return earlier.kind == TrackKind::kAudio && (earlier.GetLanguage().empty() || later.GetLanguage().empty());
    }};

std::string DescribeRemoval(const ListedTrack& track) {
  std::vector<std::string> attributes = {track.label.language().empty() ? "no language" : track.label.language()};
  for (const RoleNames& names : ListRoleNames(track.kind)) {
    if (std::ranges::count(track.label.roles(), names.role) > 0 && !names.dash_role.empty())
      attributes.emplace_back(names.dash_role);
  }
  if (!track.label.name().empty()) attributes.push_back(QuoteText(track.label.name()));
  return fmt::format(
      "--replace has removed the {} track ({}) of the previous version; to keep it, ingest again with its source",
      track.kind == TrackKind::kAudio ? "audio" : "subtitle", fmt::join(attributes, ", "));
}

std::vector<std::string> DescribeRemovals(TitleTracks earlier_tracks, TitleTracks later_tracks) {
  for (const auto is_match : kMatchers) {
    std::erase_if(earlier_tracks, [&](const auto& earlier) {
      const auto match = std::ranges::find_if(later_tracks, [&](const auto& later) {
        return earlier.second.kind == later.second.kind && is_match(earlier.second, later.second);
      });
      if (match == later_tracks.end()) return false;
      later_tracks.erase(match);
      return true;
    });
  }
  std::vector<std::string> warnings;
  for (const auto& [key, track] : earlier_tracks) warnings.push_back(DescribeRemoval(track));
  return warnings;
}

std::string DescribeFailure(const Error& error) {
  return "cannot check whether --replace has removed audio or subtitle tracks: " + error.message;
}

// Completes `result`, whose ingest has replaced a version with the tracks `earlier`.
void CompareTracks(TitleClient& client, const Result<TitleContent>& earlier, IngestResult result,
                   Completion<IngestResult> done) {
  if (!earlier && earlier.error().code != ErrorCode::kNotFound)
    result.warnings.push_back(DescribeFailure(earlier.error()));
  if (earlier) result.previous_auxiliary_kinds = earlier->auxiliary_kinds;
  if (!earlier || earlier->tracks.empty()) return done(std::move(result));
  FetchTracks(client, result.title.name(),
              [earlier, result, done = std::move(done)](const Result<TitleContent>& later) mutable {
                std::ranges::move(later ? DescribeRemovals(earlier->tracks, later->tracks)
                                        : std::vector{DescribeFailure(later.error())},
                                  std::back_inserter(result.warnings));
                done(std::move(result));
              });
}

}  // namespace

void IngestAndCompareTracks(TitleClient& client, IngestRequest request, Completion<IngestResult> done) {
  if (!request.replace) return client.IngestTitle(std::move(request), std::move(done));
  FetchTracks(
      client, request.name, [&client, request, done = std::move(done)](const Result<TitleContent>& earlier) mutable {
        client.IngestTitle(request, [&client, earlier, done = std::move(done)](Result<IngestResult> result) mutable {
          if (!result) return done(std::move(result));
          CompareTracks(client, earlier, std::move(*result), std::move(done));
        });
      });
}

}  // namespace stripecast
