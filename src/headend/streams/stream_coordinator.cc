#include "headend/streams/stream_coordinator.h"

#include <limits>

#include "auth/ticket_renditions.h"
#include "base/task_completion.h"
#include "headend/accounts/account_streams.h"
#include "headend/admission/replica_choice.h"
#include "headend/admission/track_choice.h"
#include "headend/catalog/title_rights.h"
#include "headend/streams/move_origin.h"
#include "headend/streams/rights_enforcer.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr size_t kMaxQueuedOperations = 64;
constexpr uint32_t kMaxHopCount = 16;
constexpr uint64_t kAnyEpoch = std::numeric_limits<uint64_t>::max();

// A new viewer continues a replaced title at the same media time, in a rendition that the new version has.
void SelectCurrentVersion(const proto::TitleRecord& title, std::optional<uint32_t> max_rendition,
                          proto::Ticket& ticket) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version != nullptr && version->version() == ticket.title_version())
    UpdateRenditionIndex(*version, GetCurrentRevision(*version), ticket);
  ticket.set_title_version(title.current_version());
  ticket.clear_track_revision();
  ticket.clear_track_mask();
  if (version == nullptr) return;
  if (IsAdaptive(ticket) || std::cmp_greater_equal(ticket.rendition(), version->renditions_size())) {
    const bool has_limit = max_rendition && std::cmp_less(*max_rendition, version->renditions_size());
    ticket.set_rendition(has_limit ? *max_rendition : RankRenditions(*version).front());
  }
}

// Returns whether `action` may give a stream that has had a ticket its next one in another group.
bool MayChangeGroup(StreamAction action) {
  return action == StreamAction::kReadmit || action == StreamAction::kReplace || action == StreamAction::kMove;
}

// Makes the group of `ticket` an origin of `record`. Returns false if it is one already.
bool AddServingOrigin(const proto::Ticket& ticket, proto::StreamRecord& record) {
  return AddOrigin(ticket.group(), ticket.resume_epoch(), proto::MoveOrigin::SERVING, record);
}

}  // namespace

StreamCoordinator::StreamCoordinator(StreamContext context, StreamRouter& router, StreamRegistry& registry,
                                     StreamLimiter& limiter, PositionQuorum& quorum, GroupAdmission& admission,
                                     PositionCopier& copier)
    : context_(context),
      group_(quorum.fence().group()),
      router_(router),
      registry_(registry),
      limiter_(limiter),
      quorum_(quorum),
      admission_(admission),
      copier_(copier) {}

void StreamCoordinator::ExecuteOperation(Operation operation, RecordCompletion done) {
  // An operation in the stream's queue may have sent it and be waiting for it, so it must not wait there too.
  if (operation.has_reserve())
    return tasks_.AddTask(
        ReportCompletion(AcceptReservation(std::move(*operation.mutable_reserve())), std::move(done)));
  if (operation.has_fence())
    return tasks_.AddTask(ReportCompletion(AcceptFence(std::move(*operation.mutable_fence())), std::move(done)));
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
  const Result<> available = co_await ConfirmWindow(context_, TitleId{ticket.title_id()});
  if (!available) co_return ForwardError(available);
  // The sender's catalog may be later than this one, or so much older that it has chosen replicas which are about to be
  // deleted for lack of pins.
  if (!AreReplicasServing(context_.catalog, ticket)) co_await CallAsync(&CatalogView::Refresh, context_.catalog);
  if (!AreReplicasServing(context_.catalog, ticket))
    co_return MakeError(ErrorCode::kReplicaWithdrawn, "a replica in group {} takes no new streams", group_);
  const Reservation* reservation = admission_.FindReservation(GetStreamId(record));
  if (reservation != nullptr && reservation->resume_epoch >= ticket.resume_epoch())
    co_return MakeError(ErrorCode::kUnavailable, "stream {} has a later reservation; retry",
                        FormatId(GetStreamId(record)));
  // The write of the new ticket ends this group's earlier ones.
  for (proto::MoveOrigin& origin : *record.mutable_origins()) {
    if (origin.group() == group_) origin.set_state(proto::MoveOrigin::ENDED);
  }
  const bool is_first_reservation = reservation == nullptr;
  // Only a new stream lacks it. This owner has read every acknowledged revocation of the title, unlike the sender.
  if (record.viewer().min_revocation_epoch() == 0) {
    const proto::TitleRecord& title = *context_.catalog.FindByReplica(ReplicaId{ticket.replica_id()});
    record.mutable_viewer()->set_min_revocation_epoch(title.rights().revocation_epoch() + 1);
  }
  auto reserved = co_await CallAsync<proto::StreamRecord>(&GroupAdmission::ReserveStream, admission_, std::move(record),
                                                          reserve.is_last_replica());
  if (!reserved) co_return reserved;
  auto registered = co_await RegisterGrant(*reserved);
  if (!registered && is_first_reservation)
    admission_.ReleaseStream(GetStreamId(*reserved), reserved->ticket().resume_epoch());
  co_return registered;
}

