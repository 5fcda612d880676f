#include "headend/streams/move_origin.h"

#include "headend/accounts/shard_table.h"
#include "headend/streams/position_quorum.h"

namespace stripecast {

bool MayOriginHaveLaterPosition(const proto::StreamRecord& record) {
  const proto::MoveOrigin& origin = record.viewer().move_origin();
  // A sequence above 0 is that of a report in the new group.
  return record.viewer().has_move_origin() && origin.group() != record.ticket().group() &&
         origin.state() != proto::MoveOrigin::ENDED && record.sequence() == 0;
}

Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record) {
  if (!MayOriginHaveLaterPosition(record)) co_return {};
  const GroupIndex origin = record.viewer().move_origin().group();
  if (IsGroupAvailable(context.cluster, origin)) {
    proto::FindStreams request;
    request.add_stream_ids(record.ticket().stream_id());
    auto read = co_await SearchGroup(context, context.cluster.FindGroup(origin)->config, request);
    if (read) {
      const proto::StreamRecord& stored = read->records[GetStreamId(record)];
      if (GetPositionVersion(stored) <= GetPositionVersion(record)) co_return {};
      record.set_position_us(stored.position_us());
      SetPositionVersion(GetPositionVersion(stored), record);
      co_return {};
    }
  }
  // A drained group has finished its moves before its removal.
  const bool is_abandoned = IsGroupAbandoned(context.cluster, origin);
  if (record.viewer().move_origin().state() == proto::MoveOrigin::LEFT ||
      (context.cluster.IsGroupRemoved(origin) && !is_abandoned)) {
    co_return {};
  }
  co_return MakeError(is_abandoned ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "stream {} was moving from group {}, which may have a later position and {}; resume with "
                      "allow_stale_position from about {} s",
                      FormatId(GetStreamId(record)), origin, is_abandoned ? "was abandoned" : "is unavailable",
                      ToSeconds(Duration(record.position_us())));
}

}  // namespace stripecast
