#include "headend/streams/stream_coordinator.h"

#include "headend/streams/replica_choice.h"
#include "headend/streams/stream_id.h"
#include "protocol/ticket_renditions.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr size_t kMaxQueuedOperations = 64;
constexpr uint32_t kMaxHopCount = 16;

bool HasSameRequest(const proto::Ticket& first, const proto::Ticket& second) {
  return first.account() == second.account() && first.title_id() == second.title_id() &&
         first.is_adaptive() == second.is_adaptive() &&
         (first.is_adaptive() || first.rendition() == second.rendition());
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

// The head-end that chose the replicas may have an older catalog than the owner, which deletes those without pins.
Result<> CheckCoveredReplicas(const CatalogView& catalog, const proto::Ticket& ticket, GroupIndex group) {
  for (const proto::CoveredRendition& covered : ticket.lower_renditions()) {
    const ReplicaId id{covered.replica_id()};
    const proto::TitleRecord* title = catalog.FindByReplica(id);
    const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, id);
    if (covered.group() == group && (replica == nullptr || !IsServing(*replica))) {
      return MakeError(ErrorCode::kUnavailable, "replica {} takes no new streams", FormatId(id));
    }
  }
  return {};
}

}  // namespace

StreamCoordinator::StreamCoordinator(StreamContext context, StreamRouter& router, PositionQuorum& quorum,
                                     GroupAdmission& admission)
    : context_(context), group_(quorum.fence().group()), router_(router), quorum_(quorum), admission_(admission) {}

void StreamCoordinator::ExecuteOperation(Operation operation, RecordCompletion done) {
  if (operation.kind() == Operation::RESERVE) {
    const Result<> checked = CheckCoveredReplicas(context_.catalog, operation.record().ticket(), group_);
    if (!checked) return done(ForwardError(checked));
    return admission_.ReserveStream(std::move(*operation.mutable_record()), operation.is_last_replica(),
                                    std::move(done));
  }
  const StreamId id = GetStreamId(operation.record());
  auto& queue = queues_[id];
  if (queue.size() >= kMaxQueuedOperations) {
    return done(
        MakeError(ErrorCode::kUnavailable, "stream {} has {} requests in progress", FormatId(id), queue.size()));
  }
  queue.push_back({std::move(operation), std::move(done)});
  if (queue.size() == 1) StartOperation(id);
}

void StreamCoordinator::StartOperation(StreamId id) {
  quorum_.ReadRecord(id, [this, id](Result<proto::StreamRecord> record) {
    if (!record) return PopOperation(id).done(std::move(record));
    if (const Operation& operation = queues_.at(id).front().operation; operation.kind() == Operation::SYNCHRONIZE) {
      return SynchronizeStream(operation.record(), std::move(*record), [this, id](Result<proto::StreamRecord> result) {
        PopOperation(id).done(std::move(result));
      });
    }
    const bool is_unknown = record->ticket().resume_epoch() == 0;
    if (record->may_be_stale() && !(is_unknown && queues_.at(id).front().operation.kind() == Operation::ADMIT_ONCE)) {
      return PopOperation(id).done(MakeError(
          ErrorCode::kUnavailable,
          "the latest position of stream {} may be on an unavailable node of group {}; start or replace that node",
          FormatId(id), group_));
    }
    const GroupIndex holder = is_unknown ? group_ : record->ticket().group();
    router_.ConfirmGroup(
        holder, lifetime_.Bind([this, id, holder, record = std::move(*record)](const Result<>& confirmed) mutable {
          if (!confirmed) return PopOperation(id).done(ForwardError(confirmed));
          if (ResolveGroup(context_.cluster, holder)->config.group() != group_)
            return FollowPointer(record, PopOperation(id));
          ApplyOperation(Operation(queues_.at(id).front().operation), std::move(record),
                         [this, id](Result<proto::StreamRecord> result) { PopOperation(id).done(std::move(result)); });
        }));
  });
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
    if (operation.kind() == Operation::ADMIT_ONCE)
      return ReserveStream(operation.record(), /*is_new_viewer=*/true, std::move(done));
    if (operation.kind() == Operation::RENEW && !IsGroupKnown(context_.cluster, GetHomeGroup(id))) {
      return done(MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", GetHomeGroup(id)));
    }
    return done(MakeError(ErrorCode::kNotFound, "stream {} does not exist or has expired", FormatId(id)));
  }
  if (operation.kind() == Operation::LOOK_UP) return done(std::move(record));
  if (operation.kind() == Operation::REVOKE) return RevokeStream(std::move(record), std::move(done));

  if (operation.kind() == Operation::ADMIT_ONCE && !HasSameRequest(request, record.ticket())) {
    return done(MakeError(ErrorCode::kAlreadyExists, "idempotency_key collides with another stream; use another key"));
  }
  const bool is_renewal = operation.kind() == Operation::RENEW;
  const Result<> checked = CheckViewerEpoch(record, (is_renewal ? request : record.ticket()).resume_epoch());
  if (!checked) return done(ForwardError(checked));

  const bool is_new_resume = operation.kind() == Operation::RESUME &&
                             !IsRepetition(request.resume_request(), record.ticket().resume_request());
  if (is_new_resume) {
    const uint64_t expected_epoch = operation.record().viewer_epoch();
    if (expected_epoch != 0 && expected_epoch < record.viewer_epoch()) {
      return done(MakeError(ErrorCode::kFailedPrecondition,
                            "another request has resumed stream {}: its viewer_epoch is {}, not {}", FormatId(id),
                            record.viewer_epoch(), expected_epoch));
    }
    *record.mutable_ticket()->mutable_resume_request() = request.resume_request();
    record.mutable_ticket()->set_is_adaptive(request.is_adaptive());
    record.mutable_ticket()->set_has_separate_audio(request.has_separate_audio());
    record.mutable_ticket()->set_needs_any_two_renditions(request.needs_any_two_renditions());
  }

  const Reservation* reservation = admission_.FindReservation(id);
  if (!is_new_resume && !operation.is_takeover() && reservation != nullptr && HasReservation(record, group_) &&
      reservation->resume_epoch == record.ticket().resume_epoch()) {
    admission_.ExtendReservation(id);
    // The write that issued this epoch may have reached too few nodes.
    return quorum_.WriteRecord(record, std::move(done));
  }
  ContinueStream(std::move(record), /*is_new_viewer=*/is_new_resume || operation.kind() == Operation::ADMIT_ONCE,
                 std::move(done));
}

