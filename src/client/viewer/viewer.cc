#include "client/viewer/viewer.h"

#include <deque>

namespace stripecast {
namespace {

// Nodes sync positions every 500 ms. A unit shorter than this is synced at once, or a power loss could lose two.
constexpr Duration kShortUnitDuration = 1s;

class ViewerImpl final : public Viewer, private StreamObserver {
 public:
  ViewerImpl(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant, ViewerOptions options,
             ViewerObserver& observer)
      : loop_(runtime.loop),
        observer_(observer),
        retains_data_(options.retains_data),
        playhead_(grant.start_time),
        unit_end_timer_(loop_.CreateTimer([this] { PlayNextUnit(); })),
        session_(StreamSession::Open(runtime, grant, std::move(renew_grant), options.session, *this)) {}

  [[nodiscard]] const Timeline& GetTimeline() const override { return session_->GetTimeline(); }

  void Seek(Duration media_time) override {
    if (phase_ == Phase::kClosed) return;
    playhead_ = media_time;
    is_position_durable_ = false;
    if (phase_ != Phase::kOpening) BeginStartup();
    if (is_unpausing_) FinishUnpause();
  }

  void Pause() override {
    if (std::exchange(is_unpausing_, false) && phase_ != Phase::kClosed)
      return session_->SetPlayback(playhead_, PlaybackState::kPaused);
    if (std::exchange(is_paused_, true) || (phase_ != Phase::kInUnit && phase_ != Phase::kBetweenUnits)) return;
    if (phase_ == Phase::kInUnit) {
      playhead_ = std::min(playhead_ + (loop_.Now() - playhead_time_), GetTimeline().GetStartTime(next_unit_));
    }
    unit_end_timer_->Cancel();
    session_->SetPlayback(playhead_, PlaybackState::kPaused);
  }

  void Unpause() override {
    if (!is_paused_ || is_unpausing_ || phase_ == Phase::kClosed) return;
    const bool starts_clock = phase_ == Phase::kInUnit || (phase_ == Phase::kBetweenUnits && is_ready_);
    is_unpausing_ = starts_clock && !session_->RequestUnpause();
    if (!is_unpausing_) FinishUnpause();
  }

  void Close() override {
    phase_ = Phase::kClosed;
    unit_end_timer_->Cancel();
    session_->Close();
  }

 private:
  enum class Phase : uint8_t {
    kOpening,       // Waiting for the timeline.
    kStarting,      // Waiting until playback could survive a failover.
    kInUnit,        // The unit before next_unit_ is playing, or paused.
    kBetweenUnits,  // Stalled, or paused before the first frame.
    kClosed,
  };

  void OnOpened() override {
    BeginStartup();
    observer_.OnOpened();
  }

  void OnUnitReceived(const ReceivedUnit& unit) override {
    buffered_units_.push_back(unit);
    buffered_units_.back().arrival_time = loop_.Now();  // It could not have played before it was verified.
    if (!retains_data_) buffered_units_.back().data = {};
    observer_.OnUnitReceived(unit);
  }

  void OnReadyToPlay() override {
    is_ready_ = true;
    if (is_unpausing_) return FinishUnpause();
    if (phase_ == Phase::kBetweenUnits) ContinueBetweenUnits();
    if (phase_ == Phase::kStarting) TryFinishStartup();
  }

  void OnPositionDurable() override {
    is_position_durable_ = true;
    observer_.OnPositionDurable();
    if (phase_ == Phase::kStarting) TryFinishStartup();
  }

  void OnUnitHedged(UnitIndex unit, SlotIndex late_slot) override { observer_.OnUnitHedged(unit, late_slot); }
  void OnSlotExcluded(SlotIndex slot, std::string_view reason) override { observer_.OnSlotExcluded(slot, reason); }
  void OnSlotReturned(SlotIndex slot) override { observer_.OnSlotReturned(slot); }
  void OnMoved(GroupIndex group) override { observer_.OnMoved(group); }
  void OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) override {
    observer_.OnBytesDiscarded(unit, byte_count, is_corrupt);
  }

  void OnError(const Error& error) override {
    phase_ = Phase::kClosed;
    unit_end_timer_->Cancel();
    observer_.OnError(error);
  }

