#include "headend/streams/stream_locator.h"

#include "headend/accounts/account_streams.h"
#include "headend/admission/replica_choice.h"
#include "headend/cluster/restored_nodes.h"
#include "headend/streams/move_origin.h"
#include "headend/streams/stream_transition.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

bool IsKnown(const proto::StreamRecord& record) { return record.ticket().resume_epoch() != 0; }

uint64_t GetRequestLink(const Operation& operation) {
  return (operation.has_admit() ? operation.admit().viewer() : operation.resume().viewer()).link_id();
}

// Returns whether a renewal of the viewer of `copy` may continue without the positions that only its group has.
bool SuppliesPosition(const Operation::Renew& renew, const proto::StreamRecord& copy) {
  return renew.has_position_us() || (renew.has_no_reports() && !HasPlayerReport(copy));
}

}  // namespace

Task<> StreamLocator::ConfirmHolder(const proto::StreamRecord& record) {
  return router_.ConfirmGroup(IsKnown(record) ? record.ticket().group() : group_);
}

bool StreamLocator::IsElsewhere(const proto::StreamRecord& record) const {
  return IsKnown(record) && ResolveGroup(context_.cluster, record.ticket().group())->config.group() != group_;
}

bool StreamLocator::IsHolderAvailable(const proto::StreamRecord& record, const Operation& operation) const {
  return CanPerformOperation(context_.cluster, ResolveGroup(context_.cluster, record.ticket().group())->config.group(),
                             operation);
}

Task<StreamRegistry::StreamCopy> StreamLocator::ReadCopy(const Operation& operation,
                                                         const proto::StreamRecord& record) {
  const uint64_t link_id = GetRequestLink(operation);
  // Only a stream whose record is here can do with one of two groups.
  const bool is_here = IsKnown(record) && record.ticket().group() == group_;
  const ShardConsistency consistency = is_here ? ShardConsistency::kRevocations : ShardConsistency::kAllWrites;
  if (IsKnown(record)) return registry_.ReadStream(record.ticket(), link_id, consistency);
  if (!operation.has_admit()) return registry_.FindStream(StreamId{operation.stream_id()}, link_id, consistency);
  proto::Ticket ticket;
  ticket.set_stream_id(operation.stream_id());
  ticket.set_account(operation.admit().account());
  return registry_.ReadKeyStream(std::move(ticket), link_id);
}

std::unexpected<Error> StreamLocator::ExplainAbsence(const Operation& operation,
                                                     const StreamRegistry::StreamCopy& copy) const {
  const StreamId id{operation.stream_id()};
  const std::optional<GroupIndex> home_group = GetHomeGroup(id);
  if (home_group != group_ && !copy.completeness) return ForwardError(copy.completeness);
  if (operation.has_renew() && home_group && !IsGroupKnown(context_.cluster, *home_group))
    return MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", *home_group);
  return MakeUnknownStreamError(id);
}

Task<> StreamLocator::YieldStream(proto::StreamRecord record) {
  // The shard passes the positions that the viewer has reported here since on to the other group.
  const auto registered = co_await registry_.RegisterStream(record);
  if (!registered) co_return ForwardError(registered);
  const auto written = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, record);
  // Otherwise this group remains an origin of the stream, which the other group's owner fences later.
  if (written) admission_.ReleaseStream(GetStreamId(record), record.ticket().resume_epoch() - 1);
  co_return {};
}

