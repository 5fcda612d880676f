#include "headend/streams/stream_transition.h"

#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "headend/accounts/account_streams.h"
#include "headend/admission/reservation_tracker.h"
#include "headend/streams/move_origin.h"
#include "headend/streams/stream_router.h"
#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;
using enum StreamAction;

// How a granted ticket relates to the stream's previous one.
enum class Succession : uint8_t { kSameTicket, kSameViewer, kNewViewer };

// Puts the stream under the revocations of the signed URL of `request`, besides that of the URL which started it.
void AdoptUrl(const proto::ViewerRequest& request, proto::Ticket& ticket) {
  if (request.link_id() != ticket.link_id() && !ticket.has_first_link_id()) ticket.set_first_link_id(ticket.link_id());
  ticket.set_link_id(request.link_id());
  if (request.issue_unix_ms() != 0) ticket.set_issue_unix_ms(std::min(ticket.issue_unix_ms(), request.issue_unix_ms()));
}

void AdoptViewer(const proto::ViewerRequest& request, proto::StreamRecord& record) {
  AdoptUrl(request, *record.mutable_ticket());
  record.mutable_ticket()->set_delivery(request.delivery());
  if (request.has_end_unix_s()) record.mutable_ticket()->set_end_unix_s(request.end_unix_s());
  if (request.has_max_height()) record.mutable_ticket()->set_max_height(request.max_height());
  if (RequestsUnits(request)) record.mutable_ticket()->clear_has_prefix_xor();
  proto::StreamViewer& viewer = *record.mutable_viewer();
  viewer.set_start_epoch(request.start_epoch());
  viewer.set_audio(request.audio());
  if (!request.audio_choice().empty()) viewer.set_audio_choice(request.audio_choice());
  viewer.clear_has_several_holders();
  if (request.has_max_streams() && !record.ticket().account().empty()) viewer.set_max_streams(request.max_streams());
}

// Raises the record's resume epoch to just below that of a new viewer's first ticket, and ends all earlier viewers.
// The epoch follows the clock, as the ticket's will, so that the value after an evicted viewer's epoch is not accepted.
void StartViewerEpoch(WallTime now, proto::StreamRecord& record) {
  record.set_viewer_epoch(GetNextEpoch(record.ticket().resume_epoch(), now));
  record.mutable_ticket()->set_resume_epoch(record.viewer_epoch() - 1);
}

// Decides on one admission, resume or renewal of an existing stream.
class GrantDecision {
 public:
  GrantDecision(proto::StreamRecord record, const OwnerState& owner) : record_(std::move(record)), owner_(owner) {
    // The records of earlier releases derive these from times that a new ticket or viewer changes.
    viewer_.set_min_revocation_epoch(GetMinRevocationEpoch(record_));
    viewer_.set_start_epoch(GetStartEpoch(record_));
    if (ticket_.account().empty()) return;
    ticket_.set_issue_unix_ms(GetTicketIssueTime(ticket_));
    record_.set_used_start_epoch(GetUsedStartEpoch(record_));
  }

  Result<Transition> Admit(const Operation::Admit& admit) {
    // The id covers the rendition too, but a resume may have changed that since.
    if (admit.account() != ticket_.account() || admit.title_id() != ticket_.title_id())
      return MakeError(ErrorCode::kAlreadyExists, "idempotency_key collides with another stream; use another key");
    const proto::ViewerRequest& request = admit.viewer();
    if (const auto checked = CheckAccess(request); !checked) return ForwardError(checked);
    if (request.request_id() != 0 && request.request_id() == viewer_.admission_id())
      return Repeat(request, "admission_id");

    const bool has_rendition = IsAdaptive(request) ? IsAdaptive(ticket_) : admit.rendition() == ticket_.rendition();
    ChooseReservation(/*needs_other=*/!has_rendition || ChangesPrice(request));
    const bool is_same_viewer = IsTicketCurrent() && request.delivery() == ticket_.delivery() &&
                                request.link_id() == ticket_.link_id() &&
                                request.end_unix_s() == ticket_.end_unix_s() &&
                                (request.audio_choice().empty() || request.audio_choice() == viewer_.audio_choice());
    if (is_same_viewer && record_.sequence() == 0) return Grant(Succession::kSameTicket);
    viewer_.set_admission_id(request.request_id());
    if (is_same_viewer) {
      // Each process numbers its reports from 0, so two must not share an epoch that has any. The earlier one renews.
      viewer_.set_has_several_holders(true);
      return Grant(Succession::kSameViewer);
    }
    if (reservation_action_ != kReissue) ticket_.set_rendition(admit.rendition());
    viewer_.set_superseded_request_id(viewer_.resume_id());
    return StartViewer(request);
  }

