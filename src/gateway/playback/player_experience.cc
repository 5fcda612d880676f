#include "gateway/playback/player_experience.h"

namespace stripecast {
namespace {

// The model's buffer is also empty after a pause, which the gateway does not see.
constexpr Duration kOverdueRequestAge = 1s;
// A player that waits repeats its request within this time.
constexpr Duration kRequestSilenceTimeout = 30s;
constexpr Duration kReportSilenceTimeout = 10s;
// A request that starts later than this after the served video is a seek. Players may fetch segments in parallel.
constexpr Duration kMaxRequestGap = 4s;

}  // namespace

PlayerExperience::PlayerExperience(Runtime runtime, const proto::PlaybackClaims& claims)
    : loop_(runtime.loop),
      claims_(claims),
      metrics_(runtime.metrics),
      stalled_viewers_(GetStalledViewerGauge(runtime.metrics)),
      recorder_(loop_.Now(), loop_.GetWallTime()),
      contact_time_(loop_.Now()),
      update_time_(loop_.Now()) {}

void PlayerExperience::RecordState(ViewingState state, Duration position) {
  if (!has_reports_) {
    AdvanceModel();
    model_overshoot_ = std::clamp<Duration>(position_ - position, 0s, model_advance_);
  } else if (state != ViewingState::kSeeking) {
    reported_advance_ += std::max<Duration>(position - position_, 0s);
  }
  has_reports_ = true;
  cmcd_model_.reset();
  contact_time_ = loop_.Now();
  state_ = state;
  position_ = position;
  recorder_.SetState(state_, position_, loop_.Now());
}

void PlayerExperience::RecordVideoRequest(Duration start_time, Duration end_time, const std::optional<Cmcd>& cmcd) {
  if (has_reports_) return;
  if (cmcd && !cmcd_model_) cmcd_model_.emplace(recorder_, state_, update_time_);
  if (cmcd_model_) {
    model_advance_ += cmcd_model_->RecordRequest(cmcd.value_or(Cmcd()), start_time, end_time, loop_.Now());
    return;
  }
  AdvanceModel();
  contact_time_ = loop_.Now();
  if (!request_time_) request_time_ = loop_.Now();
  if (state_ == ViewingState::kSeeking || start_time < position_ - kMaxRequestGap ||
      start_time > served_end_ + kMaxRequestGap) {
    state_ = ViewingState::kSeeking;
    position_ = served_end_ = start_time;
    recorder_.SetState(state_, position_, loop_.Now());
  }
}

void PlayerExperience::RecordVideoResponse(Duration end_time) {
  if (has_reports_) return;
  if (cmcd_model_) return cmcd_model_->RecordResponse(loop_.Now());
  AdvanceModel();
  request_time_.reset();
  served_end_ = std::max(served_end_, end_time);
  state_ = ViewingState::kPlaying;
  recorder_.SetState(state_, position_, loop_.Now());
}

void PlayerExperience::AdvanceModel() {
  const TimePoint now = loop_.Now();
  if (cmcd_model_) return cmcd_model_->Advance(now);
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (!has_reports_) {
    // A client that has fetched only playlists is not waiting for video.
    if (state_ == ViewingState::kSeeking && !request_time_) return;
    if (state_ == ViewingState::kPlaying) {
      const Duration advance = std::min(elapsed, served_end_ - position_);
      position_ += advance;
      model_advance_ += advance;
    }
    if (state_ != ViewingState::kSeeking && position_ == served_end_) {
      state_ =
          request_time_ && now - *request_time_ >= kOverdueRequestAge ? ViewingState::kStalled : ViewingState::kPaused;
    }
  }
  if (now - contact_time_ > (has_reports_ ? kReportSilenceTimeout : kRequestSilenceTimeout)) {
    if (has_reports_ || state_ != ViewingState::kPlaying) state_ = ViewingState::kPaused;
    request_time_.reset();
  }
  recorder_.SetState(state_, position_, now);
}

void PlayerExperience::ExportMetrics() {
  AdvanceModel();
  const proto::Experience report = recorder_.TakeReport();
  metrics_.AddReport(report);
  const bool is_stalled = IsStalled(report);
  if (std::exchange(is_counted_as_stalled_, is_stalled) != is_stalled) stalled_viewers_.Increment(is_stalled ? 1 : -1);
}

void PlayerExperience::LogRecord(bool is_closed) {
  ExportMetrics();
  if (is_counted_as_stalled_) stalled_viewers_.Decrement();
  proto::StreamExperience stream;
  stream.set_stream_id(claims_.stream_id());
  stream.set_account(claims_.link().account());
  proto::Experience& experience = *stream.mutable_experience() = recorder_.TakeReport();
  const Duration playing_duration = experience.watched_ms() * 1ms;
  experience.set_watched_ms(std::clamp<Duration>(playing_duration - model_advance_, 0s, reported_advance_) / 1ms);
  experience.set_has_ended(is_closed);
  LogEndedStream(stream, claims_.link().title(),
                 {.watched_duration = model_advance_ - model_overshoot_, .covers_whole_stream = !has_reports_});
}

}  // namespace stripecast
