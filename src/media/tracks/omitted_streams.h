#pragma once

#include <map>

#include "base/result.h"
#include "media/mpegts/pid_map.h"
#include "media/mpegts/program_scanner.h"

namespace stripecast {

// A file that is stored unchanged may have streams that no player gets, such as LATM audio, bitmap subtitles, timecodes
// or SCTE-35. This finds each stream of such a file that its media description lacks.
class OmittedStreamScanner {
 public:
  explicit OmittedStreamScanner(proto::MediaDescription description) : description_(std::move(description)) {}

  // The header of an MP4 file lists all of its streams. MPEG-TS can gain one at any packet, so it needs every unit.
  [[nodiscard]] bool NeedsUnits() const;
  // Call it for the units of the file, in order.
  void AddUnit(ByteSpan unit);
  // Returns a phrase for each omitted stream.
  [[nodiscard]] Result<std::vector<std::string>> ListStreams() const;

 private:
  void AddTsPacket(const TsPacket& packet, uint64_t offset);

  proto::MediaDescription description_;
  PidMap pid_map_{description_};
  ProgramScanner programs_;
  std::string file_start_;
  uint64_t end_offset_ = 0;
  // By PID: the first packet that starts data of an omitted stream.
  std::map<uint32_t, uint64_t> omitted_offsets_;
};

}  // namespace stripecast
