#include "headend/streams/move_origin.h"

#include "auth/credentials.h"
#include "headend/accounts/shard_table.h"
#include "headend/admission/reservation_tracker.h"

namespace stripecast {
namespace {

using Origin = proto::MoveOrigin;

// A later ticket in the same group ends the earlier ones.
bool MayServe(const proto::StreamRecord& record, const Origin& origin) {
  return origin.state() != Origin::ENDED && origin.group() != record.ticket().group();
}

bool MayHaveLaterPosition(const proto::StreamRecord& record, const Origin& origin) {
  // A single process reports to no earlier group once it has reported to a later one. A player's next report, however,
  // may reach any gateway, and one that has not learned of the move stores it with the ticket in the player's URL.
  return MayServe(record, origin) && origin.resume_epoch() >= record.viewer_epoch() &&
         (origin.state() == Origin::SERVING || PausesWithoutConnection(record));
}

// Returns the record that `origin` has after the write of `record`.
Task<proto::StreamRecord> SendFence(StreamContext context, StreamRouter& router, GroupIndex origin,
                                    const proto::StreamRecord& record) {
  // A group that can only be read still serves gateways, so its remaining nodes get the write, although that fails.
  if (!IsGroupAvailable(context.cluster, origin)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "stream {} has left group {}, which is unavailable and may still serve its earlier ticket; "
                        "retry, or abandon that group if it is lost",
                        FormatId(GetStreamId(record)), origin);
  }
  proto::StreamOperation operation;
  *operation.mutable_fence() = record;
  co_return co_await router.SendOperation(origin, std::move(operation));
}

Task<> ReadOriginPosition(StreamContext context, Origin origin, proto::StreamRecord& record) {
  if (IsGroupAvailable(context.cluster, origin.group())) {
    proto::FindStreams request;
    request.add_stream_ids(record.ticket().stream_id());
    auto read = co_await SearchGroup(context, context.cluster.FindGroup(origin.group())->config, request);
    if (read && read->is_current) {
      const proto::StreamRecord& stored = read->records[GetStreamId(record)];
      if (GetPositionVersion(stored) <= GetPositionVersion(record)) co_return {};
      CarryOverReport(stored, record);
      record.set_position_us(stored.position_us());
      SetPositionVersion(GetPositionVersion(stored), record);
      co_return {};
    }
  }
  // A drained group has passed its positions on before its removal. An abandonment gives up the reports that only that
  // group has, so the viewer's own position in a later group is then the latest one.
  const bool is_abandoned = IsGroupAbandoned(context.cluster, origin.group());
  if (context.cluster.IsGroupRemoved(origin.group()) && (!is_abandoned || origin.state() == Origin::LEFT)) co_return {};
  co_return MakeError(is_abandoned ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "stream {} has moved from group {}, which may have a later position and {}; resume with "
                      "allow_stale_position from about {} s",
                      FormatId(GetStreamId(record)), origin.group(), is_abandoned ? "was abandoned" : "is unavailable",
                      ToSeconds(Duration(record.position_us())));
}

}  // namespace

std::vector<GroupIndex> ListUnfencedOrigins(const ClusterView& cluster, const proto::StreamRecord& record) {
  std::vector<GroupIndex> groups;
  for (const Origin& origin : record.origins()) {
    if (MayServe(record, origin) && !cluster.IsGroupRemoved(origin.group())) groups.push_back(origin.group());
  }
  return groups;
}

Task<> FenceOrigins(StreamContext context, StreamRouter& router, proto::StreamRecord& record) {
  // Only a revocation recalls the leases of a group's gateways, and reaches a node that has missed the owner's write.
  // So it also goes to the fenced origins whose tickets have not expired, although it does not depend on them.
  const WallTime expiry_time = WallTime(Duration(record.ticket().admission_unix_us())) + kTicketLifetime;
  const bool includes_fenced_origins = record.is_revoked() && context.loop.GetWallTime() < expiry_time;
  std::vector<std::pair<Origin, Task<proto::StreamRecord>>> calls;
  for (const Origin& origin : record.origins()) {
    if (origin.group() != record.ticket().group() && !context.cluster.IsGroupRemoved(origin.group()) &&
        (origin.state() != Origin::ENDED || includes_fenced_origins)) {
      calls.emplace_back(origin, SendFence(context, router, origin.group(), record));
    }
  }
  Result<> result;
  for (const auto& [origin, call] : calls) {
    const auto stored = co_await call;
    if (!stored && origin.state() != Origin::ENDED) result = ForwardError(stored);
    if (!stored || stored->may_be_stale()) continue;
    // If the stream has since got a later ticket, its shard tells this group so.
    if (stored->ticket().resume_epoch() == record.ticket().resume_epoch()) MergeStreamRecord(*stored, record);
    AddOrigin(origin.group(), origin.resume_epoch(), Origin::ENDED, record);
  }
  co_return result;
}

bool MayOriginHaveLaterPosition(const proto::StreamRecord& record) {
  return std::ranges::any_of(record.origins(), std::bind_front(MayHaveLaterPosition, std::cref(record)));
}

Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record) {
  Result<> result;
  for (const Origin& origin : record.origins()) {
    if (!MayHaveLaterPosition(record, origin)) continue;
    const Result<> read = co_await ReadOriginPosition(context, origin, record);
    if (!read) result = read;
  }
  co_return result;
}

}  // namespace stripecast
