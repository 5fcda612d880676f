#include "headend/streams/stream_coordinator.h"

#include <limits>

#include "auth/ticket_renditions.h"
#include "base/task_completion.h"
#include "headend/admission/replica_choice.h"
#include "headend/admission/track_choice.h"
#include "headend/cluster/restored_nodes.h"
#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr size_t kMaxQueuedOperations = 64;
constexpr uint32_t kMaxHopCount = 16;
constexpr Duration kRecoveryPollInterval = 1s;
constexpr uint64_t kAnyEpoch = std::numeric_limits<uint64_t>::max();

// A new viewer continues a replaced title at the same media time, in a rendition that the new version has.
void SelectCurrentVersion(const proto::TitleRecord& title, proto::Ticket& ticket) {
  ticket.set_title_version(title.current_version());
  ticket.clear_track_revision();
  ticket.clear_track_mask();
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr) return;
  if (IsAdaptive(ticket) || std::cmp_greater_equal(ticket.rendition(), version->renditions_size())) {
    ticket.set_rendition(RankRenditions(*version).front());
  }
}

void IgnoreResult(const Result<proto::StreamRecord>& /*result*/) {}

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
  if (operation.has_store_revocation())
    return revocations_.StoreRevocation(operation.store_revocation(), std::move(done));
  // An operation in the stream's queue may have sent it and be waiting for it, so it must not wait there too.
  if (operation.has_reserve())
    return tasks_.AddTask(
        ReportCompletion(AcceptReservation(std::move(*operation.mutable_reserve())), std::move(done)));
  const StreamId id{operation.stream_id()};
  const auto [queue, is_new] = queues_.try_emplace(id);
  if (queue->second.size() >= kMaxQueuedOperations) {
    return done(MakeError(ErrorCode::kUnavailable, "stream {} has {} requests in progress", FormatId(id),
                          queue->second.size()));
  }
  queue->second.push_back({std::move(operation), std::move(done)});
  if (is_new) tasks_.AddTask(ProcessQueue(id));
}

Task<proto::StreamRecord> StreamCoordinator::AcceptReservation(Operation::Reserve reserve) {
  proto::StreamRecord& record = *reserve.mutable_record();
  proto::Ticket& ticket = *record.mutable_ticket();
  // The sender's catalog may be later than this one, or so much older that it has chosen replicas which are about to be
  // deleted for lack of pins.
  if (!AreReplicasServing(context_.catalog, ticket)) co_await CallAsync(&CatalogView::Refresh, context_.catalog);
  if (!AreReplicasServing(context_.catalog, ticket))
    co_return MakeError(ErrorCode::kReplicaWithdrawn, "a replica in group {} takes no new streams", group_);
  if (ticket.issue_unix_ms() == 0 && !ticket.account().empty())
    ticket.set_issue_unix_ms(revocations_.GetAdmissionIssueTime(ticket.account()));
  if (revocations_.set().CoversTicket(ticket)) co_return MakeRevokedUrlError();
  const Reservation* reservation = admission_.FindReservation(GetStreamId(record));
  if (reservation != nullptr && reservation->resume_epoch >= ticket.resume_epoch())
    co_return MakeError(ErrorCode::kUnavailable, "stream {} has a later reservation; retry",
                        FormatId(GetStreamId(record)));
  auto reserved = co_await CallAsync<proto::StreamRecord>(&GroupAdmission::ReserveStream, admission_, std::move(record),
                                                          reserve.is_last_replica());
  if (!reserved) co_return reserved;
  co_return co_await RunAction(StreamAction::kRejectIfRevoked, std::move(*reserved), /*may_change_renditions=*/false);
}

Task<> StreamCoordinator::ProcessQueue(StreamId id) {
  for (auto& queue = queues_.at(id); !queue.empty(); queue.pop_front()) {
    Operation& operation = queue.front().operation;
    Result<proto::StreamRecord> result = co_await LocateRecord(operation);
    // The stream may point back here by then, so the operation leaves the queue first.
    if (result && !operation.has_synchronize() && IsElsewhere(*result)) {
      tasks_.AddTask(ReportCompletion(FollowPointer(result->ticket().group(), std::move(operation)),
                                      std::move(queue.front().done)));
      continue;
    }
    if (result) result = co_await ApplyOperation(operation, std::move(*result));
    if (!result && operation.renew().scope() >= Operation::Renew::REPLICAS &&
        admission_.FindReservation(id) != nullptr) {
      // The viewer keeps its replicas. Another group may have stored a ticket of the failed attempt, so it needs an
      // epoch from a new read, which outranks that one.
      operation.mutable_renew()->set_scope(Operation::Renew::EPOCH);
      queue.insert(std::next(queue.begin()), std::move(queue.front()));
      continue;
    }
    queue.front().done(std::move(result));
  }
  queues_.erase(id);
  co_return {};
}

