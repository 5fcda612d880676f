#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "node/positions/position_frame.pb.h"
#include "protocol/stream_record.h"

namespace stripecast {

constexpr const char* kPositionDirectory = "positions";

// Returns `frame` with `records` appended, and with its format version, length and checksum.
// Of `updated_records`, only the fields of a PositionUpdate are encoded.
std::string EncodePositionFrame(proto::PositionFrame frame, const std::vector<const proto::StreamRecord*>& records,
                                const std::vector<const proto::StreamRecord*>& updated_records = {});

// Returns the content of an archive file, in which the times of a record are relative to its resume epoch. It
// omits the replica of a record that has no use for it.
std::string EncodeArchiveFrame(const StreamRecordMap& records);

void ApplyPositionUpdate(const proto::PositionUpdate& update, proto::StreamRecord& record);

// Decodes the log's frame at the start of `bytes` and removes it from `bytes`. Fails with kDataLoss if it is torn or
// corrupt, and with kFailedPrecondition if a later version wrote it.
Result<proto::PositionFrame> ConsumePositionFrame(ByteSpan& bytes);

// A record of a frame, of which only the fields that a search compares are decoded. It refers to the frame's bytes.
struct EncodedRecord {
  StreamId id{};
  std::string_view account;
  std::array<uint64_t, 2> link_ids{};  // Ticket.link_id and Ticket.first_link_id.
  uint64_t copied_stream_id = 0;       // ShardEntry.stream_id.
  uint32_t shard = 0;
  WallTime update_time;
  std::string_view bytes;  // See DecodeRecord.
  bool has_relative_times = false;
};

Result<proto::StreamRecord> DecodeRecord(const EncodedRecord& encoded);

// Returns the records of the frame at the start of `bytes` without allocating them, and fails as
// ConsumePositionFrame does. It skips the records whose encoding does not contain `required_text`.
Result<std::vector<EncodedRecord>> ListEncodedRecords(ByteSpan bytes, std::string_view required_text = {});

}  // namespace stripecast