  Result<Transition> Resume(const Operation::Resume& resume) {
    const proto::ViewerRequest& request = resume.viewer();
    if (const auto checked = CheckAccess(request); !checked) return ForwardError(checked);
    if (request.request_id() != 0 && request.request_id() == viewer_.resume_id()) return Repeat(request, "sequence");
    if (resume.viewer_epoch() != 0 && resume.viewer_epoch() < record_.viewer_epoch()) {
      return MakeError(ErrorCode::kSupersededRequest,
                       "another request has resumed stream {}: its viewer_epoch is {}, not {}", FormatStreamId(),
                       record_.viewer_epoch(), resume.viewer_epoch());
    }
    // A viewer may fetch every track of its ticket, so a gateway cannot leave out those that it has no capacity for.
    const bool has_other_limit =
        resume.has_max_rendition() && HasTracks(ticket_) && resume.max_rendition() != ticket_.rendition();
    ChooseReservation(/*needs_other=*/ChangesPrice(request) || has_other_limit ||
                      (!HasTracks(ticket_) && request.audio() == proto::StreamViewer::ANY_RENDITION &&
                       viewer_.audio() != proto::StreamViewer::ANY_RENDITION));
    viewer_.set_resume_id(request.request_id());
    viewer_.set_superseded_request_id(viewer_.admission_id());
    return StartViewer(request);
  }

  Result<Transition> Renew(const Operation::Renew& renew) {
    if (const auto checked = CheckViewerEpoch(record_, renew.resume_epoch()); !checked) return ForwardError(checked);
    // The record of a restored stream has the epoch of its last ticket only as the released one.
    if (renew.resume_epoch() > std::max(ticket_.resume_epoch(), record_.released_epoch())) {
      // The record of another group is its shard's copy, which may lack that group's latest ticket.
      return MakeError(ticket_.group() == owner_.group ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                       "no known grant of stream {} has the resume_epoch {}", FormatStreamId(), renew.resume_epoch());
    }
    const PositionVersion stored = GetPositionVersion(record_);
    if (renew.has_report_sequence() && stored.epoch == renew.resume_epoch() && stored.sequence == 0 &&
        stored > GetReportVersion(renew.resume_epoch(), renew.report_sequence())) {
      return MakeError(ErrorCode::kAlreadyExists, "stream {} has a report with a higher sequence", FormatStreamId());
    }
    // A record of 0.2.0 lacks its URL's issue time, so only the request shows that a revocation covers it.
    proto::ViewerRequest url;
    url.set_issue_unix_ms(renew.issue_unix_ms());
    if (!CheckAccess(url)) return Transition{{kRevoke, kReject}, std::move(record_)};
    // The polls may have reported a close since the record was read.
    const bool has_just_ended = HasReservation(record_, owner_.group) && owner_.reservation == nullptr;
    const bool is_restart =
        !IsStreamActive(record_) || has_just_ended || (viewer_.is_stopping() && !renew.is_stopping());
    if (is_restart && renew.has_stopped_epoch() && renew.stopped_epoch() != ticket_.resume_epoch()) {
      return MakeError(ErrorCode::kSupersededRequest,
                       "stream {} has stopped with resume_epoch {}, not stopped_epoch {}", FormatStreamId(),
                       ticket_.resume_epoch(), renew.stopped_epoch());
    }

    is_stopping_ = renew.is_stopping();
    // The viewer has lost its group before that could redirect it.
    const bool has_missed_move = MayOriginHaveLaterPosition(record_) && renew.resume_epoch() < ticket_.resume_epoch();
    if (ticket_.group() != owner_.group || has_missed_move) AdoptPosition(renew);
    ChooseReservation(/*needs_other=*/renew.scope() >= Operation::Renew::REPLICAS);
    // Only an unavailable group leaves an active stream to another one.
    if (!is_restart && ticket_.group() != owner_.group) reservation_action_ = kMove;
    if (renew.scope() == Operation::Renew::EXPIRY) {
      const bool is_other_holder = viewer_.has_several_holders() && !IsAdaptive(ticket_) && record_.sequence() > 0 &&
                                   renew.resume_epoch() < ticket_.resume_epoch();
      return Grant(is_other_holder ? Succession::kSameViewer : Succession::kSameTicket);
    }
    // A takeover's player is playing and cannot wait, so its handshakes only delay later starts and resumes.
    if (reservation_action_ == kReissue) actions_.push_back(kCountResume);
    return Grant(Succession::kSameViewer);
  }

