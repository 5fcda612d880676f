#include "auth/signed_url.h"
#include "gateway/playback/segment_index.h"
#include "gateway/routes.h"
#include "gateway/segment_map.h"
#include "packaging/hls/hls_playlist.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

constexpr double kMaxPositionSeconds = 1e7;
// A player's clock may run on beyond the last frame. A still later position is probably in milliseconds.
constexpr double kMaxOverrunSeconds = 60;

// Returns the number that precedes `suffix` in `text`, or an index that nothing has.
uint32_t ParseIndex(std::string_view text, std::string_view suffix = "") {
  uint32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc() && std::string_view(end, text.end()) == suffix ? index : UINT32_MAX;
}

// A file under a playback's URL.
struct FileName {
  enum class Kind : uint8_t { kManifest, kTrackPlaylist, kInitSegment, kSegment, kSubtitlePlaylist, kSubtitleCues };

  [[nodiscard]] bool IsSubtitle() const { return kind == Kind::kSubtitlePlaylist || kind == Kind::kSubtitleCues; }

  Kind kind = Kind::kManifest;
  std::string name;
  TrackLocation location;  // A subtitle has only `track`.
  uint32_t segment = 0;
  std::string track_path;  // The whole path of a file under tracks/.
};

FileName ParseFileName(const PlayerCall& call) {
  using enum FileName::Kind;
  const std::string &name = call.GetParameter("file"), &rendition = call.GetParameter("rendition");
  if (rendition == "tracks") {
    const TrackName track = ParseTrackName(call.GetParameter("track")).value_or(RenditionName());
    const auto* packaged = std::get_if<PackagedTrackName>(&track);
    return {.kind = name == "playlist.m3u8" ? kTrackPlaylist : kSegment,
            .name = name,
            .location = packaged ? TrackLocation{packaged->rendition, packaged->track} : TrackLocation{UINT32_MAX},
            .track_path = fmt::format("tracks/{}/{}", call.GetParameter("track"), name)};
  }
  const TrackLocation location{ParseIndex(rendition), ParseIndex(call.GetParameter("track"))};
  if (name == "playlist.m3u8") return {rendition == "subtitles" ? kSubtitlePlaylist : kTrackPlaylist, name, location};
  if (name == "cues.vtt" && rendition == "subtitles") return {kSubtitleCues, name, location};
  if (name == "init.mp4") return {kInitSegment, name, location};
  return {kSegment, name, location, ParseIndex(name, ".m4s")};
}

const char* GetContentType(const FileName& file) {
  using enum FileName::Kind;
  if (file.kind == kInitSegment || file.kind == kSegment)
    return file.location.track == kVideoTrack ? "video/mp4" : "audio/mp4";
  return file.kind == kSubtitleCues ? "text/vtt; charset=utf-8" : GetManifestType(file.name);
}

// `segment_count` is that of the track of `file`, or 0 if there is no such track.
Result<> CheckFileExists(const FileName& file, size_t segment_count, size_t subtitle_count) {
  if (file.kind == FileName::Kind::kManifest) return {};
  if (file.IsSubtitle() ? file.location.track < subtitle_count : file.segment < segment_count) return {};
  return MakeError(ErrorCode::kNotFound, "the playback has no such track, or it has no file \"{}\"", file.name);
}

