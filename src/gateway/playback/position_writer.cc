#include "gateway/playback/position_writer.h"

#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

// Longer than the gateway and a node take to read, batch and sync a position that is not durable.
constexpr Duration kSyncDelay = 640ms;

// The margin keeps a resumed position, which is the start of a unit, from being rounded into the unit before.
Duration GetMediaTime(const PlayerReport& report, const Rendition& rendition) {
  return rendition.ConvertToMediaTime(report.presentation_time) + 1ms;
}

proto::ViewingSample::Kind GetSampleKind(ViewingState state) {
  if (state == ViewingState::kSeeking) return proto::ViewingSample::SEEKING;
  return state == ViewingState::kPlaying ? proto::ViewingSample::PLAYING : proto::ViewingSample::HALTED;
}

}  // namespace

bool PositionWriter::IsOutdated(const PlayerReport& report) const {
  if (latest_report_ && report.Precedes(*latest_report_)) return true;
  return report.sequence &&
         GetReportVersion(playback_epoch_, *report.sequence).generation < access_.GetStoredGeneration();
}

std::optional<PlayerState> PositionWriter::GetPlayerState() const {
  if (access_.GetStoredGeneration() > sent_generation_)
    return access_.lease()->is_stored_as_paused() ? PlayerState::kPaused : PlayerState::kPlaying;
  return latest_report_.transform([](const PlayerReport& report) { return report.state; });
}

std::optional<ViewerPosition> PositionWriter::GetPosition() const {
  if (!latest_report_ || IsOutdated(*latest_report_)) return std::nullopt;
  // Without the media, the position is approximate, so its version is just below that which the report will get.
  ViewerPosition position{
      .media_time = latest_report_->presentation_time,
      .epoch = std::max(playback_epoch_, access_.lease() ? access_.lease()->stored_version().epoch : 0),
      .generation = std::max(sent_generation_, access_.GetStoredGeneration()),
      .sequence = 1};
  if (latest_report_->sequence)
    position.generation = GetReportVersion(playback_epoch_, *latest_report_->sequence).generation - 1;
  if (access_.media()) {
    const Rendition& rendition = access_.media()->GetTimingRendition();
    position.media_time =
        rendition.timeline.GetStartTime(rendition.timeline.FindUnit(GetMediaTime(*latest_report_, rendition)));
  }
  return position;
}

void PositionWriter::AddReport(const PlayerReport& report) {
  if (!latest_report_ || !report.Precedes(*latest_report_)) latest_report_ = report;
}

Task<bool> PositionWriter::StoreLatestReport(RequestScope scope, const Rendition& rendition) {
  const PlayerReport report = *latest_report_;
  if (*report.is_aborted && !report.sequence) co_return MakeAbortError();
  const Duration media_time = GetMediaTime(report, rendition);
  const UnitIndex unit = rendition.timeline.FindUnit(media_time);
  // The disks would be two units behind if a unit ended before its first report is synced.
  const bool is_late =
      std::exchange(sent_unit_, unit) < unit && rendition.timeline.FindUnit(media_time + kSyncDelay) > unit;
  // A ticket from a move may have a position that is as old as the request for it.
  const uint64_t epoch = access_.ticket().resume_epoch();
  const bool has_new_ticket = std::exchange(sent_ticket_epoch_, epoch) != epoch;
  const bool has_played_on = progress_.AddReport(report) && !is_late && !has_new_ticket;

  // The wall clock orders the reports of two gateways that have not yet seen each other's.
  sent_generation_ = report.sequence ? GetReportVersion(playback_epoch_, *report.sequence).generation
                                     : std::max<uint64_t>(std::max(sent_generation_, access_.GetStoredGeneration()) + 1,
                                                          loop_.GetWallTime().time_since_epoch() / 1us);
  proto::PlayerPosition position;
  // The gateways of 0.3.0 stored a report without a number under the epoch of their own ticket.
  position.set_playback_epoch(std::max(playback_epoch_, access_.lease()->stored_version().epoch));
  position.set_generation(sent_generation_);
  position.set_position_us(rendition.timeline.GetStartTime(unit).count());
  position.set_is_paused(report.state == PlayerState::kPaused);
  position.set_is_stopped(report.state == PlayerState::kStopped);
  *position.mutable_sample() =
      MakeViewingSample(GetSampleKind(report.viewing_state), loop_.GetWallTime() - (loop_.Now() - report.receive_time),
                        std::clamp<Duration>(media_time, 0s, rendition.timeline.duration()));
  const uint64_t id = access_.lease()->SendPosition(std::move(position), /*is_durable=*/!has_played_on,
                                                    rendition.timeline.GetEndTime(unit) - media_time - kSyncDelay);
  if (id == 0) co_return true;
  const Result<bool> is_stored = co_await AwaitQuorum(std::move(scope), id);
  if (is_stored.value_or(false) && (report.sequence || access_.GetStoredGeneration() <= sent_generation_))
    co_return true;
  progress_ = {};
  if (!is_stored) co_return is_stored;
  co_return false;
}

