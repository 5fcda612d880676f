#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "gateway/playback/player_experience.h"

namespace stripecast {

enum class PlayerState : uint8_t { kPlaying, kPaused, kStopped };

// A player's report of its position.
struct PlayerReport {
  Duration presentation_time{};
  PlayerState state = PlayerState::kPlaying;
  ViewingState viewing_state = ViewingState::kPlaying;
  std::optional<uint64_t> sequence;  // The player's own order of the reports of one playback.
  TimePoint receive_time;
  std::shared_ptr<const std::atomic<bool>> is_aborted;

  // Returns whether the player has sent `other` after this report.
  [[nodiscard]] bool Precedes(const PlayerReport& other) const {
    return sequence && other.sequence ? *sequence < *other.sequence : receive_time < other.receive_time;
  }
};

// Tells the reports of a player that merely plays on from those that must be durable. Not thread-safe.
class ProgressDetector {
 public:
  // Returns true if the position has advanced no faster than time, apart from jitter, since the last durable report.
  bool AddReport(const PlayerReport& report) {
    const bool has_played_on = HasPlayedOn(report);
    if (!has_played_on) lead_ = 0s;
    previous_ = report;
    return has_played_on;
  }

 private:
  static constexpr Duration kMaxReportInterval = 4s;
  static constexpr Duration kMaxLead = 1s;

  bool HasPlayedOn(const PlayerReport& report) {
    if (!previous_ || previous_->state != PlayerState::kPlaying || report.state != PlayerState::kPlaying) return false;
    const Duration advance = report.presentation_time - previous_->presentation_time;
    // A repetition must not cost a sync, because a player reports `seeking` for as long as its picture waits.
    if (report.viewing_state == ViewingState::kSeeking)
      return previous_->viewing_state == ViewingState::kSeeking && advance == 0s;
    lead_ = std::max<Duration>(lead_ + advance - (report.receive_time - previous_->receive_time), 0s);
    return advance >= 0s && advance < kMaxReportInterval && lead_ <= kMaxLead;
  }

  std::optional<PlayerReport> previous_;
  Duration lead_{};
};

}  // namespace stripecast