  Transition Move() {
    if (record_.is_revoked()) return {{kRevoke}, std::move(record_)};
    // The viewer may have left since the owner chose its stream.
    if (owner_.reservation == nullptr || !HasReservation(record_, owner_.group) || viewer_.is_stopping() ||
        owner_.reservation->resume_epoch != ticket_.resume_epoch()) {
      return {{}, std::move(record_)};
    }
    reservation_action_ = kMove;
    return Grant(Succession::kSameViewer);
  }

 private:
  // The viewer's position replaces that of the shard's copy, unless the copy has a later report.
  void AdoptPosition(const Operation::Renew& renew) {
    PositionVersion version = PositionVersion::FromProto(renew.position_version());
    version.epoch = std::min(version.epoch, ticket_.resume_epoch());
    if (!renew.has_position_version()) {
      version = GetPositionVersion(record_);
      ++version.sequence;
    }
    if (!renew.has_position_us() || version <= GetPositionVersion(record_)) return;
    if (renew.position_us() > record_.position_us()) AssumePlaybackSinceGrant(record_);
    record_.set_position_us(renew.position_us());
    SetPositionVersion(version, record_);
  }

  [[nodiscard]] std::string FormatStreamId() const { return FormatId(GetStreamId(record_)); }

  // A loader holds no XOR of earlier units, so its reconstructions cost more than such a ticket has reserved.
  // A stream behind a CDN has no reservation of its own, nor has a download. Another max_height needs other tracks.
  [[nodiscard]] bool ChangesPrice(const proto::ViewerRequest& request) const {
    return (RequestsUnits(request) && ticket_.has_prefix_xor()) ||
           (request.delivery() != ticket_.delivery() &&
            std::max(request.delivery(), ticket_.delivery()) >= proto::Ticket::CDN) ||
           (request.has_max_height() && request.max_height() != ticket_.max_height());
  }

  [[nodiscard]] Result<> CheckAccess(const proto::ViewerRequest& request) const {
    if (auto checked = CheckViewerEpoch(record_, ticket_.resume_epoch()); !checked) return checked;
    proto::Ticket ticket = ticket_;
    AdoptUrl(request, ticket);
    return owner_.revocations.CoversTicket(ticket) ? MakeRevokedUrlError() : Result<>();
  }

  // Answers a later attempt of the stream's latest admission or resume. `token_name` is its id's field in the API.
  Result<Transition> Repeat(const proto::ViewerRequest& request, std::string_view token_name) {
    if (request.request_id() == viewer_.superseded_request_id()) {
      return MakeError(ErrorCode::kSupersededRequest,
                       "another viewer has taken stream {} since an earlier attempt of this request; send a new {}",
                       FormatStreamId(), token_name);
    }
    if (record_.sequence() > 0 && !IsStreamActive(record_)) {
      return MakeError(ErrorCode::kSupersededRequest,
                       "stream {} has played and stopped since an earlier attempt of this request; send a new {}",
                       FormatStreamId(), token_name);
    }
    ChooseReservation(/*needs_other=*/false);
    // A replaced version takes no new reservation, and only a new viewer can play another.
    const bool needs_other_version = reservation_action_ == kReadmit && owner_.is_version_replaced;
    return Grant(needs_other_version ? Succession::kNewViewer : Succession::kSameTicket);
  }

