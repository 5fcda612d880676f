#include "tools/load/load_viewer.h"

#include "tools/load/downlink.h"

namespace stripecast {

constexpr Duration kPauseDuration = 10s;
// As long as the checker allows for a seek.
constexpr Duration kMaxUnpauseWait = 10s;
constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kGroupLookupRetryDelay = 1s;
constexpr Duration kClosedSessionLifetime = 60s;  // Longer than a closed session waits for its renewal.

LoadViewer::LoadViewer(const LoadContext& context, size_t plan_index)
    : context_(context),
      loop_(context.runtime.loop),
      log_{context.history},
      plan_index_(plan_index),
      plan_(context.workload.plans()[plan_index]),
      random_(plan_.seed),
      downlink_(plan_.downlink_mbit > 0 ? CreateDownlinkTransport(context.runtime, plan_.downlink_mbit) : nullptr),
      action_timer_(loop_.CreateTimer([this] { RunNextAction(); })),
      script_timer_(loop_.CreateTimer([this] { RunScriptedAction(); })),
      group_timer_(loop_.CreateTimer([this] { FindGroup(); })) {
  BeginSession(context.start_time + plan_.arrival_time);
  ScheduleScriptedAction();
}

LoadViewer::~LoadViewer() {
  if (player_ && state_ != State::kClosing) player_->Close([](bool /*is_stopped*/) {});
  // A closed session connects through its runtime's transport if a renewal is answered later.
  if (downlink_) context_.runtime.deleter.DeleteAfter(kClosedSessionLifetime, std::move(downlink_));
}

void LoadViewer::BeginSession(TimePoint request_time) {
  const bool is_first = session_count_ == 0;
  const Workload& workload = context_.workload;
  player_.reset();
  session_lifetime_.Reset();
  group_timer_->Cancel();
  state_ = workload.has_accounts() ? State::kListing : State::kRequesting;
  // A second generator keeps the titles and actions of a seed independent of the keys for players and accounts.
  LoadRandom session_random(MixHash(~plan_.seed, session_count_));
  log_.name = fmt::format("{}.{}", plan_index_, session_count_++);
  GeneratedTitle title =
      workload.library().GetTitle(is_first && plan_.title ? *plan_.title : workload.ChooseTitle(random_));
  const UnitIndex unit = is_first && plan_.starts_at_random_position ? random_.GenerateIndex(title.unit_count) : 0;
  will_abandon_ = session_random.GenerateUniform() < workload.abandon_fraction();
  session_ = {.kind = plan_.player,
              .title = std::move(title),
              .unit = unit,
              .account = workload.ChooseAccount(plan_index_, has_unstopped_stream_, session_random),
              .max_streams = workload.max_streams(),
              .idempotency_key = fmt::format("{:016x}", loop_.GenerateRandom()),
              .seed = session_random.GenerateBits(),
              .needs_stream_id = plan_.HasReconnect() || workload.NeedsGroup(plan_)};
  action_timer_->StartAt(request_time);
}

void LoadViewer::EndSession(Duration delay) {
  state_ = State::kClosing;
  action_timer_->Cancel();
  if (!player_) return BeginSession(loop_.Now() + delay);
  player_->Close([this, delay](bool is_stopped) {
    has_unstopped_stream_ |= !is_stopped;
    BeginSession(loop_.Now() + delay);
  });
}

void LoadViewer::LeaveSession() {
  log_.RecordEvent("{}", will_abandon_ ? "abandon" : "close");
  has_unstopped_stream_ |= will_abandon_;
  if (will_abandon_) player_.reset();
  EndSession(0s);
}

void LoadViewer::RequestStream() {
  if (session_.stream_id) {
    log_.RecordEvent("resume");
  } else {
    log_.RecordEvent("request {} {} {:d} {}", session_.title.index, session_.unit, plan_.is_slow,
                     GetPlayerName(plan_.player));
  }
  if (state_ != State::kListing) return StartPlayer();
  context_.service.ListPositions(session_.account, session_lifetime_.Bind([this](const ApiResult& positions) {
    positions ? StartPlayer() : OnRequestFailed(positions.error());
  }));
}

void LoadViewer::StartPlayer() {
  state_ = State::kRequesting;
  if (!player_) {
    const Runtime runtime = {loop_, downlink_ ? *downlink_ : context_.runtime.transport, context_.runtime.metrics,
                             context_.runtime.deleter};
    player_ = context_.service.CreatePlayer({runtime, session_, log_, *this});
  }
  player_->RequestStream();
}

void LoadViewer::OnRequestFailed(const ApiError& error) {
  if (error.code == ErrorCode::kResourceExhausted) {
    log_.RecordEvent("refused {}", error.message);
  } else if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout) {
    log_.RecordEvent("unavailable {}", error.message);
  } else {
    return OnError(error);
  }
  action_timer_->StartAfter(std::max(error.retry_after, kMinRetryDelay));
}

