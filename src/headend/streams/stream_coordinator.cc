#include "headend/streams/stream_coordinator.h"

#include <limits>

#include "auth/ticket_renditions.h"
#include "headend/accounts/account_streams.h"
#include "headend/admission/replica_choice.h"
#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr size_t kMaxQueuedOperations = 64;
constexpr uint32_t kMaxHopCount = 16;
constexpr Duration kRecoveryPollInterval = 1s;

std::unexpected<Error> MakeUnknownStreamError(StreamId id) {
  return MakeError(ErrorCode::kNotFound, "stream {} does not exist or has expired", FormatId(id));
}

std::unexpected<Error> MakeRevokedLinkError() { return MakeError(ErrorCode::kPermissionDenied, "the URL was revoked"); }

// Gives `ticket` the credential and the abilities of the viewer that `request` starts.
void AdoptViewer(const proto::Ticket& request, bool has_max_streams, proto::Ticket& ticket) {
  ticket.set_start_epoch(request.start_epoch());
  ticket.set_is_adaptive(request.is_adaptive());
  ticket.set_has_separate_audio(request.has_separate_audio());
  ticket.set_needs_any_two_renditions(request.needs_any_two_renditions());
  if (has_max_streams && !ticket.account().empty()) ticket.set_max_streams(request.max_streams());
  if (request.link_id() != ticket.link_id() && !ticket.has_replaced_link()) {
    ticket.set_first_link_id(ticket.link_id());
    ticket.set_has_replaced_link(true);
  }
  ticket.clear_has_several_holders();
  ticket.set_link_id(request.link_id());
  if (request.issue_unix_ms() != 0) ticket.set_issue_unix_ms(std::min(ticket.issue_unix_ms(), request.issue_unix_ms()));
}

// Returns whether `record` has a later numbered report of the playback than the one for which `request` was sent.
bool HasLaterReport(const proto::StreamRecord& record, const proto::StreamRecord& request) {
  const PositionVersion stored = GetPositionVersion(record);
  const bool is_same_playback = stored.epoch == request.position_version().epoch() && stored.sequence == 0;
  return request.has_position_version() && is_same_playback && stored > GetPositionVersion(request);
}

// Returns whether the viewer of `ticket` is the kind that `request` admits.
bool HasSameViewer(const proto::Ticket& request, const proto::Ticket& ticket) {
  return request.is_adaptive() == ticket.is_adaptive() && request.link_id() == ticket.link_id() &&
         (request.is_adaptive() || request.rendition() == ticket.rendition());
}

bool IsRepetition(const proto::RequestId& request, const proto::RequestId& previous) {
  return request.client_id() != 0 && request.client_id() == previous.client_id() &&
         request.sequence() == previous.sequence();
}

// A new viewer continues a replaced title at the same media time, in a rendition that the new version has.
void SelectCurrentVersion(const proto::TitleRecord& title, proto::Ticket& ticket) {
  ticket.set_title_version(title.current_version());
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr) return;
  if (ticket.is_adaptive() || std::cmp_greater_equal(ticket.rendition(), version->renditions_size())) {
    ticket.set_rendition(RankRenditions(*version).front());
  }
}

// Leaves the ticket with the epoch that the next one must exceed.
void PrepareEpochs(bool is_new_viewer, proto::StreamRecord& record) {
  // The same viewer's position keeps its version, so that this copy cannot replace one that was stored after the read.
  GetPositionVersion(record).ToProto(*record.mutable_position_version());
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_resume_epoch(std::max({ticket.resume_epoch(), record.released_epoch(), record.forwarded_epoch()}));
  if (is_new_viewer) record.set_viewer_epoch(ticket.resume_epoch() + 1);
  ticket.clear_connect_delay_ms();
}

// The head-end that chose the replicas may have an older catalog than the owner, which deletes those without pins.
std::unexpected<Error> MakeWithdrawnReplicaError(GroupIndex group) {
  return MakeError(ErrorCode::kFailedPrecondition, "a replica in group {} takes no new streams", group);
}

}  // namespace

