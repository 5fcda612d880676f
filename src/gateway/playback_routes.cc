#include "gateway/playlists/dash_manifest.h"
#include "gateway/playlists/hls_playlist.h"
#include "gateway/playlists/track_attributes.h"
#include "gateway/routes.h"
#include "headend/api/json_api.h"
#include "protocol/signed_url.h"

namespace stripecast {
namespace {

constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";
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

void SendTrackFile(const PlayerCall& call, Playback& playback) {
  const RenditionIndex index = ParseIndex(call.GetParameter("rendition"));
  const auto send_file = [call, &playback, index](const Rendition* rendition) {
    const TrackIndex track = ParseIndex(call.GetParameter("track"));
    if (track >= rendition->tracks.size()) return SendNotFound(call);
    const std::string& file_name = call.GetParameter("file");
    const char* media_type = track == kVideoTrack ? "video/mp4" : "audio/mp4";
    if (file_name == "playlist.m3u8") {
      return playback.LoadPresentation(call.ContinueWith([call, rendition, track](const Presentation& presentation) {
        call.ReplyText(kPlaylistType, WriteMediaPlaylist(presentation, *rendition, track));
      }));
    }
    if (file_name == "init.mp4") return call.ReplyText(media_type, rendition->media->WriteTrackInitSegment(track));
    const std::vector<Segment>& segments = rendition->tracks[track].segments;
    const uint32_t segment = ParseIndex(file_name, ".m4s");
    if (segment >= segments.size()) return SendNotFound(call);
    playback.FetchSegment(index, track, segments[segment],
                          call.ContinueWith(std::bind_front(&PlayerCall::Reply, call, media_type)));
  };
  playback.LoadRendition(index, call.ContinueWith(send_file));
}

void SendSubtitleFile(const PlayerCall& call, Playback& playback) {
  playback.LoadPresentation(call.ContinueWith([call](const Presentation& presentation) {
    const auto tracks = presentation.ListSubtitles();
    const uint32_t track = ParseIndex(call.GetParameter("track"));
    if (std::cmp_greater_equal(track, tracks.size())) return SendNotFound(call);
    const std::string& file_name = call.GetParameter("file");
    if (file_name == "playlist.m3u8") return call.ReplyText(kPlaylistType, WriteSubtitlePlaylist(presentation));
    if (file_name != "cues.vtt") return SendNotFound(call);
    call.ReplyText("text/vtt; charset=utf-8", WriteWebVtt(*tracks[track]));
  }));
}

void ReportPosition(const PlayerCall& call, Playback& playback) {
  static const std::map<std::string, PlayerState> kStates = {
      {"playing", PlayerState::kPlaying}, {"paused", PlayerState::kPaused}, {"stopped", PlayerState::kStopped}};
  const Json body = call.ParseBody();
  const auto position_s = GetJsonField<double>(body, "position_s");
  const auto state = GetJsonField<std::string>(body, "state", "playing");
  if (!position_s || *position_s < 0 || *position_s > kMaxPositionSeconds) {
    return call.Fail(MakeError(ErrorCode::kInvalidArgument, "the field \"position_s\" must be a number from 0 to {}",
                               kMaxPositionSeconds));
  }
  if (!state || !kStates.contains(*state)) {
    return call.Fail(MakeError(ErrorCode::kInvalidArgument, "the field \"state\" must be playing, paused or stopped"));
  }
  const auto send_stream_id = [call](StreamId stream_id) { call.ReplyJson({{"stream_id", FormatId(stream_id)}}); };
  playback.ReportPosition(FromSeconds(*position_s), kStates.at(*state), call.ContinueWith(send_stream_id));
}

}  // namespace

void SendManifest(const PlayerCall& call, Playback& playback, std::string_view file_name, std::string base_url) {
  playback.LoadPresentation(call.ContinueWith([call, file_name, base_url](const Presentation& presentation) {
    if (file_name == kHlsFileName) return call.ReplyText(kPlaylistType, WriteMasterPlaylist(presentation, base_url));
    call.ReplyText("application/dash+xml", WriteDashManifest(presentation, base_url));
  }));
}

void AddPlaybackRoutes(HttpServer& server, RouteContext context) {
  const auto add_route = [&](const std::string& method, std::string_view path, auto handler) {
    const auto authorize_call = [context, handler](const PlayerCall& call) {
      auto claims = VerifyPlaybackToken(context.keys, call.GetParameter("token"), context.runtime.loop.GetWallTime());
      if (!claims) return call.Fail(ForwardError(claims));
      const uint64_t link_id = claims->link().link_id();
      context.shards.PostTask(link_id, [handler, call, claims = std::move(*claims)](Shard& shard) {
        handler(call, shard.playbacks.GetPlayback(claims));
      });
    };
    AddPlayerRoute(server, context.runtime, method, "/playbacks/{token}/" + std::string(path), authorize_call);
  };
  for (const std::string_view name : {kHlsFileName, kDashFileName}) {
    add_route("GET", name,
              [name](const PlayerCall& call, Playback& playback) { SendManifest(call, playback, name, ""); });
  }
  add_route("GET", "subtitles/{track}/{file}", SendSubtitleFile);
  add_route("GET", "{rendition}/{track}/{file}", SendTrackFile);
  add_route("POST", "position", ReportPosition);
}

}  // namespace stripecast
