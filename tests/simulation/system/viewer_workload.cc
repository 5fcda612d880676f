#include "tests/simulation/system/viewer_workload.h"

#include <spdlog/spdlog.h>

#include "auth/credentials.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

constexpr Duration kMaxFencingDelay = 5s;
constexpr Duration kMaxMoveTime = 15s;
constexpr Duration kMaxRefillTime = 5s;

UnitIndex FindUnit(const SyntheticTitle& title, Duration time) {
  return std::ranges::upper_bound(title.start_times, time) - title.start_times.begin() - 1;
}

}  // namespace

ViewerWorkload::ViewerWorkload(SimulatedCluster& cluster, const IngestWorkload& library, const std::string& host_name)
    : cluster_(cluster),
      library_(library),
      random_(cluster.world().random()),
      process_(cluster.world(), host_name),
      headends_(cluster.CreateClient(process_)) {
  process_.loop().PostAfter(random_.DrawDuration({}, 3s), [this] { AdmitStream(); });
}

void ViewerWorkload::CloseStream() {
  if (playback_.viewer) playback_.viewer->Close();
  playback_.viewer.reset();
  playback_.checker.reset();
}

void ViewerWorkload::AdmitStream() {
  title_ = random_.DrawElement(library_.saved_titles());
  const UnitIndex unit = random_.DrawInteger(0, title_->units.size() / 2);
  const AdmissionRequest request{
      .title = title_->name, .start_time = title_->start_times[unit], .has_prefix_xor = random_.DrawBoolean(0.8)};
  StreamApi(*headends_).AdmitStream(request, [this, unit](const AdmissionResult& admission) {
    if (!admission) return RetryAfterError(admission.error(), &ViewerWorkload::AdmitStream);
    StartPlayback(*admission, {unit});
  });
}

void ViewerWorkload::ResumeStream() {
  spdlog::info("resuming stream {} {}", FormatId(grant_.stream_id),
               playback_.viewer ? "on a second device" : "after a crash");
  playback_.checker->ExpectFencing();
  StreamApi(*headends_).ResumeStream(grant_.stream_id, [this](const AdmissionResult& admission) {
    if (!admission) return RetryAfterError(admission.error(), &ViewerWorkload::ResumeStream);
    Playback previous = std::move(playback_);
    StartPlayback(*admission, previous.checker->resume_units());
    if (previous.viewer) CheckFencing(std::move(previous));
  });
}

void ViewerWorkload::AbandonResume() {
  spdlog::info("resuming stream {} on a device that will crash", FormatId(grant_.stream_id));
  playback_.checker->ExpectFencing();
  auto client = cluster_.CreateClient(process_);
  StreamApi(*client).ResumeStream(grant_.stream_id, [](const AdmissionResult&) {});
  process_.loop().PostAfter(random_.DrawDuration({}, 500ms), [this, client = std::move(client)]() mutable {
    client.reset();
    ResumeStream();
  });
}

// The cluster always has capacity, so only an outage justifies a refusal.
void ViewerWorkload::RetryAfterError(const Error& error, void (ViewerWorkload::*request)()) {
  spdlog::info("no grant: {}", error.message);
  if (error.code == ErrorCode::kNotFound && title_->is_deleted) {
    CloseStream();
    return AdmitStream();
  }
  const bool has_outage =
      std::ranges::any_of(cluster_.outage_counts, [](const auto& entry) { return entry.second > 0; });
  CheckInvariant(error.code == ErrorCode::kUnavailable || (error.code == ErrorCode::kResourceExhausted && has_outage),
                 "Admission: {}", error.message);
  process_.loop().PostAfter(1s, std::bind_front(request, this));
}

void ViewerWorkload::StartPlayback(const StreamGrant& grant, const std::set<UnitIndex>& allowed_units) {
  spdlog::info("stream {} is granted in group {}", FormatId(grant.stream_id), grant.group.group());
  const UnitIndex unit = FindUnit(*title_, grant.start_time);
  CheckInvariant(allowed_units.contains(unit), "Position: the stream starts at unit {}; expected one of {}", unit,
                 fmt::join(allowed_units, ", "));
  grant_ = grant;
  playback_.checker = std::make_unique<PlaybackChecker>(
      process_.loop(), *title_, unit, GetErasureScheme(grant.group), [this] { return IsInOutage(); },
      std::bind_front(&ViewerWorkload::GetHealthyDuration, this));
  playback_.checker->SetMoveHandler([this, checker = playback_.checker.get()](GroupIndex group) {
    if (checker == playback_.checker.get()) return HandleMove(group);
    return GetErasureScheme(grant_.group);
  });
  playback_.viewer = Viewer::Start(process_.runtime(), grant, std::bind_front(&ViewerWorkload::RenewGrant, this), {},
                                   *playback_.checker);
  ScheduleAction();
}

