#pragma once

#include "headend/streams/position_quorum.h"

namespace stripecast {

// If the stream of `record` has moved, gives `record` a later position that the stream's previous group has.
//
// That group acknowledges reports until it has the move's pointer, which is written after the new group's record, or
// never if its owner fails. Does nothing if that group is unavailable or removed. `record` must outlive the task.
Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record);

}  // namespace stripecast