void SendOpenFile(const PlayerCall& call, FileName file, uint32_t video_timescale, Playback& playback,
                  PresentationFiles& files) {
  if (file.kind != FileName::Kind::kManifest) file.location = playback.ResolveTrack(file.location);
  if (!file.track_path.empty() && file.name == kSegmentMapFileName) {
    const Result<std::string> map = WriteSegmentMap(files, call.GetParameter("track"), playback.GetGrant());
    return map ? call.ReplyText("application/json", *map) : call.Fail(ForwardError(map));
  }
  if (!file.track_path.empty()) {
    const Result<FilePlan> plan = files.PlanFile(files.FindTrack(file.location)
                                                     ? files.presentation().GetTrackDirectory(file.location) + file.name
                                                     : file.track_path,
                                                 0);
    if (!plan) return call.Fail(ForwardError(plan));
    if (!plan->units) return call.Reply(plan->content_type, plan->body);
    return playback.FetchSegment(
        {file.location, {plan->first_unit, plan->units->last}, call.GetAbortFlag(), video_timescale},
        call.ContinueWith(std::bind_front(&PlayerCall::Reply, call, plan->content_type)));
  }
  const SegmentList* track = files.FindTrack(file.location);
  const Result<> exists = CheckFileExists(file, track != nullptr ? track->segments.size() : 0, files.subtitle_count());
  if (!exists) return call.Fail(ForwardError(exists));
  const char* content_type = GetContentType(file);
  switch (file.kind) {
    using enum FileName::Kind;
    case kManifest:
      return call.Reply(content_type, files.GetManifest(file.name, ""));
    case kTrackPlaylist:
      return call.Reply(content_type, {files.GetMediaPlaylist(file.location)});
    case kInitSegment:
      return call.ReplyText(content_type, files.presentation()
                                              .GetMedia(file.location.rendition)
                                              .WriteTrackInitSegment(file.location.track, video_timescale));
    case kSegment:
      return playback.FetchSegment({file.location, track->segments[file.segment], call.GetAbortFlag(), video_timescale},
                                   call.ContinueWith(std::bind_front(&PlayerCall::Reply, call, content_type)));
    case kSubtitlePlaylist:
      return call.ReplyText(content_type, WriteSubtitlePlaylist(files.presentation()));
    case kSubtitleCues:
      return call.Reply(content_type, {files.GetSubtitleCues(file.location.track)});
  }
}

// Answers a HEAD request, which must not open the playback.
void CheckClosedPlayback(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims,
                         const FileName& file) {
  const std::optional<uint32_t> segment_count = FindSegmentCount(claims, file.location);
  Result<> exists = CheckFileExists(file, segment_count.value_or(0), claims.subtitle_count());
  if (!exists && !segment_count) {
    exists = MakeError(ErrorCode::kUnavailable, "the files of this idle playback are unknown until a GET request");
  }
  const auto check_stream = [call, file, exists, epoch = claims.resume_epoch()](const proto::StreamInfo& stream) {
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(stream.stream_id());
    record.set_viewer_epoch(stream.viewer_epoch());
    record.set_is_revoked(stream.state() == "revoked");
    const Result<> checked = CheckViewerEpoch(record, epoch);
    if (!checked) return call.Fail(ForwardError(checked));
    exists ? call.Reply(GetContentType(file), {}) : call.Fail(ForwardError(exists));
  };
  StreamApi(shard.playbacks.headend()).LookUpStream(StreamId{claims.stream_id()}, call.ContinueWith(check_stream));
}

// `claims` are the request's own. Those of `playback` lack the segment indexes.
void SendFile(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims, Playback& playback,
              FileName file) {
  if (call.IsHeadRequest() && !playback.has_reservation()) return CheckClosedPlayback(shard, call, claims, file);
  playback.set_is_unused(false);
  auto send_file = call.ContinueWith([call, claims, file, &playback](PresentationFiles* files) {
    const Result<> checked = CheckSegmentIndexes(files->presentation(), claims);
    checked ? SendOpenFile(call, file, claims.video_timescale(), playback, *files) : call.Fail(ForwardError(checked));
  });
  if (file.kind == FileName::Kind::kManifest || file.IsSubtitle())
    return playback.OpenFiles(call.GetAbortFlag(), std::move(send_file));
  playback.OpenTrack(file.location, file.kind == FileName::Kind::kTrackPlaylist, call.GetAbortFlag(),
                     std::move(send_file));
}

