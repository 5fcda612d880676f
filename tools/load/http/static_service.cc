#include "tools/load/http/static_service.h"

#include "tools/load/http/hls_playback.h"
#include "tools/load/http/loader.h"
#include "tools/load/http/static_files.h"

namespace stripecast {
namespace {

constexpr Duration kAvoidanceDuration = 10s;

// Selects the copy with the fewest requests from this process, unless it has failed recently. Real players do not know
// the load, so this favors the store.
class CopySelector final : public ServerSelector {
 public:
  CopySelector(EventLoop& loop, const SegmentStore& store, const GeneratedTitle& title)
      : loop_(loop), store_(store), title_(title) {}

  std::vector<ServerHandle> ListServers(FileLocation location) override {
    std::vector<ServerHandle> servers = store_.ListServers(title_, location);
    std::ranges::rotate(servers, servers.begin() + static_cast<ptrdiff_t>(loop_.GenerateRandom() % servers.size()));
    std::ranges::stable_sort(servers, {}, [this, now = loop_.Now()](const ServerHandle& server) {
      return std::pair(std::max(avoidance_end_times_[server.get()], now), server.use_count());
    });
    return servers;
  }

  void AvoidServer(const ServerHandle& server) override {
    avoidance_end_times_[server.get()] = loop_.Now() + kAvoidanceDuration;
  }

 private:
  EventLoop& loop_;
  const SegmentStore& store_;
  const GeneratedTitle& title_;
  std::map<const HttpServerAddress*, TimePoint> avoidance_end_times_;
};

class StaticPlayer final : public Player {
 public:
  StaticPlayer(const PlayerContext& context, const SegmentStore& store, Duration loader_idle_timeout)
      : context_(context),
        selector_(context.runtime.loop, store, context.session.title),
        pool_(context.runtime),
        fetcher_(context.session.kind == PlayerKind::kHttpDefault
                     ? CreateDefaultFetcher({pool_, selector_, context.log})
                     : CreateLoader({pool_, selector_, context.log}, /*has_playback=*/false, loader_idle_timeout)) {}

  void RequestStream() override {
    const SessionPlan& session = context_.session;
    context_.observer.OnAdmitted(StreamId{}, /*group=*/std::nullopt, session.unit);
    playback_.emplace(context_, *fetcher_, session.unit);
    playback_->DownloadMasterPlaylist(GetMasterPlaylistPath(session.title));
  }

  void Seek(UnitIndex unit) override { playback_->Seek(unit); }
  void Pause() override { playback_->Pause(); }
  void Unpause() override { playback_->Unpause(); }
  void Close(Callback<bool> done) override {
    playback_.reset();
    done(true);
  }

 private:
  PlayerContext context_;
  CopySelector selector_;
  ConnectionPool pool_;
  std::unique_ptr<Fetcher> fetcher_;
  std::optional<HlsPlayback> playback_;
};

class StaticService final : public VideoService {
 public:
  StaticService(EventLoop& loop, const SegmentStore& store, Duration loader_idle_timeout)
      : loop_(loop), store_(store), loader_idle_timeout_(loader_idle_timeout) {}

  std::unique_ptr<Player> CreatePlayer(const PlayerContext& context) override {
    return std::make_unique<StaticPlayer>(context, store_, loader_idle_timeout_);
  }
  void ListPositions(const std::string& /*account*/, Callback<ApiResult> done) override {
    loop_.Post([done = std::move(done)]() mutable { done(Json()); });
  }
  void FindGroup(StreamId /*stream_id*/, Completion<GroupIndex> /*done*/) override {}

 private:
  EventLoop& loop_;
  const SegmentStore& store_;
  Duration loader_idle_timeout_;
};

}  // namespace

std::unique_ptr<VideoService> CreateStaticService(EventLoop& loop, const SegmentStore& store,
                                                  Duration loader_idle_timeout) {
  return std::make_unique<StaticService>(loop, store, loader_idle_timeout);
}

}  // namespace stripecast
