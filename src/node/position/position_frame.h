#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "node/position/position_frame.pb.h"

namespace stripecast {

constexpr const char* kPositionDirectory = "positions";

// Returns `frame` with `records` appended, and with its format version, length and checksum.
// Of `updated_records`, only the fields of a PositionUpdate are encoded.
std::string EncodePositionFrame(proto::PositionFrame frame, const std::vector<const proto::StreamRecord*>& records,
                                const std::vector<const proto::StreamRecord*>& updated_records = {});

void ApplyPositionUpdate(const proto::PositionUpdate& update, proto::StreamRecord& record);

// Decodes the frame at the start of `bytes` and removes it from `bytes`. Fails with kDataLoss if it is torn or corrupt,
// and with kFailedPrecondition if a later version wrote it.
Result<proto::PositionFrame> ConsumePositionFrame(ByteSpan& bytes);

}  // namespace stripecast