  void BeginStartup() {
    phase_ = Phase::kStarting;
    unit_end_timer_->Cancel();
    buffered_units_.clear();
    next_unit_ = GetTimeline().FindUnit(playhead_);
    is_ready_ = false;
    playhead_ = GetTimeline().GetStartTime(next_unit_);
    session_->Seek(next_unit_, /*needs_pre_roll=*/true);
    session_->SetPosition(next_unit_, !is_position_durable_);
  }

  void FinishUnpause() {
    is_paused_ = is_unpausing_ = false;
    if (phase_ == Phase::kInUnit) StartClock();
    if (phase_ == Phase::kBetweenUnits) ContinueBetweenUnits();
    observer_.OnUnpaused();
  }

  void TryFinishStartup() {
    if (!is_ready_ || !is_position_durable_) return;
    phase_ = Phase::kBetweenUnits;
    ContinueBetweenUnits();
  }

  void ContinueBetweenUnits() {
    if (is_paused_ || !is_ready_) {
      return session_->SetPlayback(playhead_, is_paused_ ? PlaybackState::kPaused : PlaybackState::kStalled);
    }
    unit_end_timer_->StartAfter(Duration::zero());
  }

  void StartClock() {
    playhead_time_ = loop_.Now();
    session_->SetPlayback(playhead_, PlaybackState::kPlaying);
    unit_end_timer_->StartAt(GetUnitEndTime());
  }

  [[nodiscard]] TimePoint GetUnitEndTime() const {
    return playhead_time_ + (GetTimeline().GetStartTime(next_unit_) - playhead_);
  }

  void PlayNextUnit() {
    if (next_unit_ == GetTimeline().unit_count()) {
      Close();
      return observer_.OnEnded();
    }
    const Phase phase = phase_;
    observer_.OnUnitDue();
    if (is_paused_ || phase_ != phase) return;
    // On a busy loop, a unit can arrive after its deadline but before the timer of that deadline runs.
    if (buffered_units_.empty() ||
        (phase_ == Phase::kInUnit && buffered_units_.front().arrival_time > GetUnitEndTime())) {
      phase_ = Phase::kBetweenUnits;
      is_ready_ = false;
      playhead_ = GetTimeline().GetStartTime(next_unit_);
      ContinueBetweenUnits();
      return observer_.OnStall(next_unit_);
    }
    const ReceivedUnit unit = std::move(buffered_units_.front());
    buffered_units_.pop_front();
    if (unit.is_pre_roll) {
      ContinueBetweenUnits();
      return observer_.OnUnitPlaying(unit);
    }
    session_->SetPosition(unit.index, GetTimeline().GetDuration(unit.index) < kShortUnitDuration);
    ++next_unit_;
    const bool is_clock_stopped = std::exchange(phase_, Phase::kInUnit) == Phase::kBetweenUnits;
    if (is_clock_stopped) playhead_time_ = loop_.Now();
    unit_end_timer_->StartAt(GetUnitEndTime());
    observer_.OnUnitPlaying(unit);
    // The time that the observer takes to show the first frame does not shorten the unit.
    if (is_clock_stopped && phase_ == Phase::kInUnit && !is_paused_) StartClock();
  }

  EventLoop& loop_;
  ViewerObserver& observer_;
  bool retains_data_;
  Phase phase_ = Phase::kOpening;
  bool is_paused_ = false;
  bool is_unpausing_ = false;        // Still paused; see StreamSession::RequestUnpause.
  bool is_ready_ = false;            // See OnReadyToPlay.
  bool is_position_durable_ = true;  // A head-end stores the first position before it issues a grant.
  Duration playhead_;                // While a unit plays, its value at playhead_time_.
  TimePoint playhead_time_;
  UnitIndex next_unit_ = 0;  // The next unit to show.
  std::deque<ReceivedUnit> buffered_units_;
  std::unique_ptr<Timer> unit_end_timer_;
  std::unique_ptr<StreamSession> session_;
};

}  // namespace

std::unique_ptr<Viewer> Viewer::Start(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                      ViewerOptions options, ViewerObserver& observer) {
  return std::make_unique<ViewerImpl>(runtime, grant, std::move(renew_grant), options, observer);
}

}  // namespace stripecast
