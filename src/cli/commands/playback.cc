#include "cli/commands/playback.h"

#include "base/exceptions.h"

namespace stripecast {

Playback::Playback(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant, const std::string& output_path,
                   EventHandler on_event, Completion<> done)
    : loop_(runtime.loop),
      output_(std::make_shared<OutputStream>(output_path)),
      on_event_(std::move(on_event)),
      done_(std::move(done)),
      viewer_(Viewer::Start(runtime, grant, std::move(renew_grant), {}, *this)) {
  next_batch_.emplace_back();  // An empty write opens the output.
  WriteBatch();
}

Playback::~Playback() {
  if (viewer_) viewer_->Close();
}

void Playback::OnUnitDue() {
  if (is_writing_) viewer_->Pause();
}

void Playback::OnUnitPlaying(const ReceivedUnit& unit) {
  if (!std::exchange(has_started_, true) && unit.index != 0) {
    next_batch_.push_back(Buffer::CopyFrom(AsBytes(viewer_->GetTimeline().init_segment())));
    rebaser_.emplace(viewer_->GetTimeline().init_segment());
  }
  next_batch_.push_back(rebaser_ ? rebaser_->RebaseUnit(unit.data) : unit.data);
  if (unit.is_pre_roll) return;
  WriteBatch();
  on_event_({{"event", "unit"}, {"index", unit.index}});
}

void Playback::OnStall(UnitIndex /*unit*/) { on_event_({{"event", "stall"}}); }

void Playback::WriteBatch() {
  is_writing_ = true;
  auto result = std::make_shared<Result<>>();
  auto write_batch = [result, output = output_, batch = std::exchange(next_batch_, {})] {
    *result = CatchError([&] {
      for (const Buffer& buffer : batch) output->Write(buffer.span());
    });
  };
  loop_.RunOnWorker(std::move(write_batch), lifetime_.Bind([this, result] { HandleWriteResult(*result); }));
}

void Playback::HandleWriteResult(Result<> result) {
  if (!result) return done_(std::move(result));  // is_writing_ stays set, so nothing is written after the failure.
  is_writing_ = false;
  viewer_ ? viewer_->Unpause() : done_(stream_result_);
}

void Playback::EndStream(Result<> result) {
  stream_result_ = std::move(result);
  viewer_.reset();
  if (!is_writing_) done_(stream_result_);
}

}  // namespace stripecast
