#include "auth/signed_url.h"
#include "gateway/routes.h"
#include "packaging/hls/hls_playlist.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

constexpr double kMaxPositionSeconds = 1e7;

// Returns the number that precedes `suffix` in `text`, or an index that nothing has.
uint32_t ParseIndex(std::string_view text, std::string_view suffix = "") {
  uint32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc() && std::string_view(end, text.end()) == suffix ? index : UINT32_MAX;
}

void SendNotFound(const PlayerCall& call) {
  call.Fail(MakeError(ErrorCode::kNotFound, "the playback has no track {} with a file \"{}\"",
                      call.GetParameter("track"), call.GetParameter("file")));
}

void SendManifest(std::string_view file_name, const PlayerCall& call, Playback& playback) {
  playback.OpenFiles(call.ContinueWith([call, file_name](PresentationFiles* files) {
    call.Reply(GetManifestType(file_name), files->GetManifest(file_name, ""));
  }));
}

void SendTrackFile(const PlayerCall& call, Playback& playback) {
  const TrackLocation location{ParseIndex(call.GetParameter("rendition")), ParseIndex(call.GetParameter("track"))};
  auto send_file = call.ContinueWith([call, location, &playback](PresentationFiles* files) {
    const SegmentList* track = files->FindTrack(location);
    if (track == nullptr) return SendNotFound(call);
    const std::string& file_name = call.GetParameter("file");
    if (file_name == "playlist.m3u8")
      return call.Reply(GetManifestType(file_name), {files->GetMediaPlaylist(location)});
    const char* media_type = location.track == kVideoTrack ? "video/mp4" : "audio/mp4";
    if (file_name == "init.mp4") {
      const RenditionMedia& media = files->presentation().GetMedia(location.rendition);
      return call.ReplyText(media_type, media.WriteTrackInitSegment(location.track));
    }
    const uint32_t segment = ParseIndex(file_name, ".m4s");
    if (segment >= track->segments.size()) return SendNotFound(call);
    playback.FetchSegment({location, track->segments[segment], call.GetAbortFlag()},
                          call.ContinueWith(std::bind_front(&PlayerCall::Reply, call, media_type)));
  });
  // A media playlist depends on the other renditions too.
  if (call.GetParameter("file") == "playlist.m3u8") return playback.OpenFiles(std::move(send_file));
  playback.OpenRendition(location.rendition, std::move(send_file));
}

void SendSubtitleFile(const PlayerCall& call, Playback& playback) {
  playback.OpenFiles(call.ContinueWith([call](PresentationFiles* files) {
    const uint32_t track = ParseIndex(call.GetParameter("track"));
    if (track >= files->subtitle_count()) return SendNotFound(call);
    const std::string& file_name = call.GetParameter("file");
    if (file_name == "cues.vtt") return call.Reply("text/vtt; charset=utf-8", {files->GetSubtitleCues(track)});
    if (file_name != "playlist.m3u8") return SendNotFound(call);
    call.ReplyText(GetManifestType(file_name), WriteSubtitlePlaylist(files->presentation()));
  }));
}

// Answers a HEAD request, which must not open the playback.
void CheckClosedPlayback(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims) {
  const auto check_stream = [call, epoch = claims.resume_epoch()](const proto::StreamInfo& stream) {
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(stream.stream_id());
    record.set_viewer_epoch(stream.viewer_epoch());
    record.set_is_revoked(stream.state() == "revoked");
    const Result<> checked = CheckViewerEpoch(record, epoch);
    checked ? call.Reply("application/octet-stream", {}) : call.Fail(ForwardError(checked));
  };
  StreamApi(shard.playbacks.headend()).LookUpStream(StreamId{claims.stream_id()}, call.ContinueWith(check_stream));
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
  if (!position_s || *position_s < 0 || *position_s > kMaxPositionSeconds) {
    return call.Fail(MakeError(ErrorCode::kInvalidArgument, "the field \"position_s\" must be a number from 0 to {}",
                               kMaxPositionSeconds));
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
        if (call.IsHeadRequest() && !playback.has_reservation()) return CheckClosedPlayback(shard, call, claims);
        // A takeover for a player that has left would evict the gateway that serves it now.
        if (*call.GetAbortFlag() && !playback.has_reservation()) return call.Fail(MakeAbortError().error());
        playback.set_is_unused(false);
        handler(call, playback);
      });
    };
    AddPlayerRoute(server, context.runtime, method, "/playbacks/{token}/" + std::string(path), authorize_call);
  };
  for (const std::string_view name : {kHlsFileName, kDashFileName}) {
    add_route("GET", name, std::bind_front(SendManifest, name));
  }
  add_route("GET", "subtitles/{track}/{file}", SendSubtitleFile);
  add_route("GET", "{rendition}/{track}/{file}", SendTrackFile);
  add_route("POST", "position", ReportPosition);
}

}  // namespace stripecast
