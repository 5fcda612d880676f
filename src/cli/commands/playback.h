#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cli/commands/output_stream.h"
#include "client/viewer/viewer.h"
#include "media/mp4/offset_rebaser.h"
#include "protocol/api_error.h"

namespace stripecast {

// Plays one stream into an OutputStream. Each unit is written, on a worker, as it starts to play. The stream pauses
// until the previous unit is written, so a blocked reader costs neither a stall nor memory, and a resume skips nothing.
// Destruction closes the stream and keeps its position.
class Playback final : private ViewerObserver {
 public:
  using EventHandler = std::function<void(const Json& event)>;

  // `done` runs when the stream has ended and all that was played is written, or when a write has failed.
  Playback(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant, const std::string& output_path,
           EventHandler on_event, Completion<> done);
  ~Playback() override;

 private:
  void OnUnitDue() override;
  void OnUnitPlaying(const ReceivedUnit& unit) override;
  void OnStall(UnitIndex unit) override;
  void OnEnded() override { EndStream({}); }
  void OnError(const Error& error) override { EndStream(std::unexpected(error)); }

  void WriteBatch();
  void HandleWriteResult(Result<> result);
  void EndStream(Result<> result);

  EventLoop& loop_;
  std::shared_ptr<OutputStream> output_;
  EventHandler on_event_;
  Completion<> done_;
  std::vector<Buffer> next_batch_;  // A unit with its init segment and pre-roll.
  bool is_writing_ = false;
  std::optional<OffsetRebaser> rebaser_;  // Set if the output skips the first units.
  bool has_started_ = false;
  Result<> stream_result_;
  std::unique_ptr<Viewer> viewer_;  // Null after the end of the stream.
  Lifetime lifetime_;
};

}  // namespace stripecast