void ReportPosition(const PlayerCall& call, Playback& playback) {
  static const std::map<std::string, std::pair<PlayerState, ViewingState>> kStates = {
      {"playing", {PlayerState::kPlaying, ViewingState::kPlaying}},
      {"seeking", {PlayerState::kPlaying, ViewingState::kSeeking}},
      {"stalled", {PlayerState::kPlaying, ViewingState::kStalled}},
      {"paused", {PlayerState::kPaused, ViewingState::kPaused}},
      {"stopped", {PlayerState::kStopped, ViewingState::kEnded}}};
  const Result<Json> body = call.ParseBody({"position_s", "state", "sequence"});
  if (!body) return call.Fail(ForwardError(body));
  const auto position_s = GetJsonField<double>(*body, "position_s");
  const auto state = GetJsonField<std::string>(*body, "state", "playing");
  const uint32_t duration_s = playback.claims().duration_s();
  const double max_position_s = duration_s == 0 ? kMaxPositionSeconds : duration_s + kMaxOverrunSeconds;
  if (!position_s || *position_s < 0 || *position_s > max_position_s) {
    return call.Fail(MakeError(ErrorCode::kInvalidArgument,
                               "the field \"position_s\" must be a number of seconds from 0 to {}", max_position_s));
  }
  if (!state || !kStates.contains(*state)) {
    return call.Fail(MakeError(ErrorCode::kInvalidArgument,
                               "the field \"state\" must be playing, seeking, stalled, paused or stopped"));
  }
  std::optional<uint64_t> sequence;
  if (!body->value("sequence", Json()).is_null()) {
    const auto field = GetJsonField<int64_t>(*body, "sequence");
    if (!field || *field < 0) {
      return call.Fail(
          MakeError(ErrorCode::kInvalidArgument, "the field \"sequence\" must be an integer from 0 to {}", INT64_MAX));
    }
    sequence = *field;
  }
  const auto send_stream_id = [call, id = StreamId{playback.claims().stream_id()}](const Retryable<>& stored) {
    if (!stored) return call.Fail(stored.error());
    call.ReplyJson({{"stream_id", FormatId(id)}});
  };
  const auto [player_state, viewing_state] = kStates.at(*state);
  playback.ReportPosition({.presentation_time = FromSeconds(*position_s),
                           .state = player_state,
                           .viewing_state = viewing_state,
                           .sequence = sequence,
                           .receive_time = call.GetReceiveTime(),
                           .is_aborted = call.GetAbortFlag()},
                          send_stream_id);
}

}  // namespace

void AddPlaybackRoutes(HttpServer& server, RouteContext context) {
  const auto add_route = [&](const std::string& method, std::string_view path, auto handler) {
    const auto authorize_call = [context, handler, is_download = method == "GET"](const PlayerCall& call) {
      auto claims = VerifyPlaybackToken(context.keys, call.GetParameter("token"), context.runtime.loop.GetWallTime());
      if (!claims) return call.Fail(ForwardError(claims));
      const uint64_t link_id = claims->link().link_id();
      // The answer to a report is short, and must not fail after the position is stored.
      if (is_download) call.ChargeReplyTo(context.response_budget, link_id, StreamId{claims->stream_id()});
      context.shards.PostTask(link_id, [handler, call, claims = std::move(*claims)](Shard& shard) {
        Playback& playback = shard.playbacks.GetPlayback(claims);
        // A takeover for a player that has left would evict the gateway that serves it now.
        if (*call.GetAbortFlag() && !playback.has_reservation()) return call.Fail(MakeAbortError().error());
        handler(shard, call, claims, playback);
      });
    };
    AddPlayerRoute(server, context.runtime, method, "/playbacks/{token}/" + std::string(path), authorize_call);
  };
  for (const std::string_view name : {kHlsFileName, kDashFileName}) {
    add_route("GET", name, [name](Shard& shard, const PlayerCall& call, const auto& claims, Playback& playback) {
      SendFile(shard, call, claims, playback, {.name = std::string(name)});
    });
  }
  add_route("GET", "{rendition}/{track}/{file}",
            [](Shard& shard, const PlayerCall& call, const auto& claims, Playback& playback) {
              SendFile(shard, call, claims, playback, ParseFileName(call));
            });
  add_route("POST", "position", [](Shard&, const PlayerCall& call, const auto&, Playback& playback) {
    playback.set_is_unused(false);
    ReportPosition(call, playback);
  });
}

}  // namespace stripecast
