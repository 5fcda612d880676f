#pragma once

#include "headend/streams/position_quorum.h"

namespace stripecast {

// A moved stream's previous group acknowledges reports until it has the move's pointer, which is written after the new
// group's record, or never if its owner fails. Returns false once `record` is known to have a position that late.
bool MayOriginHaveLaterPosition(const proto::StreamRecord& record);

// Gives `record` such a position. If that group cannot be read, it fails unless the viewer has supplied its own.
// `record` must outlive the task.
Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record);

}  // namespace stripecast