void StreamCoordinator::SynchronizeStream(const proto::StreamRecord& source, proto::StreamRecord record,
                                          RecordCompletion done) {
  MergeStreamRecord(source, record);
  record.clear_may_be_stale();
  const StreamId id = GetStreamId(record);
  if (!HasReservation(record, group_)) {
    admission_.ReleaseStream(id);
    return quorum_.WriteRecord(record, std::move(done));
  }
  const Reservation* reservation = admission_.FindReservation(id);
  if (reservation != nullptr &&
      reservation->replica.id == ReplicaId{SelectGroup(record.ticket(), group_).replica_id()}) {
    return admission_.AdoptTicket(std::move(record), std::move(done));
  }
  const Result<> checked = CheckCoveredReplicas(context_.catalog, record.ticket(), group_);
  if (!checked) return done(ForwardError(checked));
  admission_.ReserveStream(std::move(record), /*is_last_replica=*/true, std::move(done));
}

void StreamCoordinator::RevokeStream(proto::StreamRecord record, RecordCompletion done) {
  record.set_is_revoked(true);
  quorum_.WriteRecord(record, [this, done = std::move(done)](Result<proto::StreamRecord> written) mutable {
    if (written) admission_.ReleaseStream(GetStreamId(*written));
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
  // The same viewer's position keeps its version, so that this copy cannot replace one that was stored after the read.
  GetPositionVersion(record).ToProto(*record.mutable_position_version());
  if (is_new_viewer) record.clear_position_version();
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_resume_epoch(std::max(ticket.resume_epoch(), record.released_epoch()));
  if (is_new_viewer) record.set_viewer_epoch(ticket.resume_epoch() + 1);
  if (admission_.FindReservation(GetStreamId(record)) != nullptr &&
      FindRendition(context_.catalog, ticket) != nullptr) {
    return admission_.ReissueTicket(std::move(record), std::move(done));
  }
  // The new reservation may use other secondary groups, and a revocation would then miss these.
  proto::StreamRecord released_record = record;
  released_record.set_released_epoch(ticket.resume_epoch());
  router_.SynchronizeGroups(released_record, [](const Result<proto::StreamRecord>&) {});
  // The old viewer has the old version's timeline.
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{ticket.title_id()});
  if (is_new_viewer && title != nullptr) SelectCurrentVersion(*title, ticket);
  ReserveStream(std::move(record), is_new_viewer, std::move(done));
}

void StreamCoordinator::ReserveStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done) {
  router_.ReserveStream(std::move(record), /*may_downgrade=*/is_new_viewer,
                        lifetime_.Bind([this, done = std::move(done)](Result<proto::StreamRecord> reserved) mutable {
                          if (!reserved || reserved->ticket().group() == group_) return done(std::move(reserved));
                          quorum_.WriteRecord(*reserved, std::move(done));
                        }));
}

}  // namespace stripecast