Task<LocatedStream> StreamLocator::LocateStream(const Operation& operation) {
  // 1. Read this group's record. The group to which it points reads the shard, and a limit check has just done so.
  const StreamId id{operation.stream_id()};
  auto stored = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  if (!stored) co_return ForwardError(stored);
  LocatedStream stream{.record = *stored};
  proto::StreamRecord& record = stream.record;
  record.clear_may_be_stale();
  Result<> confirmed = co_await ConfirmHolder(record);
  if (!confirmed) co_return ForwardError(confirmed);
  // A pointer to an abandoned group leads to its successor, whose own pointer may be older and lead back.
  const bool may_be_in_cycle = operation.hop_count() >= 2;
  stream.is_elsewhere = IsElsewhere(record) && IsHolderAvailable(record, operation) && !may_be_in_cycle;
  const bool is_limit_check = operation.look_up().limit_ballot() != 0 && HasReservation(record, group_);
  if (stream.is_elsewhere || (is_limit_check && !stored->may_be_stale())) co_return stream;

  // 2. Merge the shard's copy.
  auto copy = co_await ReadCopy(operation, record);
  if (!copy) co_return ForwardError(copy);
  stream.revocations = std::move(copy->revocations);
  stream.revocations.AddRecord(operation.reconcile());
  if (GetStreamId(copy->record) == id) {
    CarryOverReport(record, copy->record);
    MergeStreamRecord(copy->record, record);
  }
  if (!IsKnown(record) && operation.has_admit()) co_return stream;
  confirmed = co_await ConfirmHolder(record);
  if (!confirmed) co_return ForwardError(confirmed);
  const bool is_final = IsKnown(copy->record) && !copy->record.is_pointer() &&
                        copy->record.ticket().resume_epoch() == record.ticket().resume_epoch();
  stream.has_final_copy = is_final;
  const bool is_usable = is_final || operation.allows_stale_position() || SuppliesPosition(operation.renew(), record);

  // 3. The stream is in another group.
  if (IsElsewhere(record)) {
    const bool was_here = IsKnown(*stored) && !IsElsewhere(*stored);
    if (was_here) confirmed = co_await YieldStream(record);
    if (!confirmed) co_return ForwardError(confirmed);
    stream.is_elsewhere = was_here || IsHolderAvailable(record, operation) || !is_usable || !copy->completeness;
    if (stream.is_elsewhere && !is_usable && !IsHolderAvailable(record, operation) && !operation.has_reconcile()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the exact position of stream {} is in group {}, which is unavailable; retry, or resume with "
                          "allow_stale_position from about {} s",
                          FormatId(id), record.ticket().group(), ToSeconds(Duration(record.position_us())));
    }
    if (stream.is_elsewhere) co_return stream;
  } else if (stored->may_be_stale() &&
             (IsKnown(record) ? !operation.allows_stale_position() : GetHomeGroup(id) == group_)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the latest position of stream {} may be on an unavailable node of group {}; {}", FormatId(id),
                        group_, DescribeStaleReadRemedy(context_.cluster, group_));
  }
  if (!IsKnown(record)) co_return ExplainAbsence(operation, *copy);
  Result<> merged;
  if (operation.has_admit() || operation.has_resume() || operation.has_look_up())
    merged = co_await MergeOriginPosition(context_, record);
  // A lookup still describes a stream that has continued, and a revoked stream has no resume for which to wait.
  const bool is_revoked = record.is_revoked() || stream.revocations.CoversTicket(record.ticket());
  if (!merged && !operation.allows_stale_position() && !operation.has_look_up() && !is_revoked)
    co_return ForwardError(merged);
  if (!is_final && record.ticket().group() == group_ && !IsStreamActive(record)) copier_.ScheduleCopy(id);

  // 4. Its group was abandoned. A revocation needs no position.
  const bool is_lost = IsPositionLost(context_.cluster, record) && !is_usable;
  if (IsPositionLost(context_.cluster, record) && !copy->completeness && (!operation.has_admit() || is_usable))
    co_return ForwardError(copy->completeness);
  if (is_lost && !is_revoked && !operation.has_admit() && !operation.has_revoke() && !operation.has_reconcile()) {
    co_return MakeError(ErrorCode::kNotFound,
                        "the exact position of stream {} was lost with group {}; resume it with allow_stale_position, "
                        "or start a new stream, for example at its last known position of {} s",
                        FormatId(id), record.ticket().group(), ToSeconds(Duration(record.position_us())));
  }

  // 5. An idempotency key whose position or film is gone starts a new stream, with higher epochs.
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record.ticket().title_id()});
  const bool has_no_film = title != nullptr && IsOfDeletedFilm(*title, record.ticket());
  if (operation.has_admit() && (is_lost || has_no_film) && !record.is_revoked()) {
    record.set_forwarded_epoch(std::max(record.forwarded_epoch(), record.ticket().resume_epoch()));
    record.clear_ticket();
  }
  const bool is_exact =
      IsElsewhere(record) || IsPositionLost(context_.cluster, record) ? is_final : !stored->may_be_stale();
  record.set_may_be_stale(operation.has_look_up() && (!is_exact || !merged));
  ReleaseIfGroupIsRemoved(context_.cluster, record);
  co_return stream;
}

}  // namespace stripecast