StreamCoordinator::StreamCoordinator(StreamContext context, StreamRouter& router, PositionQuorum& quorum,
                                     GroupAdmission& admission, GroupRevocations& revocations)
    : context_(context),
      group_(quorum.fence().group()),
      router_(router),
      quorum_(quorum),
      admission_(admission),
      revocations_(revocations) {
  tasks_.AddTask(EndRevokedReservations());
}

void StreamCoordinator::ExecuteOperation(Operation operation, RecordCompletion done) {
  if (operation.kind() == Operation::RESERVE) return AcceptReservation(std::move(operation), std::move(done));
  if (IsLinkRevocation(operation.record())) return revocations_.StoreRevocation(operation.record(), std::move(done));
  const StreamId id = GetStreamId(operation.record());
  auto& queue = queues_[id];
  if (queue.size() >= kMaxQueuedOperations) {
    return done(
        MakeError(ErrorCode::kUnavailable, "stream {} has {} requests in progress", FormatId(id), queue.size()));
  }
  queue.push_back({std::move(operation), std::move(done)});
  if (queue.size() == 1) StartOperation(id);
}

// It does not wait in the stream's queue, where its sender's operation may be.
void StreamCoordinator::AcceptReservation(Operation operation, RecordCompletion done) {
  proto::Ticket& ticket = *operation.mutable_record()->mutable_ticket();
  if (!AreReplicasServing(context_.catalog, ticket, group_)) {
    // The sender's catalog may also be the later one.
    return context_.catalog.Refresh(
        lifetime_.Bind([this, operation, done = std::move(done)](const Result<>& /*refreshed*/) mutable {
          if (!AreReplicasServing(context_.catalog, operation.record().ticket(), group_))
            return done(MakeWithdrawnReplicaError(group_));
          AcceptReservation(std::move(operation), std::move(done));
        }));
  }
  if (ticket.issue_unix_ms() == 0 && !ticket.account().empty()) {
    ticket.set_issue_unix_ms(revocations_.GetAdmissionIssueTime(ticket.account()));
  }
  if (revocations_.set().CoversTicket(ticket)) return done(MakeRevokedLinkError());
  const StreamId id = GetStreamId(operation.record());
  const Reservation* reservation = admission_.FindReservation(id);
  if (reservation != nullptr && reservation->resume_epoch >= ticket.resume_epoch()) {
    return done(MakeError(ErrorCode::kUnavailable, "stream {} has a later reservation; retry", FormatId(id)));
  }
  admission_.ReserveStream(std::move(*operation.mutable_record()), operation.is_last_replica(),
                           RejectIfRevoked(std::move(done)));
}

void StreamCoordinator::StartOperation(StreamId id) {
  quorum_.ReadRecord(id, [this, id](Result<proto::StreamRecord> record) {
    if (!record) return PopOperation(id).done(std::move(record));
    const Operation& operation = queues_.at(id).front().operation;
    if (operation.kind() == Operation::SYNCHRONIZE) {
      return SynchronizeStream(operation.record(), std::move(*record), MakeOperationCompletion(id));
    }
    const bool is_unknown = record->ticket().resume_epoch() == 0;
    if (record->may_be_stale() && !(is_unknown && operation.kind() == Operation::ADMIT_ONCE)) {
      return PopOperation(id).done(MakeError(
          ErrorCode::kUnavailable,
          "the latest position of stream {} may be on an unavailable node of group {}; start or replace that node",
          FormatId(id), group_));
    }
    const GroupIndex holder = is_unknown ? group_ : record->ticket().group();
    router_.ConfirmGroup(
        holder, lifetime_.Bind([this, id, record = std::move(*record)](const Result<>& confirmed) mutable {
          confirmed ? DispatchOperation(id, std::move(record)) : PopOperation(id).done(ForwardError(confirmed));
        }));
  });
}