Task<> StreamCoordinator::ProcessQueue(StreamId id) {
  for (auto& queue = queues_.at(id); !queue.empty(); queue.pop_front()) {
    Operation& operation = queue.front().operation;
    Result<LocatedStream> stream = co_await locator_.LocateStream(operation);
    // The stream may point back here by then, so the operation leaves the queue first.
    if (stream && stream->is_elsewhere && operation.has_move()) {
      queue.front().done(std::move(stream->record));
      continue;
    }
    if (stream && stream->is_elsewhere) {
      tasks_.AddTask(ReportCompletion(FollowPointer(stream->record.ticket().group(), std::move(operation)),
                                      std::move(queue.front().done)));
      continue;
    }
    Result<proto::StreamRecord> result = stream ? Result<proto::StreamRecord>() : ForwardError(stream);
    const proto::Ticket ticket = stream ? stream->record.ticket() : proto::Ticket();
    const bool was_current = ticket.title_version() != 0 && !IsVersionReplaced(context_.catalog, ticket);
    if (stream) result = co_await ApplyOperation(operation, std::move(*stream));
    if (!result && was_current && (operation.has_admit() || operation.has_resume()) &&
        IsReplacedSince(context_.catalog, ticket, result.error())) {
      queue.insert(std::next(queue.begin()), std::move(queue.front()));
      continue;
    }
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

Task<proto::StreamRecord> StreamCoordinator::FollowPointer(GroupIndex group, Operation operation) {
  if (operation.hop_count() >= kMaxHopCount)
    co_return MakeError(ErrorCode::kUnavailable, "stream {} is moving", FormatId(StreamId{operation.stream_id()}));
  operation.set_hop_count(operation.hop_count() + 1);
  auto record = co_await router_.SendOperation(group, operation);
  // Shortens a chain of pointers, and restarts this pointer's retention.
  if (record && !operation.has_look_up()) quorum_.WriteRecord(*record);
  co_return record;
}

Task<proto::StreamRecord> StreamCoordinator::ApplyOperation(const Operation& operation, LocatedStream stream) {
  const proto::StreamRecord& record = stream.record;
  if (operation.has_admit() || operation.has_resume() || operation.has_renew()) {
    Result<> permitted = co_await ConfirmWindow(context_, TitleId{record.ticket().title_id()});
    // An admission states its own end, as a resume may.
    if (permitted && !operation.has_admit() && !operation.resume().viewer().has_end_unix_s())
      permitted = CheckHardEnd(record.ticket().end_unix_s(), context_.loop.GetWallTime());
    if (!permitted) co_return ForwardError(permitted);
  }
  if (record.ticket().resume_epoch() != 0 && IsUnderTitleRevocation(context_.catalog, record))
    stream.record.set_is_revoked(true);
  const auto is_listed = [&] { return FindRendition(context_.catalog, record.ticket()) != nullptr; };
  const auto decide_transition = [&] {
    const Reservation* reservation = admission_.FindReservation(StreamId{operation.stream_id()});
    const bool is_replaced = IsVersionReplaced(context_.catalog, record.ticket());
    return DecideTransition(
        record, operation,
        {group_, stream.revocations, reservation, is_listed(), is_replaced, context_.loop.GetWallTime()});
  };
  Result<Transition> transition = decide_transition();
  // After a loss of etcd, the catalog may lack the rendition of a valid reservation.
  if (transition && std::ranges::count(transition->actions, StreamAction::kReplace) > 0 && !is_listed()) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    transition = confirmed ? decide_transition() : ForwardError(confirmed);
  }
  if (!transition) co_return ForwardError(transition);
  Result<proto::StreamRecord> result = std::move(transition->record);
  if (std::ranges::any_of(transition->actions, MayChangeGroup)) {
    if (stream.has_final_copy) result->set_final_copy_epoch(record.ticket().resume_epoch());
    if (result->final_copy_epoch() < record.ticket().resume_epoch()) AddServingOrigin(record.ticket(), *result);
  }
  std::optional<uint32_t> max_rendition;
  if (operation.resume().has_max_rendition()) max_rendition = operation.resume().max_rendition();
  for (const StreamAction action : transition->actions) {
    if (result)
      result = co_await RunAction(action, std::move(*result), transition->may_change_renditions, max_rendition);
  }
  co_return result;
}

Task<proto::StreamRecord> StreamCoordinator::RunAction(StreamAction action, proto::StreamRecord record,
                                                       bool may_change_renditions,
                                                       std::optional<uint32_t> max_rendition) {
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
      co_return co_await RevokeStream(std::move(record));
    case kReissue:
      if (const auto* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
          title != nullptr && may_change_renditions)
        ReselectTracks(*title, record);
      co_return co_await CallAsync<proto::StreamRecord>(&GroupAdmission::ReissueTicket, admission_, std::move(record));
    case kAdmit:
      co_return co_await ReserveReplica(std::move(record), /*may_downgrade=*/true);
    case kReadmit:
      co_return co_await ReserveVersion(std::move(record), may_change_renditions, max_rendition);
    case kReplace:
      result = co_await ReserveVersion(record, may_change_renditions, max_rendition);
      if (result && result->ticket().group() != group_) admission_.ReleaseStream(id, record.ticket().resume_epoch());
      co_return result;
    case kMove:
      co_return co_await MoveStream(std::move(record));
    case kRegister:
      co_return co_await RegisterGrant(std::move(record));
    case kReject:
      break;
  }
  co_return MakeRevokedUrlError();
}