bool StreamCoordinator::IsElsewhere(const proto::StreamRecord& record) const {
  return record.ticket().resume_epoch() != 0 &&
         ResolveGroup(context_.cluster, record.ticket().group())->config.group() != group_;
}

Task<proto::StreamRecord> StreamCoordinator::LocateRecord(const Operation& operation) {
  // 1. Read this group's copy.
  const StreamId id{operation.stream_id()};
  auto record = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  if (!record || operation.has_synchronize()) co_return record;
  const bool is_unknown = record->ticket().resume_epoch() == 0;
  if (record->may_be_stale() && !(is_unknown && operation.has_admit())) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the latest position of stream {} may be on an unavailable node of group {}; {}", FormatId(id),
                        group_, DescribeStaleReadRemedy(context_.cluster, group_));
  }
  const GroupIndex holder = is_unknown ? group_ : record->ticket().group();
  const Result<> confirmed = co_await router_.ConfirmGroup(holder);
  if (!confirmed) co_return ForwardError(confirmed);
  if (IsElsewhere(*record)) co_return record;

  // 2. An abandoned group took its records and pointers with it, so the stream may be in any other. Most idempotency
  // keys are new, so an admission searches for no other cause.
  const GroupIndex home_group = GetHomeGroup(id);
  const bool is_lost = !is_unknown && IsPositionLost(context_.cluster, *record);
  const bool needs_search =
      operation.has_admit()
          ? (is_lost && !record->is_revoked()) || (is_unknown && IsGroupAbandoned(context_.cluster, home_group))
          : is_lost || (is_unknown && (operation.hop_count() > 0 || context_.cluster.IsGroupRemoved(home_group)));
  if (needs_search) {
    proto::FindStreams request;
    request.add_stream_ids(std::to_underlying(id));
    request.set_includes_archive(true);
    const auto found = co_await SearchGroups(context_, request);
    for (const proto::StreamRecord& copy : found->streams) {
      if (!copy.is_pointer() && IsElsewhere(copy)) co_return copy;
    }
    if (!found->completeness) co_return ForwardError(found->completeness);
    if (is_lost && !operation.has_admit()) {
      co_return MakeError(ErrorCode::kNotFound,
                          "the position of stream {} may have been lost with group {}; start a new stream, for "
                          "example at its last known position of {} s",
                          FormatId(id), holder, ToSeconds(Duration(record->position_us())));
    }
    if (!operation.has_admit()) co_return MakeUnknownStreamError(id);
  }
  if (is_unknown && operation.has_renew() && !IsGroupKnown(context_.cluster, home_group))
    co_return MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", home_group);
  if (is_unknown) co_return record;

  // 3. An idempotency key whose position or film is gone starts a new stream, with higher epochs.
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record->ticket().title_id()});
  const bool has_no_film = title != nullptr && IsOfDeletedFilm(*title, record->ticket());
  if (operation.has_admit() && (is_lost || has_no_film) && !record->is_revoked()) {
    record->set_forwarded_epoch(std::max(record->forwarded_epoch(), record->ticket().resume_epoch()));
    record->clear_ticket();
  }
  ReleaseIfGroupIsRemoved(context_.cluster, *record);
  co_return record;
}

Task<proto::StreamRecord> StreamCoordinator::FollowPointer(GroupIndex group, Operation operation) {
  if (operation.hop_count() >= kMaxHopCount)
    co_return MakeError(ErrorCode::kUnavailable, "stream {} is moving", FormatId(StreamId{operation.stream_id()}));
  operation.set_hop_count(operation.hop_count() + 1);
  auto record = co_await router_.SendOperation(group, operation);
  // Shortens a chain of pointers, and restarts this pointer's retention.
  if (record && !operation.has_look_up()) quorum_.WriteRecord(*record);
  co_return record;
}

Task<proto::StreamRecord> StreamCoordinator::ApplyOperation(const Operation& operation, proto::StreamRecord record) {
  const auto is_listed = [&] { return FindRendition(context_.catalog, record.ticket()) != nullptr; };
  const auto decide_transition = [&] {
    const Reservation* reservation = admission_.FindReservation(StreamId{operation.stream_id()});
    return DecideTransition(record, operation, {group_, revocations_.set(), reservation, is_listed()});
  };
  Result<Transition> transition = decide_transition();
  // After a loss of etcd, the catalog may lack the rendition of a valid reservation.
  if (transition && std::ranges::count(transition->actions, StreamAction::kReplace) > 0 && !is_listed()) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    transition = confirmed ? decide_transition() : ForwardError(confirmed);
  }
  if (!transition) co_return ForwardError(transition);
  Result<proto::StreamRecord> result = std::move(transition->record);
  for (const StreamAction action : transition->actions) {
    if (result) result = co_await RunAction(action, std::move(*result), transition->may_change_renditions);
  }
  co_return result;
}