void StreamCoordinator::DispatchOperation(StreamId id, proto::StreamRecord record, bool has_searched) {
  const Operation operation = queues_.at(id).front().operation;
  const bool is_unknown = record.ticket().resume_epoch() == 0;
  const bool is_lost = !is_unknown && IsPositionLost(context_.cluster, record);
  if (!is_unknown && ResolveGroup(context_.cluster, record.ticket().group())->config.group() != group_) {
    return FollowPointer(record, PopOperation(id));
  }
  const bool is_admission = operation.kind() == Operation::ADMIT_ONCE;
  // An abandoned group took its pointers with it. Most keys are new, so admissions search for no other cause.
  const bool may_be_elsewhere = is_admission
                                    ? IsGroupAbandoned(context_.cluster, GetHomeGroup(id))
                                    : operation.hop_count() > 0 || context_.cluster.IsGroupRemoved(GetHomeGroup(id));
  const bool needs_search = is_lost ? !is_admission || !record.is_revoked() : is_unknown && may_be_elsewhere;
  if (needs_search && !has_searched) return tasks_.AddTask(SearchOtherGroups(id, std::move(record)));
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
  const bool has_no_film = !is_unknown && title != nullptr && IsOfDeletedFilm(*title, record.ticket());
  if (is_admission && (is_lost || has_no_film) && !record.is_revoked()) {
    record.set_forwarded_epoch(std::max(record.forwarded_epoch(), record.ticket().resume_epoch()));
    record.clear_ticket();
  }
  if (!is_unknown) ReleaseIfGroupIsRemoved(context_.cluster, record);
  revocations_.set().ApplyToRecord(record);
  ApplyOperation(operation, std::move(record), MakeOperationCompletion(id));
}

Task<> StreamCoordinator::SearchOtherGroups(StreamId id, proto::StreamRecord local_record) {
  proto::FindStreams request;
  request.add_stream_ids(std::to_underlying(id));
  request.set_includes_archive(true);
  const auto found = co_await SearchGroups(context_, request);
  const auto is_elsewhere = [this](const proto::StreamRecord& record) {
    return !record.is_pointer() && ResolveGroup(context_.cluster, record.ticket().group())->config.group() != group_;
  };
  if (std::ranges::any_of(found->streams, is_elsewhere)) {
    FollowPointer(found->streams.front(), PopOperation(id));
  } else if (found->completeness && queues_.at(id).front().operation.kind() == Operation::ADMIT_ONCE) {
    DispatchOperation(id, std::move(local_record), /*has_searched=*/true);
  } else {
    PopOperation(id).done(found->completeness ? MakeUnknownStreamError(id) : ForwardError(found->completeness));
  }
  co_return {};
}

RecordCompletion StreamCoordinator::MakeOperationCompletion(StreamId id) {
  return [this, id](Result<proto::StreamRecord> result) { PopOperation(id).done(std::move(result)); };
}

RecordCompletion StreamCoordinator::RejectIfRevoked(RecordCompletion done) {
  return [this, done = std::move(done)](Result<proto::StreamRecord> record) mutable {
    if (!record || !revocations_.set().CoversTicket(record->ticket())) return done(std::move(record));
    RevokeAndReject(std::move(*record), std::move(done));
  };
}

void StreamCoordinator::RevokeAndReject(proto::StreamRecord record, RecordCompletion done) {
  RevokeStream(std::move(record), [done = std::move(done)](const Result<proto::StreamRecord>& revoked) mutable {
    done(revoked ? MakeRevokedLinkError() : ForwardError(revoked));
  });
}

Task<> StreamCoordinator::EndRevokedReservations() {
  while (true) {
    co_await SleepFor(context_.loop, kRecoveryPollInterval);
    if (!admission_.IsRecovered() || !revocations_.is_loaded()) continue;
    const auto records = co_await CallAsync<StreamRecordMap>(&PositionQuorum::ReadReservedRecords, quorum_);
    if (!records) continue;
    for (const auto& [id, record] : *records) {
      if (!revocations_.set().CoversTicket(record.ticket())) continue;
      Operation operation;
      operation.set_kind(Operation::SYNCHRONIZE);
      *operation.mutable_record() = record;
      ExecuteOperation(std::move(operation), [](const Result<proto::StreamRecord>&) {});
    }
    co_return {};
  }
}

StreamCoordinator::PendingOperation StreamCoordinator::PopOperation(StreamId id) {
  auto& queue = queues_.at(id);
  PendingOperation pending = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(id);
  } else {
    StartOperation(id);
  }
  return pending;
}

