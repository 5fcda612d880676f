#include "media/validation/mp4_track_id_check.h"

#include <algorithm>

#include "media/mp4/box.h"

namespace stripecast {
namespace {

constexpr int kMaxBoxDepth = 11;  // That of libavformat.
constexpr size_t kBoxStartSize = 40;
constexpr std::string_view kParentTypes[] = {"dinf", "edts", "mdia", "minf", "moof", "moov",
                                             "mvex", "stbl", "traf", "trak", "tref", "udta"};

struct BoxCounts {
  size_t track_count = 0;
  size_t track_id_count = 0;
  size_t run_count = 0;
};

bool HasValidTrackId(ByteSpan track_header) {
  ByteReader reader(track_header);
  return reader.SkipBytes(reader.ReadUint32() >> 24 == 1 ? 16 : 8).ReadUint32() <= INT32_MAX;
}

Result<> CountBoxes(const InputFile& file, uint64_t offset, uint64_t end_offset, int depth, BoxCounts& counts) {
  while (offset < end_offset) {
    const Result<Buffer> start = file.ReadRange(offset, kBoxStartSize);
    if (!start) return ForwardError(start);
    const BoxHeader header = ParseBoxHeader(start->span(), end_offset - offset);
    const uint64_t size = std::min(header.size, end_offset - offset);
    if (size < header.header_size) break;
    if (header.type == "trak") ++counts.track_count;
    if (header.type == "tkhd" && HasValidTrackId(start->span().subspan(header.header_size))) ++counts.track_id_count;
    if (header.type == "trun") ++counts.run_count;
    if (depth < kMaxBoxDepth && std::ranges::count(kParentTypes, header.type) > 0) {
      Result<> counted = CountBoxes(file, offset + header.header_size, offset + size, depth + 1, counts);
      if (!counted) return counted;
    }
    offset += size;
  }
  return {};
}

}  // namespace

Result<> CheckMp4TrackIds(const InputFile& file) {
  BoxCounts counts;
  if (Result<> counted = CountBoxes(file, 0, file.size(), 0, counts); !counted) return counted;
  if (counts.run_count == 0 || counts.track_id_count >= counts.track_count) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt: {} of its {} MP4 tracks have no valid track id",
                   counts.track_count - counts.track_id_count, counts.track_count);
}

}  // namespace stripecast