Task<proto::StreamRecord> StreamCoordinator::RegisterGrant(proto::StreamRecord record) {
  const StreamId id = GetStreamId(record);
  copier_.TrackStream(id);
  const auto registration = co_await registry_.RegisterStream(record);
  if (!registration) co_return ForwardError(registration);
  // Another group has granted the stream at the same time, with a lower epoch.
  if (registration->earlier_copy && AddServingOrigin(registration->earlier_copy->ticket(), record)) {
    const auto written = co_await WriteRecord(record);
    if (!written) co_return written;
  }
  if (!registration->is_replicated) copier_.ScheduleCopy(id);
  if (IsUnderTitleRevocation(context_.catalog, record)) {
    auto revoked = co_await RevokeStream(std::move(record));
    if (!revoked) co_return revoked;
    co_return MakeError(ErrorCode::kPermissionDenied, "all streams of the title were revoked during the request");
  }
  if (registration->is_revoked) {
    auto revoked = co_await RevokeStream(std::move(record));
    co_return revoked ? MakeRevokedUrlError() : revoked;
  }
  if (registration->later_copy) {
    MergeStreamRecord(*registration->later_copy, record);
    if (record.ticket().group() != group_) co_await locator_.YieldStream(std::move(record));
    co_return MakeError(ErrorCode::kUnavailable, "stream {} has a later reservation; retry", FormatId(id));
  }
  if (!ListUnfencedOrigins(context_.cluster, record).empty()) copier_.ScheduleCopy(id);
  if (registration->may_exceed_limit) limiter_.EnforceLimit(record.ticket().account());
  co_return record;
}

