#include "tools/load/segment_service.h"

#include <map>

#include "tools/load/segment_download.h"

namespace stripecast {
namespace {

constexpr UnitIndex kBufferUnitCount = kViewerBuffer / kGeneratedUnitDuration;

// Supports Pause only while it plays or stalls, and Seek only while it is not paused, which is all that LoadViewer
// does.
class SegmentViewer final : public Viewer {
 public:
  SegmentViewer(Runtime runtime, const SegmentStore& store, std::vector<int>& active_request_counts,
                const GeneratedTitle& title, ViewerObserver& observer)
      : loop_(runtime.loop),
        store_(store),
        title_(title),
        observer_(observer),
        pool_(runtime, store, active_request_counts),
        unit_end_timer_(loop_.CreateTimer([this] { PlayNextUnit(); })) {
    for (UnitIndex unit = 0; unit < title.unit_count; ++unit) timeline_.AddUnit(kGeneratedUnitDuration, true);
  }

  [[nodiscard]] const Timeline& GetTimeline() const override { return timeline_; }

  void Seek(Duration media_time) override {
    Close();
    next_requested_ = next_received_ = next_played_ = timeline_.FindUnit(media_time);
    is_waiting_ = true;
    RequestUnits(next_played_ + 1);
  }

  void Pause() override {
    paused_remainder_ = std::max(unit_end_time_ - loop_.Now(), Duration::zero());
    is_waiting_ = false;
    unit_end_timer_->Cancel();
  }

  void Unpause() override {
    unit_end_timer_->StartAt(unit_end_time_ = loop_.Now() + paused_remainder_);
    observer_.OnUnpaused();
  }

  void Close() override {
    downloads_.clear();
    unordered_units_.clear();
    unit_end_timer_->Cancel();
  }

 private:
  void RequestUnits(UnitIndex end_unit) {
    for (; next_requested_ < std::min(end_unit, title_.unit_count); ++next_requested_) {
      downloads_.try_emplace(next_requested_, loop_, store_, pool_, title_, next_requested_,
                             [this, unit = next_requested_](const Buffer& data) { ReceiveUnit(unit, data); });
    }
  }

  void ReceiveUnit(UnitIndex unit, const Buffer& data) {
    downloads_.erase(unit);
    unordered_units_[unit] = {unit, data, ComputeChecksum(data.span()), loop_.Now()};
    for (; unordered_units_.contains(next_received_); ++next_received_) {
      observer_.OnUnitReceived(unordered_units_.extract(next_received_).mapped());
    }
    if (is_waiting_ && next_received_ > next_played_) {
      unit_end_time_ = loop_.Now();
      PlayNextUnit();
    }
  }

  void PlayNextUnit() {
    if (next_played_ == title_.unit_count) return observer_.OnEnded();
    RequestUnits(next_played_ + kBufferUnitCount);
    is_waiting_ = next_played_ == next_received_;
    if (is_waiting_) return observer_.OnStall(next_played_);
    unit_end_timer_->StartAt(unit_end_time_ += kGeneratedUnitDuration);
    observer_.OnUnitPlaying({.index = next_played_++});
  }

  EventLoop& loop_;
  const SegmentStore& store_;
  GeneratedTitle title_;
  ViewerObserver& observer_;
  Timeline timeline_;
  ServerPool pool_;
  std::map<UnitIndex, SegmentDownload> downloads_;
  std::map<UnitIndex, ReceivedUnit> unordered_units_;  // Complete, but behind a unit that is not.
  UnitIndex next_requested_ = 0;
  UnitIndex next_received_ = 0;
  UnitIndex next_played_ = 0;
  bool is_waiting_ = false;  // Playback continues as soon as next_played_ arrives.
  TimePoint unit_end_time_;
  Duration paused_remainder_{};
  std::unique_ptr<Timer> unit_end_timer_;
};

class SegmentService final : public VideoService {
 public:
  SegmentService(EventLoop& loop, const SegmentStore& store)
      : loop_(loop), store_(store), active_request_counts_(store.servers.size()) {}

  void AdmitStream(const AdmissionRequest& request, Callback<AdmissionResult> done) override {
    Admission admission;
    admission.start_time = request.start_time;
    loop_.Post(std::bind_front(std::move(done), admission));
  }

  void ResumeStream(StreamId /*id*/, Callback<AdmissionResult> done) override {
    const ApiError error = {{ErrorCode::kNotFound, "a segment store keeps no positions"}};
    loop_.Post(std::bind_front(std::move(done), std::unexpected(error)));
  }

  std::unique_ptr<Viewer> StartViewer(Runtime runtime, const GeneratedTitle& title, const StreamGrant& grant,
                                      ViewerObserver& observer) override {
    auto viewer = std::make_unique<SegmentViewer>(runtime, store_, active_request_counts_, title, observer);
    viewer->Seek(grant.start_time);
    return viewer;
  }

 private:
  EventLoop& loop_;
  const SegmentStore& store_;
  std::vector<int> active_request_counts_;
};

}  // namespace

std::unique_ptr<VideoService> CreateSegmentService(EventLoop& loop, const SegmentStore& store) {
  return std::make_unique<SegmentService>(loop, store);
}

}  // namespace stripecast
