#pragma once

#include <gtest/gtest.h>

#include "gateway/playback/segment_fetcher.h"

namespace stripecast {

// A gateway's playback, and its player, which buffers kBufferedSegmentCount segments of 2 s.
class GatewayPlayer final : SessionPool::Observer {
 public:
  static constexpr UnitIndex kBufferedSegmentCount = 3;

  GatewayPlayer(PlaybackContext context, const Admission& admission)
      : context_(context),
        bits_per_second_(static_cast<uint64_t>(admission.bits_per_second)),
        reservation_(context.link_budget.ReserveBitrate(bits_per_second_, /*is_new_playback=*/true).value()),
        pool_(context, {}, GetRenditionBit(admission.rendition_count) - 1, admission, /*is_takeover=*/false, *this),
        request_timer_(context.runtime.loop.CreateTimer([this] { RequestSegment(); })),
        idle_timer_(context.runtime.loop.CreateTimer([this] { CloseIdleSessions(); })) {
    CloseIdleSessions();
    OnSessionOpened();
  }

  // Fills the buffer from `segment` on, and stays paused.
  void Seek(UnitIndex segment) {
    first_segment_ = next_segment_ = segment;
    start_time_.reset();
    RequestSegment();
  }
  // Requires a full buffer.
  void Unpause() {
    start_time_ = context_.runtime.loop.Now();
    ScheduleRequest();
  }

  [[nodiscard]] bool HasFullBuffer() const { return fetched_count() >= kBufferedSegmentCount; }
  [[nodiscard]] UnitIndex fetched_count() const { return next_segment_ - first_segment_; }
  [[nodiscard]] bool has_stalled() const { return stall_duration_ > 0s; }

  // At each of `segments`, the player continues with the next rendition.
  void set_quality_change_segments(std::set<UnitIndex> segments) { quality_change_segments_ = std::move(segments); }

 private:
  void OnSessionOpened() override {
    if (fetcher_) return fetcher_->DispatchRequests();
    if (pool_.GetPresentation() == nullptr) return;
    files_.emplace(*pool_.GetPresentation());
    fetcher_.emplace(context_, pool_, *files_, bits_per_second_, /*is_takeover=*/false);
  }
  void OnUnitReceived(SessionPool::Session& session, const ReceivedUnit& unit) override {
    EXPECT_TRUE(fetcher_->AddUnit(session, unit));
  }
  void OnPositionDurable() override {}
  void OnUnitLost(SessionPool::Session& session, const Error& error) override { fetcher_->RecordLoss(session, error); }
  void OnCrowded(SessionPool::Session& session) override { fetcher_->RecordCrowd(session); }
  void OnRenewalNeeded() override { ADD_FAILURE() << "the nodes have rejected the ticket"; }
  void OnError(const Error& error) override { ADD_FAILURE() << error.message; }

  void CloseIdleSessions() {
    pool_.CloseIdleSessions(context_.runtime.loop.Now());
    idle_timer_->StartAfter(1s);
  }

  [[nodiscard]] TimePoint GetDeadline() const { return *start_time_ + stall_duration_ + (2s * fetched_count()); }

  void ScheduleRequest() {
    if (start_time_) {
      request_timer_->StartAt(GetDeadline() - (2s * (kBufferedSegmentCount - 1)));
    } else if (!HasFullBuffer()) {
      request_timer_->StartAfter(0s);
    }
  }

  void RequestSegment() {
    if (quality_change_segments_.erase(next_segment_) > 0) {
      rendition_ = (rendition_ + 1) % files_->presentation().renditions.size();
    }
    const SegmentRequest request{.location = {rendition_, kVideoTrack},
                                 .segment = {next_segment_, next_segment_},
                                 .is_aborted = std::make_shared<std::atomic<bool>>()};
    fetcher_->FetchSegment(request, [this](const Retryable<BufferList>& segment) {
      if (start_time_) stall_duration_ += std::max<Duration>(context_.runtime.loop.Now() - GetDeadline(), 0s);
      if (segment) ++next_segment_;
      ScheduleRequest();
    });
  }

  PlaybackContext context_;
  uint64_t bits_per_second_;
  Quota::Reservation reservation_;
  SessionPool pool_;
  std::optional<PresentationFiles> files_;
  std::optional<SegmentFetcher> fetcher_;
  std::set<UnitIndex> quality_change_segments_;
  RenditionIndex rendition_ = 0;
  UnitIndex first_segment_ = 0;
  UnitIndex next_segment_ = 0;
  std::optional<TimePoint> start_time_;
  Duration stall_duration_{};
  std::unique_ptr<Timer> request_timer_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace stripecast