  // Sets `reservation_action_`, and releases a reservation that the stream may not keep.
  void ChooseReservation(bool needs_other) {
    const Reservation* const reservation = owner_.reservation;
    if (reservation == nullptr) return;
    // The archive drops the replica of a stopped stream. If such a record has a reservation, a `reserve` operation has
    // made it since the read. A ticket from this record would name no replica, so that reservation is given up.
    if (ticket_.replica_id() == 0)
      record_.set_released_epoch(std::max(record_.released_epoch(), reservation->resume_epoch));
    // The polls may not have reported a close yet, and a stopping ticket's reservation may exceed the group's capacity.
    const bool has_ended = !HasReservation(record_, owner_.group) || (viewer_.is_stopping() && !is_stopping_);
    if (has_ended && reservation->resume_epoch <= std::max(ticket_.resume_epoch(), record_.released_epoch()))
      return actions_.push_back(kRelease);
    reservation_action_ = needs_other ? kReplace : kReissue;
  }

  [[nodiscard]] bool IsTicketCurrent() const {
    return reservation_action_ == kReissue && owner_.reservation->resume_epoch == ticket_.resume_epoch();
  }

  Transition StartViewer(const proto::ViewerRequest& request) {
    // A reservation that continues keeps its rate, whatever the new viewer needs.
    const bool keeps_rate = reservation_action_ == kReissue && viewer_.audio() == proto::StreamViewer::ANY_RENDITION;
    AdoptViewer(request, record_);
    if (keeps_rate) viewer_.set_audio(proto::StreamViewer::ANY_RENDITION);
    return Grant(Succession::kNewViewer);
  }

  // kSameTicket gets a new epoch too, unless the ticket still has its reservation.
  Transition Grant(Succession succession) {
    // The write that issued this epoch may have reached too few nodes, so it is repeated.
    if (succession == Succession::kSameTicket && IsTicketCurrent() && !viewer_.is_stopping())
      return {{kExtend, kStore, kRegister}, std::move(record_)};

    const bool is_new_viewer = succession == Succession::kNewViewer;
    const bool continues_playback = !is_new_viewer && reservation_action_ != kReadmit;
    // A pause outlasts a takeover, which any request for a playlist can cause.
    const bool is_move = reservation_action_ == kMove;
    if (!is_move && (!continues_playback || !PausesWithoutConnection(record_))) record_.clear_is_paused();
    viewer_.clear_move_origin();
    if (is_move) {
      viewer_.mutable_move_origin()->set_group(ticket_.group());
      viewer_.mutable_move_origin()->set_resume_epoch(ticket_.resume_epoch());
    }
    if (!continues_playback) record_.clear_download_state();
    // The position keeps its version, so that this copy cannot replace a position that was reported after the read.
    GetPositionVersion(record_).ToProto(*record_.mutable_position_version());
    // The new epoch will exceed this one.
    ticket_.set_resume_epoch(std::max({ticket_.resume_epoch(), record_.released_epoch(), record_.forwarded_epoch()}));
    ticket_.clear_connect_delay_ms();
    viewer_.clear_ticket_epoch();
    viewer_.set_is_stopping(is_stopping_);
    if (is_new_viewer) {
      StartViewerEpoch(owner_.now, record_);
      record_.clear_prefetch_depth();
    }
    if (reservation_action_ == kReissue && !owner_.is_rendition_listed) reservation_action_ = kReplace;
    if (reservation_action_ == kReissue && is_new_viewer) {
      // The evicted viewer's late reports must lose. A new reservation keeps the version instead: it may be stored in
      // another group and never be granted, and the previous viewer must then be able to continue.
      record_.clear_position_version();
      actions_.push_back(kDelayConnection);
    }
    actions_.push_back(reservation_action_);
    if (reservation_action_ == kReissue) actions_.push_back(kRegister);
    return {std::move(actions_), std::move(record_), /*may_change_renditions=*/is_new_viewer};
  }