Task<bool> PositionWriter::StoreUse(RequestScope scope) {
  return AwaitQuorum(std::move(scope), access_.lease()->SendPosition({}, /*is_durable=*/true));
}

void PositionWriter::StoreDownloadState(bool has_finished) {
  if (GetPlayerState() || std::exchange(has_finished_download_, has_finished) == has_finished) return;
  proto::PlayerPosition position;
  position.set_download_sequence(AllocateDownloadSequence(loop_.Now()));
  position.set_has_finished_download(has_finished);
  access_.lease()->SendPosition(std::move(position), /*is_durable=*/false);
}

void PositionWriter::StoreEstimate(Duration presentation_time, TimePoint time, const Rendition& rendition) {
  if (GetPlayerState() || time < estimate_time_) return;
  estimate_time_ = time;
  const UnitIndex unit =
      rendition.timeline.FindUnit(rendition.ConvertToMediaTime(std::max<Duration>(presentation_time, 0s)));
  const std::optional<UnitIndex> previous_unit = std::exchange(estimated_unit_, unit);
  if (previous_unit == unit) return;
  estimate_.emplace().set_position_us(rendition.timeline.GetStartTime(unit).count());
  estimate_->set_has_estimate(true);
  // Only a lost step back could leave a position that is too late.
  SendEstimate(/*is_durable=*/!previous_unit || unit < *previous_unit);
}

void PositionWriter::RepeatDroppedEstimate() {
  const StreamLease& lease = *access_.lease();
  if (!estimate_ || GetPlayerState() || lease.is_served_elsewhere()) return;
  const PositionVersion stored = lease.stored_version();
  if (stored.epoch >= estimate_->playback_epoch() && stored.sequence > estimate_->download_sequence())
    SendEstimate(/*is_durable=*/true);
}

void PositionWriter::SendEstimate(bool is_durable) {
  estimate_->set_playback_epoch(std::max(playback_epoch_, access_.lease()->stored_version().epoch));
  estimate_->set_download_sequence(AllocateDownloadSequence(estimate_time_));
  estimate_->set_has_finished_download(has_finished_download_.value_or(false));
  access_.lease()->SendPosition(*estimate_, is_durable, /*spare_time=*/kSyncDelay);
}

uint64_t PositionWriter::AllocateDownloadSequence(TimePoint time) {
  const StreamLease& lease = *access_.lease();
  // The wall clock only orders the requests at two gateways that have not yet seen each other's.
  const auto wall_time_us =
      static_cast<uint64_t>((loop_.GetWallTime() - (loop_.Now() - time)).time_since_epoch() / 1us);
  download_sequence_ = std::max(
      {download_sequence_ + 1, lease.stored_version().sequence + 1, lease.min_download_sequence(), wall_time_us});
  return download_sequence_;
}

void PositionWriter::StoreDownload(proto::ViewingSample::Kind kind, Duration end_time, Duration duration) {
  if (!GetPlayerState()) access_.lease()->SendSample(MakeViewingSample(kind, loop_.GetWallTime(), end_time, duration));
}

Task<bool> PositionWriter::AwaitQuorum(RequestScope scope, uint64_t position_id) {
  const std::shared_ptr<StreamLease> lease = access_.lease();
  // The nodes may have moved, which the caller finds out when it gets a lease again.
  const TimePoint retry_time = loop_.Now() + kRefusalRetryDelay;
  while (!lease->IsPositionStored(position_id)) {
    if (const std::optional<Error> refusal = lease->position_refusal()) {
      if (refusal->code == ErrorCode::kPermissionDenied) co_return std::unexpected(*refusal);
      if (lease->refusal() && !lease->CheckValidity()) co_return false;
    }
    const Result<> woken = co_await waiter_.Wait(scope, "too few nodes have stored the position");
    if (!woken) co_return ForwardError(woken);
    if (loop_.Now() >= retry_time) co_return false;
  }
  co_return true;
}

}  // namespace stripecast