void LoadViewer::OnAdmitted(StreamId stream_id, std::optional<GroupIndex> group, UnitIndex unit) {
  state_ = State::kStarting;
  session_.stream_id = stream_id;
  session_.unit = unit;
  log_.RecordEvent("admitted {} {} {}", FormatId(stream_id), group ? std::to_string(*group) : "-", unit);
  if (!group && context_.workload.NeedsGroup(plan_)) FindGroup();
}

void LoadViewer::FindGroup() {
  context_.service.FindGroup(*session_.stream_id, session_lifetime_.Bind([this](const Result<GroupIndex>& group) {
    group ? log_.RecordEvent("group {}", *group) : group_timer_->StartAfter(kGroupLookupRetryDelay);
  }));
}

void LoadViewer::ScheduleRandomAction() {
  state_ = State::kPlaying;
  action_timer_->StartAfter(FromSeconds(random_.GenerateExponential(1 / context_.workload.action_rates().GetTotal())));
}

void LoadViewer::RunNextAction() {
  switch (state_) {
    case State::kListing:
    case State::kRequesting:
      return RequestStream();
    case State::kStarting:
    case State::kClosing:
      return;
    case State::kLeaving:
      return LeaveSession();
    case State::kPlaying:
      return RunRandomAction();
    case State::kPaused:
      log_.RecordEvent("unpause_request");
      state_ = State::kUnpausing;
      action_timer_->StartAfter(kMaxUnpauseWait);
      return player_->Unpause();
    case State::kUnpausing:
      return OnError({ErrorCode::kTimeout, fmt::format("an unpause has waited for {} s", ToSeconds(kMaxUnpauseWait))});
  }
}

void LoadViewer::RunRandomAction() {
  const ActionRates& rates = context_.workload.action_rates();
  const double choice = random_.GenerateUniform() * rates.GetTotal();
  if (choice < rates.seek) {
    StartSeek();
  } else if (choice < rates.seek + rates.pause) {
    log_.RecordEvent("pause");
    state_ = State::kPaused;
    action_timer_->StartAfter(kPauseDuration);
    player_->Pause();
  } else {
    LeaveSession();
  }
}

void LoadViewer::ScheduleScriptedAction() {
  if (script_index_ == plan_.script.size()) return;
  script_timer_->StartAt(context_.start_time + plan_.script[script_index_].time);
}

void LoadViewer::RunScriptedAction() {
  const ScriptedAction& action = plan_.script[script_index_++];
  ScheduleScriptedAction();
  const bool has_stream = state_ != State::kListing && state_ != State::kRequesting && state_ != State::kClosing;
  if (action.kind == ScriptedAction::Kind::kSeek && state_ == State::kPlaying) {
    StartSeek(action.seek_distance);
  } else if (action.kind == ScriptedAction::Kind::kReconnect && has_stream) {
    log_.RecordEvent("crash");
    player_.reset();
    state_ = State::kRequesting;
    action_timer_->StartAfter(0s);
  }
}

void LoadViewer::StartSeek(std::optional<Duration> distance) {
  const UnitIndex unit =
      distance ? std::min<int64_t>(session_.unit + (*distance / kGeneratedUnitDuration), session_.title.unit_count - 1)
               : random_.GenerateIndex(session_.title.unit_count);
  log_.RecordEvent("seek {}", unit);
  state_ = State::kStarting;
  player_->Seek(unit);
}

void LoadViewer::OnUnitPlaying(UnitIndex unit) {
  log_.RecordEvent("play {}", unit);
  session_.unit = unit;
  if (will_abandon_ && unit + 1 == session_.title.unit_count) {
    // At the end of the title, the player would report that it has stopped.
    state_ = State::kLeaving;
    action_timer_->StartAfter(0s);
  } else if (state_ == State::kStarting) {
    ScheduleRandomAction();
  }
}

void LoadViewer::OnUnpaused() {
  log_.RecordEvent("unpause");
  ScheduleRandomAction();
}

void LoadViewer::OnEnded() {
  log_.RecordEvent("end");
  EndSession(0s);
}

void LoadViewer::OnError(const Error& error) {
  log_.RecordEvent("error {}", error.message);
  EndSession(kMinRetryDelay);
}

}  // namespace stripecast