void ViewerWorkload::RenewGrant(const GrantRequest& request, Completion<StreamGrant> done) {
  const PlaybackChecker* checker = playback_.checker.get();
  const bool is_current =
      checker != nullptr && !checker->is_fencing_expected() &&
      ReadUnverifiedTicket(request.ticket).value().stream_id() == std::to_underlying(grant_.stream_id);
  StreamApi(*headends_)
      .CreateGrantRenewer()(
          request, [this, checker, title = title_, group = grant_.group.group(), position = request.position,
                    is_current, done = std::move(done)](const Result<StreamGrant>& grant) mutable {
            spdlog::info("renewal: {}", grant ? fmt::format("group {}", grant->group.group()) : grant.error().message);
            const bool has_moved = grant && is_current && checker == playback_.checker.get() && title == title_ &&
                                   grant->group.group() != group && !checker->is_fencing_expected();
            // A crash of the viewer would now leave this position for the resume.
            CheckInvariant(!has_moved ||
                               FindUnit(*title, grant->start_time) == FindUnit(*title, position.value().media_time) ||
                               checker->resume_units().contains(FindUnit(*title, grant->start_time)),
                           "Position: a move has stored another position than the viewer's");
            done(grant);
          });
}

ErasureScheme ViewerWorkload::HandleMove(GroupIndex group) {
  if (IsInOutage()) refill_time_ = process_.loop().Now() + kMaxRefillTime;
  grant_.group = cluster_.GetGroupConfig(group);
  return GetErasureScheme(grant_.group);
}

void ViewerWorkload::CheckMoveTime(Duration wait_time) {
  const PlaybackChecker* checker = playback_.checker.get();
  const bool is_waiting = playback_.viewer && !checker->has_ended() && !checker->is_paused() &&
                          !checker->is_fencing_expected() && process_.loop().Now() >= network_recovery_time_ &&
                          cluster_.outage_counts[grant_.group.group()] > 0;
  CheckInvariant(!is_waiting || wait_time < kMaxMoveTime, "Isolation: stream {} has not moved from group {}",
                 FormatId(grant_.stream_id), grant_.group.group());
  process_.loop().PostAfter(1s, [this, next = is_waiting ? wait_time + 1s : 0s] { CheckMoveTime(next); });
}

// The previous viewer seeks, which must not change the stored position.
void ViewerWorkload::CheckFencing(Playback previous) {
  Seek(previous);
  process_.loop().PostAfter(kMaxFencingDelay, [this, previous = std::move(previous), stream_id = grant_.stream_id,
                                               was_in_outage = IsInOutage()] {
    CheckInvariant(previous.checker->has_ended() || was_in_outage || IsInOutage() || stream_id != grant_.stream_id,
                   "Position: a resume did not fence the previous viewer");
  });
}

void ViewerWorkload::ScheduleAction() {
  const Duration max_delay = is_finishing_ || random_.DrawBoolean(0.3) ? 300ms : 15s;
  process_.loop().PostAfter(random_.DrawDuration({}, max_delay), [this] { RunAction(); });
}

void ViewerWorkload::RunAction() {
  PlaybackChecker& checker = *playback_.checker;
  if (is_finishing_) {
    if (!std::exchange(has_final_resume_, true)) return ResumeStream();
    is_finished_ = checker.has_played() || checker.has_ended();
    return is_finished_ ? CloseStream() : ScheduleAction();
  }
  if (checker.has_ended() || random_.DrawBoolean(0.05)) {
    CloseStream();
    return AdmitStream();
  }
  if (random_.DrawBoolean(0.25)) {
    if (random_.DrawBoolean(0.7)) playback_.viewer.reset();
    return random_.DrawBoolean(0.3) ? AbandonResume() : ResumeStream();
  }
  if (random_.DrawBoolean(checker.is_paused() ? 0.8 : 0.25)) {
    checker.RecordPause(!checker.is_paused());
    checker.is_paused() ? playback_.viewer->Pause() : playback_.viewer->Unpause();
  } else if (random_.DrawBoolean(0.05)) {
    DisconnectNetwork();
  } else if (random_.DrawBoolean(0.6)) {
    Seek(playback_);
  }
  ScheduleAction();
}

void ViewerWorkload::Seek(const Playback& playback) {
  const UnitIndex unit = random_.DrawInteger(0, title_->units.size() - 1);
  playback.checker->RecordSeek(unit);
  playback.viewer->Seek(title_->start_times[unit]);
}

void ViewerWorkload::DisconnectNetwork() {
  const Duration duration = random_.DrawDuration(100ms, 20s);
  spdlog::info("losing the network for {} s", ToSeconds(duration));
  // TCP's backoff can extend the silence by as long again.
  network_recovery_time_ = std::max(network_recovery_time_, process_.loop().Now() + (2 * duration) + 10s);
  cluster_.world().Schedule(duration,
                            PartitionHost(process_.host(), ListHosts(cluster_.world(), ""), Direction::kBoth));
}

Duration ViewerWorkload::GetHealthyDuration(SlotIndex slot) {
  const std::string& name = cluster_.ListSlotHolders(grant_.group.group()).at(slot)->host().name;
  return cluster_.world().Now() - cluster_.fault_end_times[name];
}

bool ViewerWorkload::IsInOutage() {
  return process_.loop().Now() < std::max(network_recovery_time_, refill_time_) ||
         cluster_.outage_counts[grant_.group.group()] > 0;
}

}  // namespace stripecast
