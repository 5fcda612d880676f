#include "tools/load/load_viewer.h"

#include "tools/load/downlink.h"

namespace stripecast {

constexpr Duration kPauseDuration = 10s;
// As long as the checker allows for a seek.
constexpr Duration kMaxUnpauseWait = 10s;
constexpr Duration kMinRetryDelay = 250ms;

LoadViewer::LoadViewer(const LoadContext& context, size_t plan_index)
    : context_(context),
      loop_(context.runtime.loop),
      history_(context.history),
      plan_index_(plan_index),
      plan_(context.workload.plans()[plan_index]),
      random_(plan_.seed),
      downlink_(plan_.downlink_mbit > 0 ? CreateDownlinkTransport(context.runtime, plan_.downlink_mbit) : nullptr),
      action_timer_(loop_.CreateTimer([this] { RunNextAction(); })),
      script_timer_(loop_.CreateTimer([this] { RunScriptedAction(); })) {
  BeginSession(context.start_time + plan_.arrival_time);
  ScheduleScriptedAction();
}

LoadViewer::~LoadViewer() {
  if (viewer_) viewer_->Close();
}

void LoadViewer::BeginSession(TimePoint request_time) {
  const bool is_first = session_count_ == 0;
  const Workload& workload = context_.workload;
  state_ = State::kRequesting;
  session_name_ = fmt::format("{}.{}", plan_index_, session_count_++);
  title_ = workload.library().GetTitle(is_first && plan_.title ? *plan_.title : workload.ChooseTitle(random_));
  const UnitIndex unit = is_first && plan_.starts_at_random_position ? random_.GenerateIndex(title_.unit_count) : 0;
  request_ = {.title = title_.GetName(),
              .start_time = unit * kGeneratedUnitDuration,
              .account = fmt::format("viewer-{}", plan_index_),
              .idempotency_key = fmt::format("{:016x}", loop_.GenerateRandom())};
  action_timer_->StartAt(request_time);
}

void LoadViewer::EndSession(Duration delay) {
  viewer_.reset();
  BeginSession(loop_.Now() + delay);
}

void LoadViewer::RequestStream() {
  auto on_answer = lifetime_.Bind([this](AdmissionResult admission) { HandleAnswer(std::move(admission)); });
  if (state_ == State::kResuming) {
    history_.RecordEvent(session_name_, "resume");
    context_.service.ResumeStream(stream_id_, std::move(on_answer));
  } else {
    history_.RecordEvent(session_name_, "request {} {} {:d}", title_.index,
                         request_.start_time / kGeneratedUnitDuration, plan_.is_slow);
    context_.service.AdmitStream(request_, std::move(on_answer));
  }
}

void LoadViewer::HandleAnswer(AdmissionResult admission) {
  if (!admission) {
    const ApiError& error = admission.error();
    if (error.code == ErrorCode::kResourceExhausted) {
      history_.RecordEvent(session_name_, "refused {}", error.message);
    } else if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout) {
      history_.RecordEvent(session_name_, "unavailable {}", error.message);
    } else {
      return OnError(error);
    }
    return action_timer_->StartAfter(std::max(error.retry_after, kMinRetryDelay));
  }
  state_ = State::kStarting;
  stream_id_ = admission->stream_id;
  history_.RecordEvent(session_name_, "admitted {} {} {}", FormatId(stream_id_), admission->group.group(),
                       admission->start_time / kGeneratedUnitDuration);
  const Runtime runtime = {loop_, downlink_ ? *downlink_ : context_.runtime.transport, context_.runtime.metrics,
                           context_.runtime.deleter};
  viewer_ = context_.service.StartViewer(runtime, title_, *admission, *this);
}

void LoadViewer::ScheduleRandomAction() {
  state_ = State::kPlaying;
  action_timer_->StartAfter(FromSeconds(random_.GenerateExponential(1 / context_.workload.action_rates().GetTotal())));
}

