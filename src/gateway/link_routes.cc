#include "auth/signed_url.h"
#include "client/api/catalog_api.h"
#include "gateway/playback/segment_index.h"
#include "gateway/poster_cache.h"
#include "gateway/routes.h"
#include "io/loop_tasks.h"
#include "media/timeline/segment_timing.h"
#include "packaging/previews.h"
#include "protocol/auxiliary_kinds.h"
#include "protocol/json_fields.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

bool HasHiddenStart(const Presentation& presentation) {
  return std::ranges::any_of(presentation.ListRenditions(), [&](RenditionIndex index) {
    const RenditionMedia& media = presentation.GetMedia(index);
    return GetExcessPreRoll(media.GetTrack(kVideoTrack), media.GetMovieTrack(kVideoTrack).timescale) > 0;
  });
}

constexpr uint32_t kTitlesPerPage = 200;

std::string SignPlayback(const KeyRing& keys, const StartedPlayback& playback) {
  proto::PlaybackClaims claims = playback.claims;
  AddSegmentIndexes(playback.files.presentation(), claims);
  return SignClaims(keys, claims);
}

Json FormatPreviewPath(const std::optional<PreviewTrack>& track, std::string_view file_name) {
  return track ? Json(track->GetDirectory().append(file_name)) : Json();
}

Json DescribeTitle(const proto::TitleInfo& title) {
  const std::string poster_id = FormatPosterId(title);
  return {{"name", title.name()},
          {"first_version", title.first_version()},
          {"poster_url", poster_id.empty()
                             ? Json()
                             : Json(fmt::format("poster?title={}&id={}", EncodeUrlComponent(title.name()), poster_id))},
          {"duration_s", ToSeconds(Duration(title.renditions(0).duration_us()))}};
}

void SendTitles(Shard& shard, const PlayerCall& call, const proto::LinkClaims& link) {
  CatalogApi catalog(shard.playbacks.headend());
  if (!link.title().empty()) {
    const auto send_title = [call, link](const proto::TitleLocation& location) {
      call.ReplyJson({{"account", link.account()},
                      {"titles", Json::array({DescribeTitle(location.title())})},
                      {"has_more", false},
                      {"next_after", ""}});
    };
    return catalog.LookUpTitle(link.title(), call.ContinueWith(send_title));
  }
  const auto send_page = [call, link](const proto::TitlePage& page) {
    Json titles = Json::array();
    for (const proto::TitleInfo& title : page.titles()) titles.push_back(DescribeTitle(title));
    call.ReplyJson({{"account", link.account()},
                    {"titles", titles},
                    {"has_more", !page.next_after().empty()},
                    {"next_after", page.next_after()}});
  };
  catalog.SearchTitles(call.GetParameter("search"), call.GetParameter("order"), call.GetParameter("after"),
                       kTitlesPerPage, call.ContinueWith(send_page));
}

void ListTitles(Shard& shard, const PlayerCall& call, const proto::LinkClaims& link) {
  StreamApi(shard.playbacks.headend()).CheckLink(link, [&shard, call, link](const Result<>& checked) {
    if (!checked) return call.Fail(ForwardError(checked));
    SendTitles(shard, call, link);
  });
}

// No reservation covers a poster, so it waits for spare capacity.
Task<> ReplyWithPoster(Shard& shard, PlayerCall call, Poster poster, uint64_t link_id) {
  const RequestScope scope{call.GetAbortFlag(), shard.runtime.loop.Now()};
  if (!call.IsHeadRequest()) {
    const TransferQueue::Transfer transfer{.byte_count = poster.content.size(), .client_id = link_id};
    const Result<> has_turn =
        co_await shard.poster_waiter.AwaitTurn(scope, "the gateway has no spare capacity for a poster",
                                               shard.gateway_capacity.GetSpareQueue(scope.start_time), transfer);
    if (!has_turn) {
      call.Fail(ForwardError(has_turn));
      co_return {};
    }
  }
  call.ReplyFile(poster.content_type, {poster.content}, poster.checksum, shard.gzip_cache);
  co_return {};
}

void SendPoster(const std::shared_ptr<PosterCache>& cache, Shard& shard, const PlayerCall& call,
                proto::LinkClaims link) {
  const std::string title = call.GetParameter("title").empty() ? link.title() : call.GetParameter("title");
  if (!link.title().empty() && NormalizeTitleName(title) != NormalizeTitleName(link.title()))
    return call.Fail(MakeError(ErrorCode::kPermissionDenied, "the URL is for another title"));
  link.set_title(title);  // CheckLink then also checks the title's availability window.
  StreamApi(shard.playbacks.headend())
      .CheckLink(link, [cache, &shard, call, title, link_id = link.link_id()](const Result<>& checked) {
        if (!checked) return call.Fail(ForwardError(checked));
        cache->FetchPoster(shard.playbacks.headend(), title, call.GetParameter("id"),
                           call.ContinueWith([cache, &shard, call, link_id](const Poster& poster) {
                             shard.poster_replies.AddTask(ReplyWithPoster(shard, call, poster, link_id));
                           }));
      });
}

