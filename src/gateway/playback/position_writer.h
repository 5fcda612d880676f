#pragma once

#include "gateway/playback/player_report.h"
#include "gateway/playback/stream_access.h"

namespace stripecast {

// Stores the reports of one playback's player on the nodes.
//
// A report's PositionVersion orders it among those that other gateways store. A numbered report's follows from its
// number. Any other report is the latest for as long as its connection is open, so it gets a generation above all that
// a read quorum has, and is sent again if a node shows a higher one. The same holds for the sequence of an estimate, as
// long as this gateway has the player's latest request. Not thread-safe.
class PositionWriter {
 public:
  // The referents must outlive the writer.
  PositionWriter(EventLoop& loop, uint64_t playback_epoch, StreamAccess& access, RequestWaiter& waiter)
      : loop_(loop), playback_epoch_(playback_epoch), access_(access), waiter_(waiter) {}

  // Returns whether this gateway or the nodes have a report that the player has sent after `report`.
  [[nodiscard]] bool IsOutdated(const PlayerReport& report) const;
  // Returns the state of the latest report that this gateway or the nodes have, if there is any.
  [[nodiscard]] std::optional<PlayerState> GetPlayerState() const;
  // Returns that of this gateway's latest report, unless the nodes have shown a later one.
  [[nodiscard]] std::optional<ViewerPosition> GetPosition() const;
  [[nodiscard]] const std::optional<PlayerReport>& latest_report() const { return latest_report_; }

  // Makes `report` the latest, unless it is outdated.
  void AddReport(const PlayerReport& report);
  // Sends the latest report. Unless the player has merely played on, it waits until a quorum has that on disk. Returns
  // false if the caller must get a lease and try again. Requires a lease.
  Task<bool> StoreLatestReport(RequestScope scope, const Rendition& rendition);
  // The same for the mere fact that the ticket is used.
  Task<bool> StoreUse(RequestScope scope);
  // Stores whether a player without reports has just fetched the last video segment.
  void StoreDownloadState(bool has_finished);
  // Stores a lower bound of the position that a player without reports had at `time`.
  void StoreEstimate(Duration presentation_time, TimePoint time, const Rendition& rendition);
  // Sends the latest estimate again if the nodes have dropped it for one that another gateway has stored earlier.
  void RepeatDroppedEstimate();
  // Lets the nodes estimate the viewing of a player without reports. The arguments are those of a ViewingSample.
  void StoreDownload(proto::ViewingSample::Kind kind, Duration end_time, Duration duration);
  // Makes the next report wait for a quorum, because another gateway may have stored one.
  void ForgetProgress() {
    progress_ = {};
    has_finished_download_.reset();
    estimated_unit_.reset();
    estimate_.reset();
  }

 private:
  Task<bool> AwaitQuorum(RequestScope scope, uint64_t position_id);
  // Returns a PlayerPosition.download_sequence above all that this gateway has sent or seen, for a request at `time`.
  uint64_t AllocateDownloadSequence(TimePoint time);
  void SendEstimate(bool is_durable);

  EventLoop& loop_;
  uint64_t playback_epoch_;
  StreamAccess& access_;
  RequestWaiter& waiter_;
  std::optional<PlayerReport> latest_report_;
  uint64_t sent_generation_ = 0;
  uint64_t sent_ticket_epoch_ = 0;
  UnitIndex sent_unit_ = 0;
  ProgressDetector progress_;
  std::optional<bool> has_finished_download_;
  std::optional<UnitIndex> estimated_unit_;
  TimePoint estimate_time_;
  std::optional<proto::PlayerPosition> estimate_;  // The latest that was sent.
  uint64_t download_sequence_ = 0;
};

}  // namespace stripecast
