#pragma once

#include "tools/load/http/quality_selector.h"
#include "tools/load/http/track_loader.h"
#include "tools/load/player.h"

namespace stripecast {

// Plays one master playlist in real time. It loads one unit at a time, its video and audio concurrently, as soon as
// that unit fits in the buffer. It starts, and continues after a stall, when it holds one unit.
class HlsPlayback {
 public:
  enum class Phase : uint8_t { kSeeking, kPlaying, kStalled };

  // The methods have the contracts of Player. The observer may destroy the playback in OnEnded and OnError.
  HlsPlayback(const PlayerContext& context, Fetcher& fetcher, UnitIndex first_unit);

  // One call of either method starts the playback. The second takes a playlist that was fetched from `target`.
  void DownloadMasterPlaylist(const std::string& target);
  void HandleMasterPlaylist(const Result<std::string>& text, std::string_view target);

  void Seek(UnitIndex unit);
  void Pause();
  void Unpause();

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] Duration GetPosition() const;

 private:
  void LoadNextUnit();
  void HandleSegment(const Result<LoadedSegment>& segment);
  void FinishUnit();
  void HandleDeadline();
  void PlayNextUnit();
  void Fail(const Error& error);

  EventLoop& loop_;
  const SessionPlan& session_;
  const SessionLog& log_;
  PlayerObserver& observer_;
  Fetcher& fetcher_;
  UnitIndex buffer_unit_count_;

  std::unique_ptr<Download> master_download_;
  std::vector<ListedTrack> variants_;
  std::deque<TrackLoader> video_loaders_;  // One for each variant.
  std::optional<TrackLoader> audio_loader_;
  QualitySelector quality_;
  bool is_loading_ = false;
  std::vector<LoadedSegment> segments_;  // Those of `next_received_` that are complete.

  Phase phase_ = Phase::kSeeking;
  bool is_paused_ = false;
  UnitIndex next_received_;
  UnitIndex next_played_;
  TimePoint deadline_;    // Of `next_played_`, in Phase::kPlaying. The end of a pause moves it.
  TimePoint pause_time_;  // The start of the current pause.
  std::unique_ptr<Timer> deadline_timer_;
};

}  // namespace stripecast
