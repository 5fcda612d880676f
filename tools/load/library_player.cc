#include "tools/load/library_player.h"

#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "tools/load/media/sample_reader.h"

namespace stripecast {
namespace {

class LibraryPlayer final : public Player, private ViewerObserver {
 public:
  LibraryPlayer(const PlayerContext& context, HeadendClient& headends)
      : runtime_(context.runtime),
        session_(context.session),
        log_(context.log),
        observer_(context.observer),
        api_(headends) {}

  void RequestStream() override {
    auto on_answer = lifetime_.Bind([this](const AdmissionResult& admission) { HandleAnswer(admission); });
    if (session_.stream_id) return api_.ResumeStream(*session_.stream_id, std::move(on_answer));
    api_.AdmitStream({.title = session_.title.GetName(),
                      .start_time = session_.unit * kGeneratedUnitDuration,
                      .account = session_.account,
                      .idempotency_key = session_.idempotency_key,
                      .max_streams = session_.max_streams},
                     std::move(on_answer));
  }

  void Seek(UnitIndex unit) override { viewer_->Seek(unit * kGeneratedUnitDuration); }
  void Pause() override { viewer_->Pause(); }
  void Unpause() override { viewer_->Unpause(); }
  void Close(Callback<bool> done) override {
    if (viewer_) viewer_->Close();
    done(true);
  }

 private:
  void HandleAnswer(const AdmissionResult& admission) {
    if (!admission) return observer_.OnRequestFailed(admission.error());
    observer_.OnAdmitted(admission->stream_id, admission->group.group(),
                         admission->start_time / kGeneratedUnitDuration);
    viewer_ = Viewer::Start(runtime_, *admission, api_.CreateGrantRenewer(), {.retains_data = false}, *this);
  }

  void OnOpened() override { reader_.AppendBytes(AsBytes(viewer_->GetTimeline().init_segment())); }

  void OnUnitReceived(const ReceivedUnit& unit) override {
    UnitReceipt receipt = {unit.index, runtime_.loop.Now() - unit.arrival_time, unit.is_reconstructed};
    if (session_.title.layout.is_mp4) {
      reader_.AppendBytes(unit.data.span());
      const Result<TrackDigests> digests = reader_.TakeDigests();
      digests ? receipt.tracks.assign(digests->begin(), digests->end())
              : log_.RecordEvent("malformed unit {}: {}", unit.index, digests.error().message);
    }
    if (receipt.tracks.empty()) receipt.tracks = {{0, {.length = unit.data.size(), .checksum = unit.checksum}}};
    RecordReceipt(log_, receipt);
  }

  void OnUnitPlaying(const ReceivedUnit& unit) override { observer_.OnUnitPlaying(unit.index); }
  void OnUnpaused() override { observer_.OnUnpaused(); }
  void OnStall(UnitIndex unit) override { log_.RecordEvent("stall {}", unit); }
  void OnSlotExcluded(SlotIndex slot, std::string_view reason) override {
    log_.RecordEvent("exclude {} {}", slot, reason);
  }
  void OnSlotReturned(SlotIndex slot) override { log_.RecordEvent("return {}", slot); }
  void OnMoved(GroupIndex group) override { log_.RecordEvent("move {}", group); }
  void OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) override {
    log_.RecordEvent("discard {} {} {:d}", unit, byte_count, is_corrupt);
  }

  // After each of these two, the stream needs no Close. `error` may belong to the viewer.
  void OnEnded() override {
    const std::unique_ptr<Viewer> viewer = std::move(viewer_);
    observer_.OnEnded();
  }
  void OnError(const Error& error) override {
    const std::unique_ptr<Viewer> viewer = std::move(viewer_);
    observer_.OnError(error);
  }

  Runtime runtime_;
  const SessionPlan& session_;
  const SessionLog& log_;
  PlayerObserver& observer_;
  StreamApi api_;
  SampleReader reader_{session_.title.layout};
  std::unique_ptr<Viewer> viewer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Player> CreateLibraryPlayer(const PlayerContext& context, HeadendClient& headends) {
  return std::make_unique<LibraryPlayer>(context, headends);
}

}  // namespace stripecast
