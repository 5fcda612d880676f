#include "client/viewer/startup_controller.h"

namespace stripecast {
namespace {

// The next unit's node may have a longer queue than the one that the viewer has seen.
constexpr int kQueueDelayFactor = 2;
// A longer wait is in the queue for starts, which the units of a playing stream overtake.
constexpr Duration kMaxFirstByteDelay = 1s;

}  // namespace

StartupController::StartupController(const SessionContext& session, Callback<> on_request)
    : session_(session), on_request_(std::move(on_request)), timer_(session.loop.CreateTimer([this] { Update(); })) {}

void StartupController::HandleSeek() {
  is_waiting_ = true;
  start_delay_.Reset();
  seek_time_ = session_.loop.Now();
  OpenLinks();
}

void StartupController::HandlePlaybackChange() {
  const proto::Schedule::State state = session_.state.schedule().state();
  start_delay_.Reset();
  is_waiting_ = state == proto::Schedule::STALLED || (is_waiting_ && state == proto::Schedule::PAUSED);
  const std::optional<Duration> delay = RequestUnits(kMaxUnitCount + 1);
  if (is_waiting_ || delay) timer_->StartAfter(is_waiting_ ? Duration::zero() : *delay);
}

void StartupController::HandleFirstSlice(const proto::UnitSlice& slice) {
  if (const auto seek_time = std::exchange(seek_time_, std::nullopt)) {
    first_byte_delay_ = std::min(session_.loop.Now() - *seek_time, kMaxFirstByteDelay);
  }
  sender_backlog_ = slice.backlog_ms() * 1ms;
}

void StartupController::Update() {
  const bool is_starting = session_.state.schedule().state() == proto::Schedule::STARTING;
  if (session_.links.is_closed() || (is_waiting_ && GetBufferedDuration() <= Duration::zero())) return;
  const StartupDecision decision = is_waiting_ ? MakeDecision() : StartupDecision{};
  std::optional<Duration> delay = RequestUnits(is_starting ? decision.required_end_unit : kMaxUnitCount + 1);
  // The deficit of a unit that would share the downlink falls twice as fast as time passes.
  if (decision.deficit > Duration::zero()) delay = std::min(delay.value_or(Duration::max()), decision.deficit / 2);
  if (delay) timer_->StartAfter(std::max(*delay, kMinPredictionInterval));
  // Stalled streams need no start delay, because a node sends them their missing unit one after another.
  if (!is_waiting_ || decision.deficit > Duration::zero() || (is_starting && !start_delay_.RequestStart())) return;
  is_waiting_ = false;
  session_.observer.OnReadyToPlay();
}

bool StartupController::RequestUnpause() {
  return session_.state.schedule().state() != proto::Schedule::PAUSED || start_delay_.RequestStart();
}

void StartupController::OnStartDue() { is_waiting_ ? Update() : session_.observer.OnReadyToPlay(); }

bool StartupController::RequestNextUnit() {
  const proto::Schedule& schedule = session_.state.schedule();
  const UnitIndex unit = schedule.startup_end_unit();
  if (!session_.state.ExtendStartup(session_.loop.Now())) return false;
  if (schedule.is_ramping_up() || schedule.state() == proto::Schedule::STARTING) {
    session_.reporter.QueueForSlot(session_.state.planner().PlanUnit(unit).sender);
  } else {
    session_.reporter.QueueForAll();
  }
  if (schedule.state() == proto::Schedule::STARTING) OpenLinks();
  on_request_();
  return true;
}

Duration StartupController::GetBufferedDuration() const {
  return session_.state.timeline().GetStartTime(session_.assembler.next_unit()) -
         session_.state.GetPlayhead(session_.loop.Now());
}

StartupDecision StartupController::MakeDecision() const {
  std::vector<MissingUnit> units = session_.predictor.ListMissingUnits(session_.loop.Now());
  Duration queue_delay = kQueueDelayFactor * std::max(first_byte_delay_, sender_backlog_);
  // A sender that has not answered yet may be faulty already, which would leave the failover no margin.
  if (!units.empty() && !units.front().has_begun &&
      !session_.links.GetActivity(session_.state.planner().PlanUnit(units.front().index).sender).has_answered) {
    queue_delay = std::max(queue_delay, kMaxFirstByteDelay);
  }
  return DecideStartup(std::move(units), session_.predictor.GetProbeTimeout(), queue_delay);
}

std::optional<Duration> StartupController::RequestUnits(UnitIndex end_unit) {
  const proto::Schedule& schedule = session_.state.schedule();
  while (schedule.is_ramping_up() && schedule.startup_end_unit() < end_unit) {
    // The request is early by about the time that its first byte takes.
    Duration delay =
        -session_.predictor.GetProbeTimeout() / 2 - session_.predictor.GetRampUpTime(schedule.startup_end_unit());
    for (const MissingUnit& unit : session_.predictor.ListMissingUnits(session_.loop.Now())) {
      if (unit.index < schedule.startup_end_unit()) delay += unit.max_transfer_time;
    }
    if (delay > Duration::zero()) return delay;
    if (!RequestNextUnit()) break;
  }
  return std::nullopt;
}

void StartupController::OpenLinks() {
  const StreamState& state = session_.state;
  const UnitIndex end_unit = std::min(state.schedule().startup_end_unit() + 1, state.timeline().unit_count());
  for (UnitIndex unit = session_.assembler.next_unit(); unit < end_unit; ++unit) {
    session_.links.OpenDeferredLinks(GetSlotBit(state.planner().PlanUnit(unit).sender));
  }
}

}  // namespace stripecast
