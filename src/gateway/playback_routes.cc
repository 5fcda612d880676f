#include "auth/signed_url.h"
#include "gateway/routes.h"
#include "gateway/segment_map.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

constexpr double kMaxPositionSeconds = 1e7;
// A player's clock may run on beyond the last frame. A still later position is probably in milliseconds.
constexpr double kMaxOverrunSeconds = 60;

std::optional<Cmcd> ReadCmcd(const PlayerCall& call) {
  return Cmcd::Parse(fmt::format("{},{},{},{}", call.GetParameter("CMCD"), call.GetHeader("cmcd-request"),
                                 call.GetHeader("cmcd-status"), call.GetHeader("cmcd-session")));
}

// Answers a HEAD request for a file that only an open playback has.
void SendContentType(const PlayerCall& call, Playback& playback, const char* content_type) {
  playback.InspectMedia(call.GetAbortFlag(), call.ContinueWith([=](PlaybackMedia*) { call.Reply(content_type, {}); }));
}

void SendManifest(std::string_view name, Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims,
                  Playback& playback) {
  if (!claims.link().is_cdn()) return SendFile(shard, call, claims, playback, std::string(name));
  if (call.IsHeadRequest()) return SendContentType(call, playback, GetManifestType(name));
  playback.set_is_unused(false);
  playback.OpenMedia(call.GetAbortFlag(), call.ContinueWith([&shard, call, name](PlaybackMedia* media) {
    call.ReplyFile(GetManifestType(name), media->files.GetCdnManifest(name, call.GetParameter("token")), std::nullopt,
                   shard.gzip_cache);
  }));
}

void SendSegmentMap(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& /*claims*/, Playback& playback) {
  if (call.IsHeadRequest()) return SendContentType(call, playback, "application/json");
  playback.set_is_unused(false);
  playback.OpenMedia(call.GetAbortFlag(), call.ContinueWith([&shard, call, &playback](PlaybackMedia* media) {
    const Result<std::string> map = WriteSegmentMap(media->files, call.GetParameter("track"), playback.GetGrant());
    map ? call.ReplyFile("application/json", {Buffer::CopyFrom(AsBytes(*map))}, std::nullopt, shard.gzip_cache)
        : call.Fail(ForwardError(map));
  }));
}

void ReportPosition(const PlayerCall& call, const proto::PlaybackClaims& claims, Playback& playback) {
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
  const uint32_t duration_s = claims.duration_s();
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
  if (body->contains("sequence")) {
    const auto field = GetJsonField<int64_t>(*body, "sequence");
    if (!field || *field < 0) {
      return call.Fail(
          MakeError(ErrorCode::kInvalidArgument, "the field \"sequence\" must be an integer from 0 to {}", INT64_MAX));
    }
    sequence = *field;
  }
  const auto send_stream_id = [call, id = StreamId{claims.stream_id()}](const Result<>& stored) {
    if (!stored) return call.Fail(ForwardError(stored));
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

// A HEAD request must not open the playback, so it then states no length.
void SendFile(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims, Playback& playback,
              std::string path) {
  if (call.IsHeadRequest() && !playback.has_reservation()) {
    return playback.InspectMedia(call.GetAbortFlag(), call.ContinueWith([=](PlaybackMedia* media) {
      const Result<FilePlan> plan = media->files.PlanFile(path, claims);
      plan ? call.Reply(plan->content_type, {}) : call.Fail(ForwardError(plan));
    }));
  }
  const auto send_file = call.ContinueWith([&shard, call](Playback::File file) {
    call.SetChargedByteCount(file.charged_byte_count);
    call.ReplyFile(file.content_type, std::move(file.body), file.entity_tag, shard.gzip_cache, file.is_immutable);
  });
  if (call.IsHeadRequest()) return playback.InspectFile(std::move(path), claims, call.GetAbortFlag(), send_file);
  playback.set_is_unused(false);
  if (call.GetParameter("delivery") == "gateway") playback.ReserveFullRate();
  playback.ReadFile(std::move(path), claims, ReadCmcd(call), call.GetAbortFlag(), send_file);
}

void AddPlaybackRoute(HttpServer& server, RouteContext context, const std::string& method, const std::string& pattern,
                      PlaybackHandler handler, AccessCheck check_access) {
  const auto authorize_call = [context, handler = std::move(handler), check_access = std::move(check_access),
                               is_download = method == "GET"](const PlayerCall& call) {
    auto claims = VerifyPlaybackToken(context.keys, call.GetParameter("token"), context.runtime.loop.GetWallTime());
    if (!claims) return call.Fail(ForwardError(claims));
    if (const Result<> checked = check_access ? check_access(call, *claims) : Result<>(); !checked)
      return call.Fail(ForwardError(checked));
    const uint64_t link_id = claims->link().link_id();
    // The answer to a report is short, and must not fail after the position is stored.
    if (is_download) call.ChargeReplyTo(context.response_budget, link_id, StreamId{claims->stream_id()});
    context.shards.PostTask(link_id, [handler, call, claims = std::move(*claims)](Shard& shard) {
      handler(shard, call, claims, shard.playbacks.GetPlayback(claims));
    });
  };
  AddPlayerRoute(server, context.runtime, context.capacity, method, pattern,
                 {QueryParameter::MakeChoice("delivery", {"gateway"})}, authorize_call);
}

void AddPlaybackRoutes(HttpServer& server, RouteContext context) {
  const auto add_route = [&](const std::string& method, std::string_view path, PlaybackHandler handler) {
    AddPlaybackRoute(server, context, method, "/playbacks/{token}/" + std::string(path), std::move(handler));
  };
  for (const std::string_view name : {kHlsFileName, kDashFileName})
    add_route("GET", name, std::bind_front(SendManifest, name));
  add_route("GET", fmt::format("tracks/{{track}}/{}", kSegmentMapFileName), SendSegmentMap);
  add_route("GET", "{rendition}/{track}/{file}",
            [](Shard& shard, const PlayerCall& call, const auto& claims, Playback& playback) {
              SendFile(shard, call, claims, playback,
                       fmt::format("{}/{}/{}", call.GetParameter("rendition"), call.GetParameter("track"),
                                   call.GetParameter("file")));
            });
  add_route("POST", "position", [](Shard&, const PlayerCall& call, const auto& claims, Playback& playback) {
    playback.set_is_unused(false);
    ReportPosition(call, claims, playback);
  });
}

}  // namespace stripecast