void StreamCoordinator::FollowPointer(const proto::StreamRecord& pointer, PendingOperation pending) {
  Operation& operation = pending.operation;
  if (operation.hop_count() >= kMaxHopCount) {
    return pending.done(MakeError(ErrorCode::kUnavailable, "stream {} is moving", FormatId(GetStreamId(pointer))));
  }
  operation.set_hop_count(operation.hop_count() + 1);
  const bool is_write = operation.kind() != Operation::LOOK_UP;
  router_.SendOperation(
      pointer.ticket().group(), std::move(operation),
      lifetime_.Bind([this, is_write, done = std::move(pending.done)](Result<proto::StreamRecord> record) mutable {
        // Shortens a chain of pointers, and restarts this pointer's retention.
        if (record && is_write) quorum_.WriteRecord(*record);
        done(std::move(record));
      }));
}

void StreamCoordinator::ApplyOperation(const Operation& operation, proto::StreamRecord record, RecordCompletion done) {
  const StreamId id = GetStreamId(operation.record());
  const proto::Ticket& request = operation.record().ticket();
  if (record.ticket().resume_epoch() == 0) {
    if (operation.kind() == Operation::ADMIT_ONCE) {
      proto::StreamRecord initial_record = operation.record();
      initial_record.mutable_ticket()->set_resume_epoch(std::max(record.forwarded_epoch(), record.released_epoch()));
      if (record.viewer_epoch() != 0) initial_record.set_viewer_epoch(initial_record.ticket().resume_epoch() + 1);
      return ReserveStream(std::move(initial_record), /*is_new_viewer=*/true, std::move(done));
    }
    if (operation.kind() == Operation::RENEW && !IsGroupKnown(context_.cluster, GetHomeGroup(id))) {
      return done(MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", GetHomeGroup(id)));
    }
    return done(MakeUnknownStreamError(id));
  }
  if (operation.kind() == Operation::LOOK_UP) {
    if (operation.limit_ballot() <= record.limit_ballot() || !IsStreamActive(record)) return done(std::move(record));
    record.set_limit_ballot(operation.limit_ballot());
    return quorum_.WriteRecord(record, std::move(done));
  }
  if (operation.limit_ballot() != 0 && operation.limit_ballot() < record.limit_ballot()) {
    return done(
        MakeError(ErrorCode::kFailedPrecondition, "a later check of max_streams has read stream {}", FormatId(id)));
  }
  if (operation.kind() == Operation::REVOKE) return RevokeStream(std::move(record), std::move(done));

  // The id covers the rendition too, which a resume may have changed since.
  if (operation.kind() == Operation::ADMIT_ONCE &&
      (request.account() != record.ticket().account() || request.title_id() != record.ticket().title_id())) {
    return done(MakeError(ErrorCode::kAlreadyExists, "idempotency_key collides with another stream; use another key"));
  }
  const bool is_renewal = operation.kind() == Operation::RENEW;
  const Result<> checked = CheckViewerEpoch(record, (is_renewal ? request : record.ticket()).resume_epoch());
  if (!checked) return done(ForwardError(checked));
  if (is_renewal && HasLaterReport(record, operation.record())) {
    return done(MakeError(ErrorCode::kAlreadyExists, "stream {} has a report with a higher sequence", FormatId(id)));
  }
  GrantStream(operation, std::move(record), RejectIfRevoked(std::move(done)));
}

void StreamCoordinator::GrantStream(const Operation& operation, proto::StreamRecord record, RecordCompletion done) {
  const StreamId id = GetStreamId(record);
  const proto::Ticket& request = operation.record().ticket();
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_start_epoch(GetStartEpoch(ticket));
  if (!ticket.account().empty()) ticket.set_issue_unix_ms(GetTicketIssueTime(ticket));
  if (!ticket.account().empty()) record.set_used_start_epoch(GetUsedStartEpoch(record));
  proto::Ticket credential = ticket;
  AdoptViewer(request, /*has_max_streams=*/false, credential);
  if (revocations_.set().CoversTicket(credential)) {
    if (operation.kind() != Operation::RENEW) return done(MakeRevokedLinkError());
    // The stream's own link was revoked, which the records of 0.2.0 do not always show.
    return RevokeAndReject(std::move(record), std::move(done));
  }

  const bool is_new_resume =
      operation.kind() == Operation::RESUME && !IsRepetition(request.resume_request(), ticket.resume_request());
  const uint64_t expected_epoch = operation.record().viewer_epoch();
  if (is_new_resume && expected_epoch != 0 && expected_epoch < record.viewer_epoch()) {
    return done(MakeError(ErrorCode::kFailedPrecondition,
                          "another request has resumed stream {}: its viewer_epoch is {}, not {}", FormatId(id),
                          record.viewer_epoch(), expected_epoch));
  }

  const bool is_other_admission = operation.kind() == Operation::ADMIT_ONCE &&
                                  (request.admission_id() == 0 || request.admission_id() != ticket.admission_id());
  // A delayed attempt of a request whose viewer has come and gone must not start the stream again.
  const bool is_repetition = operation.kind() != Operation::RENEW && !is_new_resume && !is_other_admission;
  if (is_repetition && record.sequence() > 0 && !IsStreamActive(record)) {
    return done(MakeError(ErrorCode::kFailedPrecondition,
                          "stream {} has played and stopped since an earlier attempt of this request; send a new {}",
                          FormatId(id), operation.kind() == Operation::RESUME ? "sequence" : "admission_id"));
  }
  if (operation.has_stopped_epoch() && operation.stopped_epoch() != ticket.resume_epoch() && !IsStreamActive(record)) {
    return done(MakeError(ErrorCode::kFailedPrecondition,
                          "stream {} has stopped with resume_epoch {}, not stopped_epoch {}", FormatId(id),
                          ticket.resume_epoch(), operation.stopped_epoch()));
  }
  const bool needs_other_rendition =
      is_other_admission && (request.is_adaptive() ? !ticket.is_adaptive() : request.rendition() != ticket.rendition());
  // A stopping ticket's reservation may exceed the group's capacity.
  const bool needs_capacity = ticket.is_stopping() && !request.is_stopping();
  const bool needs_higher_rate =
      is_new_resume && request.needs_any_two_renditions() && !ticket.needs_any_two_renditions();
  // A RESERVE has followed the read, whose archived record has no replica.
  if (const Reservation* later = admission_.FindReservation(id); later != nullptr && ticket.replica_id() == 0)
    record.set_released_epoch(std::max(record.released_epoch(), later->resume_epoch));
  // The polls may not have reported a close yet.
  if (!HasReservation(record, group_) || needs_capacity)
    admission_.ReleaseStream(id, std::max(ticket.resume_epoch(), record.released_epoch()));
  const bool is_stopped = admission_.FindReservation(id) == nullptr;
  const bool needs_replacement = operation.needs_new_replicas() || needs_higher_rate || needs_other_rendition;
  const Reservation* reservation = needs_replacement ? nullptr : admission_.FindReservation(id);
  const bool is_current = reservation != nullptr && reservation->resume_epoch == ticket.resume_epoch();
  const bool is_new_admission = is_other_admission && (!is_current || !HasSameViewer(request, ticket));
  // Each process numbers its reports from 0, so two must not share an epoch that has any. The earlier one renews.
  const bool is_other_holder = record.sequence() > 0 && (operation.kind() == Operation::RENEW
                                                             ? ticket.has_several_holders() && !ticket.is_adaptive() &&
                                                                   request.resume_epoch() < ticket.resume_epoch()
                                                             : is_other_admission);
  const bool needs_new_epoch = is_new_resume || is_new_admission || is_other_holder || operation.is_takeover();
  if (is_current && !needs_new_epoch && !ticket.is_stopping()) {
    admission_.ExtendReservation(id);
    // The write that issued this epoch may have reached too few nodes.
    return quorum_.WriteRecord(record, std::move(done));
  }

  // A takeover's player is playing and cannot wait, so its handshakes only delay later starts and resumes.
  if (operation.is_takeover() && reservation != nullptr) admission_.ScheduleResume(id);
  if (is_other_holder) ticket.set_has_several_holders(true);
  if (is_new_resume) *ticket.mutable_resume_request() = request.resume_request();
  if (is_other_admission) ticket.set_admission_id(request.admission_id());
  if (is_new_admission && reservation == nullptr) ticket.set_rendition(request.rendition());
  // A reservation that continues keeps its rate, whatever the new viewer needs.
  const bool has_higher_rate = reservation != nullptr && ticket.needs_any_two_renditions();
  if (is_new_resume || is_new_admission) AdoptViewer(request, is_new_admission || operation.has_max_streams(), ticket);
  if (has_higher_rate) ticket.set_needs_any_two_renditions(true);
  ticket.set_is_stopping(request.is_stopping());
  // A pause outlasts a takeover, which any request for a playlist can cause.
  if (is_new_resume || is_new_admission || is_stopped || !PausesWithoutConnection(ticket)) record.clear_is_paused();
  if (is_new_resume || is_new_admission || is_stopped) record.clear_download_state();
  if (needs_replacement && !is_stopped)
    return ReplaceReservation(std::move(record), is_new_resume || is_new_admission, std::move(done));
  ContinueStream(std::move(record), /*is_new_viewer=*/is_new_resume || is_new_admission, std::move(done));
}

void StreamCoordinator::SynchronizeStream(const proto::StreamRecord& source, proto::StreamRecord record,
                                          RecordCompletion done) {
  MergeStreamRecord(source, record);
  record.clear_may_be_stale();
  revocations_.set().ApplyToRecord(record);
  if (record.is_revoked()) return RevokeStream(std::move(record), std::move(done));
  // A RESERVE may have given the stream a later reservation since the read.
  const StreamId id = GetStreamId(record);
  const uint64_t epoch = std::max(record.ticket().resume_epoch(), record.released_epoch());
  if (!HasReservation(record, group_)) admission_.ReleaseStream(id, epoch);
  const Reservation* reservation = admission_.FindReservation(id);
  if (!HasReservation(record, group_) || (reservation != nullptr && reservation->resume_epoch > epoch)) {
    return quorum_.WriteRecord(record, std::move(done));
  }
  if (reservation != nullptr && CoversTicket(*reservation, SelectGroup(record.ticket(), group_))) {
    return admission_.AdoptTicket(std::move(record), RejectIfRevoked(std::move(done)));
  }
  if (!AreReplicasServing(context_.catalog, record.ticket(), group_)) return done(MakeWithdrawnReplicaError(group_));
  admission_.ReserveStream(std::move(record), /*is_last_replica=*/true, RejectIfRevoked(std::move(done)));
}

void StreamCoordinator::RevokeStream(proto::StreamRecord record, RecordCompletion done) {
  record.set_is_revoked(true);
  quorum_.WriteRecord(record, [this, done = std::move(done)](Result<proto::StreamRecord> written) mutable {
    if (written) admission_.ReleaseStream(GetStreamId(*written), std::numeric_limits<uint64_t>::max());
    done(std::move(written));
  });
}

void StreamCoordinator::ContinueStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  if (admission_.FindReservation(GetStreamId(record)) == nullptr ||
      FindRendition(context_.catalog, record.ticket()) != nullptr) {
    return IssueTicket(std::move(record), is_new_viewer, std::move(done));
  }
  router_.ConfirmCatalog(lifetime_.Bind(
      [this, record = std::move(record), is_new_viewer, done = std::move(done)](const Result<>& complete) mutable {
        if (!complete) return done(ForwardError(complete));
        IssueTicket(std::move(record), is_new_viewer, std::move(done));
      }));
}