void StartPlayback(Shard& shard, const PlayerCall& call, proto::LinkClaims link) {
  const Result<Json> body =
      call.ParseBody({"title", "stream_id", "replaces_revoked_stream", "delivery", "allow_stale_position"});
  if (!body) return call.Fail(ForwardError(body));
  const auto title = GetJsonField<std::string>(*body, "title", link.title());
  if (!title) return call.Fail(ForwardError(title));
  if (!link.title().empty() && NormalizeTitleName(*title) != NormalizeTitleName(link.title())) {
    return call.Fail(MakeError(ErrorCode::kPermissionDenied, "the URL is for another title"));
  }
  const auto stream_text = GetJsonField<std::string>(*body, "stream_id", FormatId(StreamId{}));
  if (!stream_text) return call.Fail(ForwardError(stream_text));
  const Result<StreamId> stream_id = ParseId<StreamId>(*stream_text);
  if (!stream_id) return call.Fail(ForwardError(stream_id));
  if (link.is_download() && *stream_id != StreamId{})
    return call.Fail(MakeError(ErrorCode::kInvalidArgument, R"(a download URL resumes no stream; omit "stream_id")"));
  const auto replaces_revoked_stream = GetJsonField<bool>(*body, "replaces_revoked_stream", false);
  if (!replaces_revoked_stream) return call.Fail(ForwardError(replaces_revoked_stream));
  const auto allows_stale_position = GetJsonField<bool>(*body, "allow_stale_position", false);
  if (!allows_stale_position) return call.Fail(ForwardError(allows_stale_position));
  const auto delivery = GetJsonField<std::string>(*body, "delivery", "gateway");
  if (delivery != "gateway" && delivery != "direct")
    return call.Fail(MakeError(ErrorCode::kInvalidArgument, R"(the field "delivery" must be gateway or direct)"));
  if (link.title().empty()) link.set_title(*title);

  const auto describe_playback = [&shard, call](const StartedPlayback& started) {
    Json long_gops = Json::array();
    for (const auto& [start_time, end_time] : started.files.presentation().ListLongGops())
      long_gops.push_back({{"start_s", ToSeconds(start_time)}, {"end_s", ToSeconds(end_time)}});
    call.ReplyJson({{"stream_id", FormatId(StreamId{started.claims.stream_id()})},
                    {"title_version", started.claims.title_version()},
                    {"position_s", ToSeconds(started.presentation_time)},
                    {"duration_s", ToSeconds(started.files.presentation().GetDuration())},
                    {"long_gops", long_gops},
                    {"thumbnails_path", FormatPreviewPath(started.files.presentation().tiles, kThumbnailCuesFileName)},
                    {"chapters_path", FormatPreviewPath(started.files.presentation().chapters, kChapterCuesFileName)},
                    {"hidden_start_s", HasHiddenStart(started.files.presentation()) ? ToSeconds(kVideoPreRoll) : 0},
                    {"url", FormatPlaybackUrl(SignPlayback(shard.keys, started))},
                    {"gateways", shard.failover_urls}});
  };
  const bool is_direct = delivery == "direct" && !link.is_cdn() && !link.is_download();
  shard.starter.StartPlayback(std::move(link), *stream_id,
                              {.is_aborted = call.GetAbortFlag(),
                               .replaces_revoked_stream = *replaces_revoked_stream,
                               .is_direct = is_direct,
                               .allows_stale_position = *allows_stale_position},
                              call.ContinueWith(describe_playback));
}

void StartPlaybackWithManifest(std::string_view file_name, Shard& shard, const PlayerCall& call,
                               const proto::LinkClaims& link) {
  if (call.IsHeadRequest()) {
    return StreamApi(shard.playbacks.headend()).CheckLink(link, [call, file_name](const Result<>& checked) {
      checked ? call.Reply(GetManifestType(file_name), {}) : call.Fail(ForwardError(checked));
    });
  }
  const auto send_manifest = [&shard, call, file_name](const StartedPlayback& started) {
    const std::string token = SignPlayback(shard.keys, started);
    call.ReplyFile(GetManifestType(file_name),
                   started.claims.link().is_cdn() ? started.files.GetCdnManifest(file_name, token)
                                                  : started.files.GetManifest(file_name, FormatPlaybackUrl(token)),
                   std::nullopt, shard.gzip_cache);
  };
  shard.starter.StartPlayback(link, StreamId{}, {call.GetAbortFlag(), /*is_for_manifest=*/true},
                              call.ContinueWith(send_manifest));
}

}  // namespace

void AddLinkRoutes(HttpServer& server, RouteContext context) {
  const auto add_route = [&](const std::string& method, std::string_view path, auto handler,
                             std::vector<QueryParameter> parameters = {}) {
    const auto authorize_call = [context, handler, is_download = method == "GET"](const PlayerCall& call) {
      const auto link = VerifyLinkToken(context.keys, call.GetParameter("token"), context.runtime.loop.GetWallTime());
      if (!link) return call.Fail(ForwardError(link));
      if (is_download) call.ChargeReplyTo(context.response_budget, link->link_id(), StreamId{});
      context.shards.PostTask(link->link_id(), [=](Shard& shard) { handler(shard, call, *link); });
    };
    AddPlayerRoute(server, context.runtime, context.capacity, method, "/links/{token}/" + std::string(path),
                   std::move(parameters), authorize_call);
  };
  add_route("GET", "titles", ListTitles,
            {QueryParameter::MakePossiblyEmpty("after"), QueryParameter::MakePossiblyEmpty("search"),
             QueryParameter::MakeChoice("order", {"natural"})});
  add_route("GET", "poster", std::bind_front(SendPoster, std::make_shared<PosterCache>()), {"title", "id"});
  add_route("POST", "playbacks", StartPlayback);
  add_route("GET", kHlsFileName, std::bind_front(StartPlaybackWithManifest, kHlsFileName));
  add_route("GET", kDashFileName, std::bind_front(StartPlaybackWithManifest, kDashFileName));
}

}  // namespace stripecast
