#include "tools/load/http/gateway_player.h"

#include "base/exceptions.h"
#include "tools/load/http/loader.h"
#include "tools/load/http/playback_opener.h"
#include "tools/load/http/position_reporter.h"

namespace stripecast {
namespace {

struct OpenedPlayback {
  StreamId stream_id{};
  UnitIndex stored_unit = 0;
  std::string directory;
};

// Throws if `body` is malformed.
OpenedPlayback ParsePlayback(const Json& body, std::string_view request_target) {
  return {GetValueOrThrow(ParseId<StreamId>(body.at("stream_id").get<std::string>())),
          static_cast<UnitIndex>(FromSeconds(body.at("position_s")) / kGeneratedUnitDuration),
          GetValueOrThrow(ResolveTarget(request_target, body.at("url").get<std::string>()))};
}

// Returns the "/playbacks/TOKEN/" in the URIs of `master_playlist`.
Result<std::string> FindPlaybackDirectory(std::string_view master_playlist) {
  constexpr std::string_view kPrefix = "/playbacks/";
  const size_t start = master_playlist.find(kPrefix);
  const size_t end = start == std::string_view::npos ? start : master_playlist.find('/', start + kPrefix.size());
  if (end == std::string_view::npos) return MakeError(ErrorCode::kDataLoss, "the master playlist names no playback");
  return std::string(master_playlist.substr(start, end + 1 - start));
}

class GatewayPlayer final : public Player {
 public:
  GatewayPlayer(const PlayerContext& context, HeadendClient& headends, const std::vector<ServerHandle>& gateways)
      : context_(context), headends_(headends), gateways_(gateways, session_.seed), pool_(context.runtime) {}

  void RequestStream() override { open_target_.empty() ? SignUrl() : OpenPlayback(); }

  void Seek(UnitIndex unit) override {
    playback_->Seek(unit);
    ReportChange();
  }
  void Pause() override {
    playback_->Pause();
    ReportChange();
  }
  void Unpause() override {
    playback_->Unpause();
    ReportChange();
  }
  void Close(Callback<bool> done) override {
    if (!playback_) return done(true);
    reporter_->ReportStop(playback_->GetPosition(), std::move(done));
    playback_.reset();
  }

 private:
  // A stock player is given the signed URL itself. Its application opens the playback only to learn the stream id.
  [[nodiscard]] bool OpensSignedUrl() const {
    return session_.kind == PlayerKind::kHttpDefault && !session_.needs_stream_id;
  }

  void SignUrl() {
    const Json body = {
        {"title", session_.title.GetName()}, {"account", session_.account}, {"max_streams", session_.max_streams}};
    headends_.Call({.method = "POST", .target = "/v1/urls", .body = body}, lifetime_.Bind([this](ApiResult url) {
      if (!url) return context_.observer.OnRequestFailed(url.error());
      const Result<std::string> target =
          ResolveTarget(url->value("hls_path", ""), OpensSignedUrl() ? "master.m3u8" : "playbacks");
      if (!target) return context_.observer.OnError(target.error());
      open_target_ = *target;
      OpenPlayback();
    }));
  }

  void OpenPlayback() {
    Json body = session_.stream_id ? Json{{"stream_id", FormatId(*session_.stream_id)}} : Json::object();
    if (session_.kind == PlayerKind::kHttpTuned) body["delivery"] = "direct";
    auto handle_response = [this](const Result<HttpResponse>& response) {
      if (OpensSignedUrl() && response && response->status == 200)
        return PlayMasterPlaylist(AsText(response->body.span()));
      const ApiResult answer = response ? DecodeApiResult(*response) : std::unexpected(ApiError{response.error()});
      answer ? StartPlayback(*answer) : context_.observer.OnRequestFailed(answer.error());
    };
    const HttpRequest request = OpensSignedUrl()
                                    ? HttpRequest{.target = open_target_}
                                    : HttpRequest{.method = "POST", .target = open_target_, .body = body.dump()};
    opener_.emplace(FetchContext{pool_, gateways_, context_.log}, request, std::move(handle_response));
  }

  void StartPlayback(const Json& body) {
    const Result<OpenedPlayback> opened = CatchError([&] { return ParsePlayback(body, open_target_); });
    if (!opened) return context_.observer.OnError(opened.error());
    // A signed URL has no start time, so the player itself moves to the session's first unit.
    const UnitIndex unit = session_.stream_id || opened->stored_unit != 0 ? opened->stored_unit : session_.unit;
    if (unit >= session_.title.unit_count) {
      return context_.observer.OnError({ErrorCode::kInternal, fmt::format("the title has no unit {} to resume", unit)});
    }
    CreatePlayback(opened->stream_id, opened->directory, unit);
    playback_->DownloadMasterPlaylist(opened->directory + "master.m3u8");
    ReportChange();
  }

  void PlayMasterPlaylist(std::string_view text) {
    const Result<std::string> directory = FindPlaybackDirectory(text);
    if (!directory) return context_.observer.OnError(directory.error());
    CreatePlayback(StreamId{}, *directory, session_.unit);
    playback_->HandleMasterPlaylist(std::string(text), open_target_);
  }

  void CreatePlayback(StreamId stream_id, const std::string& directory, UnitIndex unit) {
    context_.observer.OnAdmitted(stream_id, std::nullopt, unit);
    const FetchContext fetch = {pool_, gateways_, context_.log};
    fetcher_ = session_.kind == PlayerKind::kHttpTuned ? CreateLoader(fetch, /*has_playback=*/true)
                                                       : CreateDefaultFetcher(fetch);
    playback_.emplace(context_, *fetcher_, unit);
    reporter_.emplace(context_, *fetcher_, directory + "position",
                      [this](const Error& error) { context_.observer.OnError(error); });
  }

  void ReportChange() {
    if (session_.kind == PlayerKind::kHttpTuned) reporter_->ReportChange(*playback_);
  }

  PlayerContext context_;
  const SessionPlan& session_ = context_.session;
  HeadendClient& headends_;
  GatewayOrder gateways_;
  ConnectionPool pool_;
  std::unique_ptr<Fetcher> fetcher_;
  std::string open_target_;  // Empty until the URL is signed.
  std::optional<PlaybackOpener> opener_;
  std::optional<HlsPlayback> playback_;
  std::optional<PositionReporter> reporter_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Player> CreateGatewayPlayer(const PlayerContext& context, HeadendClient& headends,
                                            const std::vector<ServerHandle>& gateways) {
  return std::make_unique<GatewayPlayer>(context, headends, gateways);
}

}  // namespace stripecast