void StreamCoordinator::IssueTicket(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  PrepareEpochs(is_new_viewer, record);
  proto::Ticket& ticket = *record.mutable_ticket();
  if (admission_.FindReservation(GetStreamId(record)) != nullptr &&
      FindRendition(context_.catalog, ticket) != nullptr) {
    // The evicted viewer may still report. Without a reservation it cannot, and it must be able to continue if the new
    // ticket is stored in another group but never granted.
    if (is_new_viewer) record.clear_position_version();
    if (is_new_viewer) ticket.set_connect_delay_ms(admission_.ScheduleResume(GetStreamId(record)) / 1ms);
    return admission_.ReissueTicket(std::move(record), std::move(done));
  }
  // The new reservation may use other secondary groups, and a revocation would then miss these.
  ReleaseGroups(ListSecondaryGroups(ticket), ticket);
  ReserveVersion(std::move(record), is_new_viewer, std::move(done));
}

void StreamCoordinator::ReplaceReservation(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  PrepareEpochs(is_new_viewer, record);
  ReserveVersion(record, is_new_viewer,
                 [this, is_new_viewer, ticket = record.ticket(), done = std::move(done)](auto reserved) mutable {
                   const StreamId id{ticket.stream_id()};
                   if (!reserved && !is_new_viewer) {
                     // Another group may have stored a ticket of the failed attempt, which a takeover outranks.
                     queues_.at(id).front().operation.clear_needs_new_replicas();
                     queues_.at(id).front().operation.set_is_takeover(true);
                     return StartOperation(id);
                   }
                   if (reserved) {
                     std::set<GroupIndex> groups = ListSecondaryGroups(ticket);
                     std::erase_if(groups, std::bind_front(CoversGroup, reserved->ticket()));
                     ReleaseGroups(groups, ticket);
                     if (!CoversGroup(reserved->ticket(), group_)) admission_.ReleaseStream(id, ticket.resume_epoch());
                   }
                   done(std::move(reserved));
                 });
}

