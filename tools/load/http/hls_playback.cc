#include "tools/load/http/hls_playback.h"

#include "tools/load/media/generated_samples.h"

namespace stripecast {

constexpr Duration kTunedBuffer = 6s;
constexpr Duration kDefaultBuffer = 30s;

HlsPlayback::HlsPlayback(const PlayerContext& context, Fetcher& fetcher, UnitIndex first_unit)
    : loop_(context.runtime.loop),
      session_(context.session),
      log_(context.log),
      observer_(context.observer),
      fetcher_(fetcher),
      buffer_unit_count_((session_.kind == PlayerKind::kHttpDefault ? kDefaultBuffer : kTunedBuffer) /
                         kGeneratedUnitDuration),
      next_received_(first_unit),
      next_played_(first_unit),
      deadline_timer_(loop_.CreateTimer([this] { HandleDeadline(); })) {}

void HlsPlayback::DownloadMasterPlaylist(const std::string& target) {
  master_download_ = DownloadText(
      fetcher_, target, {}, [this, target](const Result<std::string>& text) { HandleMasterPlaylist(text, target); });
}

void HlsPlayback::HandleMasterPlaylist(const Result<std::string>& text, std::string_view target) {
  if (!text) return Fail(text.error());
  Result<MasterPlaylist> playlist = ParseMasterPlaylist(*text, target, session_.title.layout);
  if (!playlist) return Fail(playlist.error());
  variants_ = std::move(playlist->variants);
  for (const ListedTrack& variant : variants_) video_loaders_.emplace_back(loop_, fetcher_, session_.title, variant);
  if (const std::vector<ListedTrack>& tracks = playlist->audio_tracks; !tracks.empty()) {
    audio_loader_.emplace(loop_, fetcher_, session_.title, tracks[session_.seed % tracks.size()]);
  }
  log_.RecordEvent("listed {}", variants_.front().track);
  LoadNextUnit();
}

void HlsPlayback::Seek(UnitIndex unit) {
  for (TrackLoader& loader : video_loaders_) loader.Cancel();
  if (audio_loader_) audio_loader_->Cancel();
  segments_.clear();
  is_loading_ = false;
  deadline_timer_->Cancel();
  phase_ = Phase::kSeeking;
  next_received_ = next_played_ = unit;
  LoadNextUnit();
}

void HlsPlayback::Pause() {
  is_paused_ = true;
  pause_time_ = loop_.Now();
  deadline_timer_->Cancel();
}

void HlsPlayback::Unpause() {
  observer_.OnUnpaused();
  is_paused_ = false;
  deadline_ += loop_.Now() - pause_time_;
  if (phase_ == Phase::kPlaying) return deadline_timer_->StartAt(deadline_);
  if (next_received_ > next_played_) PlayNextUnit();
}

Duration HlsPlayback::GetPosition() const {
  const Duration next_start = next_played_ * kGeneratedUnitDuration;
  if (phase_ == Phase::kSeeking) return next_start;
  // Until the next unit starts, the player shows at most the last frame of the current one.
  const Duration remainder = phase_ == Phase::kStalled ? 0s : deadline_ - (is_paused_ ? pause_time_ : loop_.Now());
  return next_start - std::clamp<Duration>(remainder, kGeneratedFrameDuration, kGeneratedUnitDuration);
}

void HlsPlayback::LoadNextUnit() {
  const UnitIndex current_unit = phase_ == Phase::kSeeking ? next_played_ : next_played_ - 1;
  if (is_loading_ || next_received_ >= std::min(current_unit + buffer_unit_count_, session_.title.unit_count)) return;
  is_loading_ = true;
  const Duration buffered = (next_received_ * kGeneratedUnitDuration) - GetPosition();
  const double fullness = ToSeconds(buffered) / ToSeconds(buffer_unit_count_ * kGeneratedUnitDuration);
  const auto handle_segment = std::bind_front(&HlsPlayback::HandleSegment, this);
  const auto get_lead = [this]() -> std::optional<Duration> {
    if (phase_ == Phase::kSeeking && next_received_ == next_played_) return std::nullopt;
    return (next_received_ * kGeneratedUnitDuration) - GetPosition();
  };
  video_loaders_[quality_.SelectVariant(variants_, fullness)].LoadSegment(next_received_, get_lead, handle_segment);
  if (audio_loader_) audio_loader_->LoadSegment(next_received_, get_lead, handle_segment);
}

void HlsPlayback::HandleSegment(const Result<LoadedSegment>& segment) {
  if (!segment) return Fail(segment.error());
  const bool is_video = session_.title.layout.IsVideo(segment->track);
  if (is_video) quality_.RecordSegment(segment->transfer.byte_count, segment->transfer.duration);
  segments_.insert(is_video ? segments_.begin() : segments_.end(), *segment);
  if (segments_.size() == (audio_loader_ ? 2 : 1)) FinishUnit();
}

void HlsPlayback::FinishUnit() {
  UnitReceipt receipt = {.unit = next_received_};
  DownloadSummary total;
  for (const LoadedSegment& segment : segments_) {
    receipt.tracks.emplace_back(segment.track, segment.digest);
    receipt.is_reconstructed |= segment.transfer.is_reconstructed;
    total.byte_count += segment.transfer.byte_count;
    total.gateway_byte_count += segment.transfer.gateway_byte_count;
  }
  receipt.gateway_share = static_cast<double>(total.gateway_byte_count) / std::max<uint64_t>(total.byte_count, 1);
  RecordReceipt(log_, receipt);
  segments_.clear();
  is_loading_ = false;
  // On a busy loop, a unit can arrive after its deadline but before the timer of that deadline runs.
  const bool is_late = next_received_++ == next_played_ && !is_paused_ && loop_.Now() > deadline_;
  if (phase_ == Phase::kPlaying && is_late) phase_ = Phase::kStalled;
  phase_ == Phase::kPlaying || is_paused_ ? LoadNextUnit() : PlayNextUnit();
}

void HlsPlayback::HandleDeadline() {
  if (next_played_ == session_.title.unit_count) return observer_.OnEnded();
  if (next_played_ < next_received_) return PlayNextUnit();
  phase_ = Phase::kStalled;
  log_.RecordEvent("stall {}", next_played_);
}

void HlsPlayback::PlayNextUnit() {
  observer_.OnUnitPlaying(next_played_++);
  if (std::exchange(phase_, Phase::kPlaying) != Phase::kPlaying) deadline_ = loop_.Now();
  deadline_timer_->StartAt(deadline_ += kGeneratedUnitDuration);
  LoadNextUnit();
}

void HlsPlayback::Fail(const Error& error) {
  if (error.code == ErrorCode::kDataLoss) log_.RecordEvent("malformed {}", error.message);
  observer_.OnError(error);
}

}  // namespace stripecast
