#include "headend/streams/move_origin.h"

#include "headend/accounts/shard_table.h"
#include "headend/accounts/stream_registry.h"

namespace stripecast {

Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record) {
  const GroupIndex origin = record.viewer().move_origin().group();
  if (!record.viewer().has_move_origin() || origin == record.ticket().group() ||
      !IsGroupAvailable(context.cluster, origin)) {
    co_return {};
  }
  proto::FindStreams request;
  request.add_stream_ids(record.ticket().stream_id());
  auto read = co_await SearchGroup(context, context.cluster.FindGroup(origin)->config, request);
  // After this time, the origin has normally passed its last position on through the shard.
  const WallTime end_time = WallTime(Duration(record.ticket().admission_unix_us())) + (2 * kCopyInterval);
  if (!read && context.loop.GetWallTime() > end_time) co_return {};
  if (!read) co_return ForwardError(read);
  const proto::StreamRecord& stored = read->records[GetStreamId(record)];
  if (GetPositionVersion(stored) > GetPositionVersion(record)) {
    record.set_position_us(stored.position_us());
    SetPositionVersion(GetPositionVersion(stored), record);
  }
  co_return {};
}

}  // namespace stripecast