Task<proto::StreamRecord> StreamCoordinator::RevokeStream(proto::StreamRecord record) {
  record.set_is_revoked(true);
  auto written = co_await WriteRecord(record);
  if (!written) co_return written;
  admission_.ReleaseStream(GetStreamId(record), kAnyEpoch);
  copier_.ScheduleCopy(GetStreamId(record));
  // Without it, the stream could continue from its copy while this group is unavailable.
  const auto registration = co_await registry_.RegisterStream(*written);
  if (!registration) co_return ForwardError(registration);
  if (registration->earlier_copy) AddServingOrigin(registration->earlier_copy->ticket(), *written);
  Result<> result = co_await FenceOrigins(context_, router_, *written);
  if (result && !registration->is_replicated) result = co_await registry_.WitnessRevocation(*written);
  if (!result) co_return ForwardError(result);
  if (!registration->later_copy || registration->later_copy->ticket().group() == group_) co_return written;
  // Another group has just granted a ticket. The reconciliation may have to pass this group's queue, and so cannot be
  // awaited.
  registry_.QueueReconciliation(*registration->later_copy);
  co_return MakeError(ErrorCode::kUnavailable, "stream {} is moving; retry", FormatId(GetStreamId(record)));
}

Task<proto::StreamRecord> StreamCoordinator::AcceptFence(proto::StreamRecord record) {
  const StreamId id = GetStreamId(record);
  auto stored = co_await WriteRecord(record);
  if (stored) stored = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  // A move in the queue releases the stream itself, and would take an earlier release for its viewer's stop.
  if (stored && !queues_.contains(id)) admission_.ReleaseStream(id, record.ticket().resume_epoch() - 1);
  co_return stored;
}

Task<proto::StreamRecord> StreamCoordinator::MoveStream(proto::StreamRecord record) {
  // 1. Reserve the other replica. The viewer plays on meanwhile.
  const StreamId id = GetStreamId(record);
  const proto::MoveOrigin origin = record.viewer().move_origin();
  const StreamRouter::EpochGuard guard = std::bind_front(&StreamCoordinator::GuardEpoch, this);
  auto moved = co_await router_.ReserveOtherGroup(std::move(record), guard);
  if (!moved || moved->ticket().group() == group_) co_return moved;

  // 2. With the pointer, the nodes end the old ticket and give its viewer the new one.
  moved = co_await WriteRecord(*moved);
  if (!moved || origin.group() != group_) co_return moved;

  // 3. They may have acknowledged a seek or a stop since the read. The shard passes that on, and with it that no
  // reader needs this group any longer.
  auto stored = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  admission_.ReleaseStream(id, origin.resume_epoch());
  if (!stored) co_return stored;
  const bool has_stopped = stored->released_epoch() >= origin.resume_epoch();
  if (!stored->may_be_stale()) AddOrigin(group_, origin.resume_epoch(), proto::MoveOrigin::ENDED, *stored);
  if (has_stopped) stored->set_released_epoch(std::max(stored->released_epoch(), moved->ticket().resume_epoch()));
  const auto registered = co_await registry_.RegisterStream(*stored);
  if (!registered) co_return ForwardError(registered);
  co_return moved;
}

Task<proto::StreamRecord> StreamCoordinator::ReserveVersion(proto::StreamRecord record, bool may_change_renditions,
                                                            std::optional<uint32_t> max_rendition) {
  while (true) {
    const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
    if (title != nullptr && IsOfDeletedFilm(*title, record.ticket())) {
      co_return MakeError(ErrorCode::kNotFound, "the film of stream {} was deleted, and \"{}\" is now another one",
                          FormatId(GetStreamId(record)), title->name());
    }
    const bool follows_title = title != nullptr && may_change_renditions;
    if (follows_title) SelectCurrentVersion(*title, max_rendition, *record.mutable_ticket());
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

}  // namespace stripecast
