#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "node/membership/membership.h"
#include "node/node_context.h"
#include "protocol/catalog.pb.h"
#include "protocol/stream_record.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// Of two reports of one stream, the higher (ticket.resume_epoch, generation, sequence) wins.
struct PositionReport {
  uint64_t generation = 0;
  uint64_t sequence = 0;
  // The start of the unit that is playing. Without it, the stored position stays.
  std::optional<Duration> media_time = Duration();
  std::optional<PositionVersion> version;  // Of `media_time`; see proto::ViewerPosition.
  bool is_paused = false;                  // By the user; a stall or a seek is no pause.
  bool is_closed = false;                  // The viewer has left, so its reservation ends.
  proto::DownloadState download_state = proto::DOWNLOAD_STATE_NONE;
  uint32_t prefetch_depth = 0;  // Only of a gateway's player.
  // The mirror level that the viewer uses from now on. It exceeds the ticket's after the replica has gained layers.
  uint32_t mirror_level = 0;
  // When the playhead was, or would have been, at media time 0. Set by the report with which playback begins or
  // continues.
  std::optional<TimePoint> new_phase;
  std::optional<proto::ViewingSample> sample;
};

// Identifies one attached viewer connection.
enum class AttachmentId : uint32_t {};

// A node's part in tracking streams: the position log, the fences against stale tickets, and the reports from which the
// group's owner derives reservations.
class PositionService {
 public:
  // Learns of the changes that may fence a ticket.
  class FenceObserver {
   public:
    virtual ~FenceObserver() = default;
    // It may run inside any call to the service, and must not change a record or an attachment.
    virtual void OnFenceChanged(StreamId id) = 0;
    // The owner's write of these revoked streams is acknowledged only after `done`, which may run inside the call.
    virtual void RecallLeases(std::vector<StreamId> ids, Callback<> done) = 0;
  };

  // Starts recovery. Viewers may be attached once `done` has succeeded. `stamp` is the node's catalog stamp, and must
  // outlive the service.
  static std::unique_ptr<PositionService> Open(NodeContext context, Membership& membership,
                                               const proto::CatalogStamp& stamp, Completion<> done);
  virtual ~PositionService() = default;

  // False while the node copies its group's records to a new disk. Its slot must not count as rebuilt until then.
  [[nodiscard]] virtual bool HasCopiedRecords() const = 0;
  // Returns NodeStatus.position_copy_error.
  [[nodiscard]] virtual std::string DescribeCopyFailure() const = 0;
  // True from the detection of a restore from a backup until the node has caught up with its group.
  [[nodiscard]] virtual bool HasRestoredLog() const = 0;
  // From this time on, the node may lack an acknowledged revocation, and must send no media to viewers. It normally
  // advances twice a second; see PeerLeases.
  [[nodiscard]] virtual TimePoint GetLeaseEndTime() const = 0;
  // Fails with kUnavailable once that time has come.
  [[nodiscard]] virtual Result<> CheckLease() const = 0;

  // Registers a viewer connection whose ticket has a valid signature. Fails with kPermissionDenied if the stream was
  // revoked or resumed by another viewer, which is final, and with kStaleTicket if its reservation has ended,
  // so that the ticket needs renewal.
  virtual Result<AttachmentId> AttachViewer(const proto::Ticket& ticket) = 0;
  // Fails as AttachViewer does if only the archive has the record that fences `ticket`. Send no media before it has
  // succeeded. `done` runs inside the call unless that needs a disk read.
  virtual void CheckArchivedFence(const proto::Ticket& ticket, Completion<> done) = 0;
  // Logs StreamRecord.used_epoch within 500 ms, as RecordPosition also does. Call it before any media is sent.
  virtual void RecordUse(AttachmentId id, const proto::Ticket& ticket) = 0;
  // Called once for each successful AttachViewer, and for each AttachRequester.
  virtual void DetachViewer(AttachmentId id) = 0;

  // A unit request carries no report, so its ticket stays valid after a renewal or a takeover while the stream has a
  // reservation on the ticket's replica. With that rule, these two fail like AttachViewer and CheckArchivedFence.
  [[nodiscard]] virtual Result<> CheckUnitFence(const proto::Ticket& ticket) const = 0;
  virtual void CheckArchivedUnitFence(const proto::Ticket& ticket, Completion<> done) = 0;
  // Registers a stream that requests units, which keeps its reservation as a playing viewer's connection does. The
  // attachment serves all tickets of the stream, so the caller learns of a fence only from CheckUnitFence.
  virtual AttachmentId AttachRequester(const proto::Ticket& ticket) = 0;
  // Tells the owner a requester's PositionReport::new_phase.
  virtual void RecordPhase(AttachmentId id, TimePoint phase) = 0;

  // Returns the lowest generation that outranks the stored report of the attachment's ticket, or 0 if that report is
  // not after the one with `generation` and `sequence`.
  [[nodiscard]] virtual uint64_t GetMinGeneration(AttachmentId id, uint64_t generation, uint64_t sequence) const = 0;
  // Logs `report` within 500 ms. With `on_durable`, which may be empty, it syncs at once and then completes.
  // `ticket` is that of the attachment.
  virtual void RecordPosition(AttachmentId id, const proto::Ticket& ticket, const PositionReport& report,
                              Completion<> on_durable) = 0;

  // Logs the report of a gateway's player like RecordPosition, unless the stored one has at least its `version`, which
  // alone orders it. Every ticket of the stream's viewer in this group may do so, also without a reservation. A report
  // without `media_time` stores the use, and by its `sequence` the download state of a player without reports.
  virtual void RecordPlayerReport(const proto::Ticket& ticket, PositionReport report, Completion<> on_durable) = 0;
  // Returns null unless the record is in memory. Any change invalidates the result.
  [[nodiscard]] virtual const proto::StreamRecord* FindRecord(StreamId id) const = 0;

  // Returns the successor of `ticket`, which has a valid signature, if its stream has just moved to another group.
  [[nodiscard]] virtual std::optional<proto::Redirect> FindRedirect(const proto::Ticket& ticket) const = 0;

  // `observer` may be null.
  virtual void SetFenceObserver(FenceObserver* observer) = 0;
  // `handler(stream, resume_epoch, error)` must disconnect the stream's viewers with that epoch or a lower one. The
  // error codes are those of AttachViewer, and kUnavailable. It never runs inside a call to this class.
  virtual void SetEvictionHandler(Callback<StreamId, uint64_t, Error> handler) = 0;
};

}  // namespace stripecast