Task<proto::StreamRecord> StreamCoordinator::RunAction(StreamAction action, proto::StreamRecord record,
                                                       bool may_change_renditions) {
  const StreamId id = GetStreamId(record);
  Result<proto::StreamRecord> result;
  switch (action) {
    using enum StreamAction;
    case kRelease:
      admission_.ReleaseStream(id, kAnyEpoch);
      co_return record;
    case kExtend:
      admission_.ExtendReservation(id);
      co_return record;
    case kCountResume:
      admission_.ScheduleResume(id);
      co_return record;
    case kDelayConnection:
      record.mutable_ticket()->set_connect_delay_ms(admission_.ScheduleResume(id) / 1ms);
      co_return record;
    case kStore:
      co_return co_await WriteRecord(record);
    case kRevoke:
      record.set_is_revoked(true);
      result = co_await WriteRecord(record);
      if (result) admission_.ReleaseStream(id, kAnyEpoch);
      co_return result;
    case kReissue:
      if (const auto* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
          title != nullptr && may_change_renditions)
        ReselectTracks(*title, record);
      co_return co_await CallAsync<proto::StreamRecord>(&GroupAdmission::ReissueTicket, admission_, std::move(record));
    case kAdmit:
      co_return co_await ReserveReplica(std::move(record), /*may_downgrade=*/true);
    case kReadmit:
      co_return co_await ReserveVersion(std::move(record), may_change_renditions);
    case kReplace:
      result = co_await ReserveVersion(record, may_change_renditions);
      if (result && result->ticket().group() != group_) admission_.ReleaseStream(id, record.ticket().resume_epoch());
      co_return result;
    case kRejectIfRevoked:
      if (!revocations_.set().CoversTicket(record.ticket())) co_return record;
      result = co_await RunAction(kRevoke, std::move(record), may_change_renditions);
      if (!result) co_return result;
      break;
    case kReject:
      break;
  }
  co_return MakeRevokedUrlError();
}

Task<proto::StreamRecord> StreamCoordinator::ReserveVersion(proto::StreamRecord record, bool may_change_renditions) {
  while (true) {
    const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
    if (title != nullptr && IsOfDeletedFilm(*title, record.ticket())) {
      co_return MakeError(ErrorCode::kNotFound, "the film of stream {} was deleted, and \"{}\" is now another one",
                          FormatId(GetStreamId(record)), title->name());
    }
    const bool follows_title = title != nullptr && may_change_renditions;
    if (follows_title) SelectCurrentVersion(*title, *record.mutable_ticket());
    auto reserved = co_await ReserveReplica(record, may_change_renditions);
    if (reserved || !follows_title || !IsReplacedSince(context_.catalog, record.ticket(), reserved.error()))
      co_return reserved;
  }
}

Task<proto::StreamRecord> StreamCoordinator::ReserveReplica(proto::StreamRecord record, bool may_downgrade) {
  const StreamRouter::EpochGuard guard = std::bind_front(&StreamCoordinator::GuardEpoch, this);
  auto reserved = co_await router_.ReserveStream(std::move(record), may_downgrade, guard);
  if (!reserved || reserved->ticket().group() == group_) co_return reserved;
  co_return co_await WriteRecord(*reserved);
}

// Another group cannot tell that this owner was deposed, and has read the position before a later viewer changed it.
Task<> StreamCoordinator::GuardEpoch(const proto::Ticket& ticket) {
  if (ticket.group() == group_) co_return {};
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(ticket.stream_id());
  record.set_forwarded_epoch(ticket.resume_epoch());
  const auto written = co_await WriteRecord(record);
  co_return written ? Result<>() : ForwardError(written);
}

Task<proto::StreamRecord> StreamCoordinator::WriteRecord(const proto::StreamRecord& record) {
  return CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, record);
}

Task<> StreamCoordinator::EndRevokedReservations() {
  while (true) {
    co_await SleepFor(context_.loop, kRecoveryPollInterval);
    if (!admission_.IsRecovered() || !revocations_.is_loaded()) continue;
    const auto records = co_await CallAsync<StreamRecordMap>(&PositionQuorum::ReadReservedRecords, quorum_);
    if (!records) continue;
    for (const auto& [id, record] : *records) {
      if (revocations_.set().CoversTicket(record.ticket())) ExecuteOperation(MakeSynchronization(record), IgnoreResult);
    }
    co_return {};
  }
}

}  // namespace stripecast
