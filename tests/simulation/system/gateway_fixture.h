#pragma once

#include "tests/simulation/system/continuity_fixture.h"
#include "tests/simulation/system/simulated_gateway.h"

namespace stripecast {

// A player without reports that buffers kBufferedSegmentCount segments of 2 s. Its downlink takes no time.
class GatewayPlayer {
 public:
  static constexpr UnitIndex kBufferedSegmentCount = 3;

  GatewayPlayer(SimulatedGateway& gateway, proto::PlaybackClaims claims)
      : gateway_(gateway),
        loop_(gateway.process.loop()),
        claims_(std::move(claims)),
        request_timer_(loop_.CreateTimer([this] { RequestNextSegment(); })) {}

  // Fills the buffer from `segment` on, and stays paused.
  void Seek(UnitIndex segment) {
    first_segment_ = next_segment_ = segment;
    start_time_.reset();
    RequestNextSegment();
  }
  // Requires a full buffer.
  void Unpause() {
    start_time_ = loop_.Now();
    ScheduleRequest();
  }

  [[nodiscard]] bool HasFullBuffer() const { return fetched_count() >= kBufferedSegmentCount; }
  [[nodiscard]] UnitIndex fetched_count() const { return next_segment_ - first_segment_; }
  [[nodiscard]] bool has_stalled() const { return stall_duration_ > 0s; }

  // At each of `segments`, the player continues with the next rendition.
  void set_quality_change_segments(std::set<UnitIndex> segments) { quality_change_segments_ = std::move(segments); }

 private:
  [[nodiscard]] TimePoint GetDeadline() const { return *start_time_ + stall_duration_ + (2s * fetched_count()); }

  void ScheduleRequest() {
    if (start_time_) {
      request_timer_->StartAt(GetDeadline() - (2s * (kBufferedSegmentCount - 1)));
    } else if (!HasFullBuffer()) {
      request_timer_->StartAfter(0s);
    }
  }

  void RequestNextSegment() {
    if (quality_change_segments_.erase(next_segment_) > 0)
      rendition_ = (rendition_ + 1) % std::popcount(claims_.renditions());
    RequestSegment(gateway_, claims_, rendition_, next_segment_, [this](const Result<Playback::File>& segment) {
      EXPECT_TRUE(segment) << segment.error().message;
      if (start_time_) stall_duration_ += std::max<Duration>(loop_.Now() - GetDeadline(), 0s);
      ++next_segment_;
      ScheduleRequest();
    });
  }

  SimulatedGateway& gateway_;
  EventLoop& loop_;
  proto::PlaybackClaims claims_;
  std::set<UnitIndex> quality_change_segments_;
  RenditionIndex rendition_ = 0;
  UnitIndex first_segment_ = 0;
  UnitIndex next_segment_ = 0;
  std::optional<TimePoint> start_time_;
  Duration stall_duration_{};
  std::unique_ptr<Timer> request_timer_;
};

inline int CountStalledPlayers(const std::deque<GatewayPlayer>& players) {
  return static_cast<int>(std::ranges::count_if(players, &GatewayPlayer::has_stalled));
}

class GatewayFixture : public ContinuityFixture {
 protected:
  static constexpr size_t kUnitLength = 100'000;

  using ContinuityFixture::ContinuityFixture;

  void SaveRenditions(const std::string& name, int rendition_count, int unit_count, bool replace = false) {
    world_.RunFor(5s);
    std::deque<SyntheticTitle> titles;
    IngestRequest request{.name = name, .replace = replace};
    for (int index = 0; index < rendition_count; ++index) {
      const SyntheticTitle& title = titles.emplace_back(CreateRendition(kUnitLength * (10 - index) / 10, unit_count));
      request.renditions.emplace_back([&title] { return title.CreateSource(); });
    }
    const auto client = TitleClient::Create(ingest_process_.runtime(), *backend_, cluster_.token());
    const auto saved = world_.Await<IngestResult>([&](auto done) { client->IngestTitle(request, done); });
    ASSERT_TRUE(saved) << saved.error().message;
  }

  // Starts a playback through a link of its own, and returns the claims of its URL.
  Result<proto::PlaybackClaims> StartPlayback(SimulatedGateway& gateway, const std::string& title,
                                              const std::string& account = "", bool is_cdn = false) {
    proto::LinkClaims link;
    link.set_link_id(++last_link_id_);
    link.set_title(title);
    link.set_account(account);
    link.set_is_cdn(is_cdn);
    link.set_expiry_unix_s((gateway.process.loop().GetWallTime() + 24h).time_since_epoch() / 1s);
    return world_.Await<proto::PlaybackClaims>([&](auto done) {
      gateway.starter.StartPlayback(link, StreamId{}, {MakeOpenConnection()},
                                    [done](const Retryable<StartedPlayback>& started) mutable {
                                      if (!started) return done(std::unexpected<Error>(started.error()));
                                      proto::PlaybackClaims claims = started->claims;
                                      AddSegmentIndexes(started->files.presentation(), claims);
                                      done(claims);
                                    });
    });
  }

  std::unique_ptr<HeadendClient> backend_ = cluster_.CreateClient(ingest_process_);
  uint64_t last_link_id_ = 0;
};

}  // namespace stripecast