void StreamCoordinator::ReleaseGroups(const std::set<GroupIndex>& groups, const proto::Ticket& ticket) {
  Operation operation;
  operation.set_kind(Operation::SYNCHRONIZE);
  operation.mutable_record()->mutable_ticket()->set_stream_id(ticket.stream_id());
  operation.mutable_record()->set_released_epoch(ticket.resume_epoch());
  for (const GroupIndex group : groups)
    router_.SendOperation(group, operation, [](const Result<proto::StreamRecord>&) {});
}

void StreamCoordinator::ReserveVersion(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  proto::Ticket& ticket = *record.mutable_ticket();
  // The old viewer has the old version's timeline.
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{ticket.title_id()});
  if (title != nullptr && IsOfDeletedFilm(*title, ticket)) {
    return done(MakeError(ErrorCode::kNotFound, "the film of stream {} was deleted, and \"{}\" is now another one",
                          FormatId(GetStreamId(record)), title->name()));
  }
  if (!is_new_viewer || title == nullptr) return ReserveStream(std::move(record), is_new_viewer, std::move(done));
  SelectCurrentVersion(*title, ticket);
  ReserveStream(record, is_new_viewer,
                [this, record, done = std::move(done)](Result<proto::StreamRecord> reserved) mutable {
                  if (reserved || !IsReplacedSince(context_.catalog, record.ticket(), reserved.error()))
                    return done(std::move(reserved));
                  ReserveVersion(std::move(record), /*is_new_viewer=*/true, std::move(done));
                });
}

void StreamCoordinator::ReserveStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  router_.ReserveStream(std::move(record), /*may_downgrade=*/is_new_viewer,
                        lifetime_.Bind(std::bind_front(&StreamCoordinator::GuardEpoch, this)),
                        lifetime_.Bind([this, done = std::move(done)](Result<proto::StreamRecord> reserved) mutable {
                          if (!reserved || reserved->ticket().group() == group_) return done(std::move(reserved));
                          quorum_.WriteRecord(*reserved, std::move(done));
                        }));
}

// Another group cannot tell that this owner was deposed, and has read the position before a later viewer changed it.
void StreamCoordinator::GuardEpoch(const proto::Ticket& ticket, Completion<> done) {
  if (ticket.group() == group_) return done({});
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(ticket.stream_id());
  record.set_forwarded_epoch(ticket.resume_epoch());
  quorum_.WriteRecord(record, [done = std::move(done)](const Result<proto::StreamRecord>& written) mutable {
    done(written ? Result<>() : ForwardError(written));
  });
}

}  // namespace stripecast