  proto::StreamRecord record_;
  proto::Ticket& ticket_ = *record_.mutable_ticket();
  proto::StreamViewer& viewer_ = *record_.mutable_viewer();
  const OwnerState& owner_;
  std::vector<StreamAction> actions_;
  StreamAction reservation_action_ = kReadmit;  // The one that would issue a new epoch.
  bool is_stopping_ = false;                    // Of the request.
};

// `record` has no ticket, but may have the epochs of an earlier stream with the same id, or of a failed attempt.
Transition DecideFirstAdmission(const proto::StreamRecord& record, const Operation& operation, WallTime now) {
  Transition transition{{kAdmit}, MakeInitialRecord(operation.admit())};
  transition.record.mutable_ticket()->set_stream_id(operation.stream_id());
  transition.record.mutable_ticket()->set_resume_epoch(std::max(record.forwarded_epoch(), record.released_epoch()));
  if (record.viewer_epoch() != 0) StartViewerEpoch(now, transition.record);
  return transition;
}

}  // namespace

Result<Transition> DecideTransition(proto::StreamRecord record, const Operation& operation, const OwnerState& owner) {
  if (record.ticket().resume_epoch() == 0) {
    if (operation.has_admit()) return DecideFirstAdmission(record, operation, owner.now);
    return MakeUnknownStreamError(StreamId{operation.stream_id()});
  }
  owner.revocations.ApplyToRecord(record);
  switch (operation.kind_case()) {
    case Operation::kAdmit:
      return GrantDecision(std::move(record), owner).Admit(operation.admit());
    case Operation::kResume:
      return GrantDecision(std::move(record), owner).Resume(operation.resume());
    case Operation::kRenew:
      return GrantDecision(std::move(record), owner).Renew(operation.renew());
    case Operation::kMove:
      return GrantDecision(std::move(record), owner).Move();
    case Operation::kReconcile:
      if (!record.is_revoked()) return Transition{{}, std::move(record)};
      return Transition{{kRevoke}, std::move(record)};
    case Operation::kLookUp:
      if (operation.look_up().limit_ballot() <= record.limit_ballot() || !IsStreamActive(record))
        return Transition{{}, std::move(record)};
      record.set_limit_ballot(operation.look_up().limit_ballot());
      return Transition{{kStore}, std::move(record)};
    case Operation::kRevoke:
      if (const uint64_t ballot = operation.revoke().limit_ballot(); ballot == 0 || ballot >= record.limit_ballot())
        return Transition{{kRevoke}, std::move(record)};
      return MakeError(ErrorCode::kSupersededRequest, "a later check of max_streams has read stream {}",
                       FormatId(GetStreamId(record)));
    default:
      return MakeError(ErrorCode::kInvalidArgument, "the stream operation has no kind that applies to a record");
  }
}

proto::StreamRecord MakeInitialRecord(const Operation::Admit& admit) {
  proto::StreamRecord record;
  record.set_viewer_epoch(1);
  record.set_position_us(admit.position_us());
  if (!admit.account().empty()) record.set_used_start_epoch(0);
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_account(admit.account());
  ticket.set_link_id(admit.viewer().link_id());
  ticket.set_issue_unix_ms(admit.viewer().issue_unix_ms());
  ticket.set_title_id(admit.title_id());
  ticket.set_title_version(admit.title_version());
  ticket.set_rendition(admit.rendition());
  ticket.set_has_prefix_xor(admit.has_prefix_xor());
  AdoptViewer(admit.viewer(), record);
  record.mutable_viewer()->set_admission_id(admit.viewer().request_id());
  record.mutable_viewer()->set_has_start_position(admit.has_start_position());
  return record;
}

std::unexpected<Error> MakeUnknownStreamError(StreamId id) {
  return MakeError(ErrorCode::kNotFound, "stream {} does not exist or has expired", FormatId(id));
}

std::unexpected<Error> MakeRevokedUrlError() { return MakeError(ErrorCode::kPermissionDenied, "the URL was revoked"); }

}  // namespace stripecast