void LoadViewer::RunNextAction() {
  switch (state_) {
    case State::kRequesting:
    case State::kResuming:
      return RequestStream();
    case State::kStarting:
      return;
    case State::kPlaying:
      return RunRandomAction();
    case State::kPaused:
      history_.RecordEvent(session_name_, "unpause_request");
      state_ = State::kUnpausing;
      action_timer_->StartAfter(kMaxUnpauseWait);
      return viewer_->Unpause();
    case State::kUnpausing:
      viewer_->Close();
      return OnError({ErrorCode::kTimeout, fmt::format("an unpause has waited for {} s", ToSeconds(kMaxUnpauseWait))});
  }
}

void LoadViewer::RunRandomAction() {
  const ActionRates& rates = context_.workload.action_rates();
  const double choice = random_.GenerateUniform() * rates.GetTotal();
  if (choice < rates.seek) {
    StartSeek();
  } else if (choice < rates.seek + rates.pause) {
    history_.RecordEvent(session_name_, "pause");
    state_ = State::kPaused;
    action_timer_->StartAfter(kPauseDuration);
    viewer_->Pause();
  } else {
    history_.RecordEvent(session_name_, "close");
    viewer_->Close();
    EndSession(0s);
  }
}

void LoadViewer::ScheduleScriptedAction() {
  if (script_index_ == plan_.script.size()) return;
  script_timer_->StartAt(context_.start_time + plan_.script[script_index_].time);
}

void LoadViewer::RunScriptedAction() {
  const ScriptedAction& action = plan_.script[script_index_++];
  ScheduleScriptedAction();
  if (action.kind == ScriptedAction::Kind::kSeek && state_ == State::kPlaying) {
    StartSeek(action.seek_distance);
  } else if (action.kind == ScriptedAction::Kind::kReconnect && viewer_) {
    history_.RecordEvent(session_name_, "crash");
    viewer_.reset();
    state_ = State::kResuming;
    action_timer_->StartAfter(0s);
  }
}

void LoadViewer::StartSeek(std::optional<Duration> distance) {
  const UnitIndex unit =
      distance ? std::min<int64_t>(playing_unit_ + (*distance / kGeneratedUnitDuration), title_.unit_count - 1)
               : random_.GenerateIndex(title_.unit_count);
  history_.RecordEvent(session_name_, "seek {}", unit);
  state_ = State::kStarting;
  viewer_->Seek(unit * kGeneratedUnitDuration);
}

void LoadViewer::OnUnitReceived(const ReceivedUnit& unit) {
  history_.RecordEvent(session_name_, "receive {} {} {:x} {} {:d}", unit.index, unit.data.size(), unit.checksum,
                       (loop_.Now() - unit.arrival_time).count(), unit.is_reconstructed);
}

void LoadViewer::OnUnitPlaying(const ReceivedUnit& unit) {
  history_.RecordEvent(session_name_, "play {}", unit.index);
  playing_unit_ = unit.index;
  if (state_ == State::kStarting) ScheduleRandomAction();
}

void LoadViewer::OnUnpaused() {
  history_.RecordEvent(session_name_, "unpause");
  ScheduleRandomAction();
}

void LoadViewer::OnStall(UnitIndex unit) { history_.RecordEvent(session_name_, "stall {}", unit); }

void LoadViewer::OnSlotExcluded(SlotIndex slot, std::string_view reason) {
  history_.RecordEvent(session_name_, "exclude {} {}", slot, reason);
}

void LoadViewer::OnSlotReturned(SlotIndex slot) { history_.RecordEvent(session_name_, "return {}", slot); }

void LoadViewer::OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) {
  history_.RecordEvent(session_name_, "discard {} {} {:d}", unit, byte_count, is_corrupt);
}

void LoadViewer::OnEnded() {
  history_.RecordEvent(session_name_, "end");
  EndSession(0s);
}

void LoadViewer::OnError(const Error& error) {
  history_.RecordEvent(session_name_, "error {}", error.message);
  EndSession(kMinRetryDelay);
}

}  // namespace stripecast
