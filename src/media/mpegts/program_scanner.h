#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "media/mpegts/ts_packet.h"

namespace stripecast {

// An elementary stream of a transport stream, followed through the changes of the program map.
struct ElementaryStream {
  struct Range {
    uint32_t pid = 0;
    uint64_t begin_offset = 0;
    uint64_t end_offset = UINT64_MAX;
    std::optional<uint64_t> data_offset;  // Of the last PAT before the range's first PES packet.
  };

  size_t program_index = 0;  // A program that replaces another takes its index.
  std::string format;        // The stream type, then the descriptors that identify a private one.
  std::string language;
  std::vector<Range> ranges;
};

// Reads the PAT and the PMTs of a transport stream.
//
// Tables are compared by content, because joined files repeat version numbers. An entry of a changed PMT continues a
// stream of its program that has the same format: preferably the one with its language, then the one with its PID.
class ProgramScanner {
 public:
  // Call it for each packet, in order.
  void AddPacket(const TsPacket& packet, uint64_t offset);

  [[nodiscard]] const std::vector<ElementaryStream>& streams() const { return streams_; }
  [[nodiscard]] size_t range_count() const { return range_count_; }
  // Whether any stream is audio or video with HLS's SAMPLE-AES.
  [[nodiscard]] bool has_sample_encryption() const { return has_sample_encryption_; }
  // Of the first PMT of each program.
  [[nodiscard]] uint32_t GetFirstPmtPid(size_t program_index) const { return programs_[program_index].first_pmt_pid; }
  [[nodiscard]] bool IsTablePid(uint32_t pid) const { return sections_.contains(pid); }
  // The offset of the first PES packet of each PID that no PMT listed, at that time or later.
  [[nodiscard]] const std::map<uint32_t, uint64_t>& unlisted_offsets() const { return unlisted_offsets_; }

 private:
  struct Program {
    uint32_t number = 0;  // 0 after the PAT has dropped it.
    uint32_t first_pmt_pid = 0;
    std::string entries;  // Of its last PMT.
  };

  void AddSectionBytes(const TsPacket& packet);
  void ParseSections(std::string& pending);
  void ParsePat(ByteSpan entries, bool is_complete);
  void ParsePmt(uint32_t program_number, ByteSpan entries);
  void AssignPids(size_t program_index, const std::map<size_t, uint32_t>& pids, uint64_t begin_offset);
  void ReleasePid(uint32_t pid);

  std::vector<Program> programs_;
  std::vector<ElementaryStream> streams_;
  std::map<uint32_t, size_t> stream_indexes_;             // By current PID.
  std::map<uint32_t, std::string> sections_ = {{0, ""}};  // The incomplete section of each PID that has had a table.
  std::map<uint32_t, uint64_t> unlisted_offsets_;
  size_t range_count_ = 0;
  uint64_t offset_ = 0;
  uint64_t pat_offset_ = 0;
  bool has_sample_encryption_ = false;
};

}  // namespace stripecast
