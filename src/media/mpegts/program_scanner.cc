#include "media/mpegts/program_scanner.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <utility>

#include "media/mp4/box.h"

namespace stripecast {
namespace {

constexpr uint8_t kPatTableId = 0;
constexpr uint8_t kPmtTableId = 2;
constexpr size_t kSectionHeaderSize = 8;
constexpr size_t kCrcSize = 4;

struct PmtEntry {
  uint32_t pid = 0;
  std::string format;
  std::string language;
};

bool IsValidSection(ByteSpan section) {
  return section.size() >= kSectionHeaderSize + kCrcSize && (section[5] & 1) != 0 &&  // The flag means "current".
         boost::crc<32, 0x04c11db7, UINT32_MAX, 0, false, false>(section.data(), section.size()) == 0;
}

// The stream types are private, and other systems use them for data.
bool IsSampleEncrypted(std::string_view format, const PesHeader& header) {
  return (format == "\xdb" && header.is_video()) || (format == "\xcf" && header.is_audio()) ||
         format.ends_with("ac3d") || format.ends_with("ec3d");
}

std::vector<PmtEntry> ParsePmtEntries(ByteSpan bytes) {
  constexpr uint64_t kRegistrationTag = 5;
  constexpr uint64_t kLanguageTag = 10;
  constexpr uint64_t kPrivateDataTag = 15;
  constexpr uint64_t kExtensionTag = 0x7f;
  constexpr char kOpusLayoutExtension = '\x80';
  // Teletext, subtitles, AC-3, E-AC-3, DTS and AAC in DVB.
  constexpr uint64_t kCodecTags[] = {0x56, 0x59, 0x6a, 0x7a, 0x7b, 0x7c};
  std::vector<PmtEntry> entries;
  for (ByteReader reader(bytes); reader.remainder().size() >= 5;) {
    PmtEntry entry{.format = std::string(AsText(reader.ReadBytes(1)))};
    entry.pid = reader.ReadInteger(2) & 0x1fff;
    const bool is_private = entry.format == "\6";
    for (ByteReader descriptors(reader.ReadBytes(reader.ReadInteger(2) & 0xfff)); !descriptors.remainder().empty();) {
      const uint64_t tag = descriptors.ReadInteger(1);
      const std::string_view body = AsText(descriptors.ReadBytes(descriptors.ReadInteger(1)));
      if (tag == kPrivateDataTag && (body == "ac3d" || body == "ec3d")) entry.format += body;
      if (tag == kLanguageTag) entry.language = body;
      if (is_private && tag == kRegistrationTag) entry.format += body.substr(0, 4);
      if (is_private && tag == kExtensionTag && body.starts_with(kOpusLayoutExtension)) entry.format += body;
      if (is_private && std::ranges::count(kCodecTags, tag) > 0) entry.format += static_cast<char>(tag);
    }
    if (std::ranges::count(entries, entry.pid, &PmtEntry::pid) == 0) entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace

void ProgramScanner::AddPacket(const TsPacket& packet, uint64_t offset) {
  offset_ = offset;
  if (const std::optional<PesHeader> header = ParsePesHeader(packet.starts_payload ? packet.payload : ByteSpan())) {
    if (const auto index = stream_indexes_.find(packet.pid); index == stream_indexes_.end()) {
      unlisted_offsets_.try_emplace(packet.pid, offset);
    } else {
      ElementaryStream& stream = streams_[index->second];
      if (!stream.ranges.back().data_offset) stream.ranges.back().data_offset = pat_offset_;
      has_sample_encryption_ |= IsSampleEncrypted(stream.format, *header);
    }
  } else if (IsTablePid(packet.pid)) {
    if (packet.pid == 0 && packet.starts_payload) pat_offset_ = offset;
    AddSectionBytes(packet);
  }
}

void ProgramScanner::AddSectionBytes(const TsPacket& packet) {
  std::string& pending = sections_[packet.pid];
  ByteReader reader(packet.payload);
  const ByteSpan continuation = reader.ReadBytes(packet.starts_payload ? reader.ReadInteger(1) : packet.payload.size());
  if (!pending.empty()) ParseSections(pending += AsText(continuation));
  if (packet.starts_payload) ParseSections(pending = AsText(reader.remainder()));
}

void ProgramScanner::ParseSections(std::string& pending) {
  while (pending.size() >= 3) {
    const size_t size = 3 + (ByteReader(AsBytes(pending)).ReadInteger(3) & 0xfff);
    if (pending.size() < size) return;
    if (const ByteSpan section = AsBytes(pending).first(size); IsValidSection(section)) {
      ByteReader body(section.subspan(kSectionHeaderSize, size - kSectionHeaderSize - kCrcSize));
      if (section[0] == kPatTableId) ParsePat(body.remainder(), /*is_complete=*/section[7] == 0);
      if (section[0] == kPmtTableId)
        ParsePmt(section[3] << 8 | section[4], body.SkipBytes(body.ReadUint32() & 0xfff).remainder());
    }
    pending.erase(0, size);
  }
}

void ProgramScanner::ParsePat(ByteSpan entries, bool is_complete) {
  std::map<uint32_t, uint32_t> pmt_pids;
  for (ByteReader reader(entries); !reader.remainder().empty();) {
    if (const uint32_t entry = reader.ReadUint32(); entry >> 16 != 0) pmt_pids[entry >> 16] = entry & 0x1fff;
  }
  for (Program& program : programs_) {
    if (is_complete && !pmt_pids.contains(program.number)) program.number = 0;
  }
  for (const auto& [number, pid] : pmt_pids) {
    sections_.try_emplace(pid);
    if (std::ranges::count(programs_, number, &Program::number) > 0) continue;
    if (const auto dropped = std::ranges::find(programs_, 0U, &Program::number); dropped != programs_.end()) {
      dropped->number = number;
    } else {
      programs_.push_back({number, pid});
    }
  }
}

void ProgramScanner::ParsePmt(uint32_t program_number, ByteSpan entries) {
  const auto program = std::ranges::find(programs_, program_number, &Program::number);
  if (program == programs_.end() || program->entries == AsText(entries)) return;
  const size_t program_index = program - programs_.begin();
  program->entries = AsText(entries);
  std::vector<PmtEntry> unmatched = ParsePmtEntries(entries);
  // A stream that several programs share belongs to the first.
  std::erase_if(unmatched, [&](const PmtEntry& entry) {
    return stream_indexes_.contains(entry.pid) &&
           streams_[stream_indexes_.at(entry.pid)].program_index != program_index;
  });
  std::map<size_t, uint32_t> pids;  // By stream index.
  for (int max_distance = 0; max_distance <= 3; ++max_distance) {
    std::erase_if(unmatched, [&](const PmtEntry& entry) {
      return std::ranges::any_of(streams_, [&](const ElementaryStream& stream) {
        const bool has_other_language = stream.language != entry.language;
        const int distance = (has_other_language ? 2 : 0) + (stream.ranges.back().pid != entry.pid ? 1 : 0);
        return stream.program_index == program_index && stream.format == entry.format && distance <= max_distance &&
               pids.emplace(&stream - streams_.data(), entry.pid).second;
      });
    });
  }
  const uint64_t begin_offset = streams_.empty() ? 0 : offset_;
  for (const PmtEntry& entry : unmatched) {
    pids.emplace(streams_.size(), entry.pid);
    streams_.push_back({program_index, entry.format, entry.language});
  }
  AssignPids(program_index, pids, begin_offset);
}

void ProgramScanner::AssignPids(size_t program_index, const std::map<size_t, uint32_t>& pids, uint64_t begin_offset) {
  for (const auto& [pid, index] : std::map(stream_indexes_)) {
    if (streams_[index].program_index == program_index && (!pids.contains(index) || pids.at(index) != pid))
      ReleasePid(pid);
  }
  for (const auto& [index, pid] : pids) {
    if (!stream_indexes_.emplace(pid, index).second) continue;
    ElementaryStream::Range range{pid, begin_offset};
    // A recording starts between tables, and a muxer may use a new PID before it repeats the PMT.
    if (const auto unlisted = unlisted_offsets_.extract(pid)) {
      range.data_offset = range.begin_offset = std::min(begin_offset, unlisted.mapped());
    }
    streams_[index].ranges.push_back(range);
    ++range_count_;
  }
}

void ProgramScanner::ReleasePid(uint32_t pid) {
  streams_[stream_indexes_.extract(pid).mapped()].ranges.back().end_offset = offset_;
}

}  // namespace stripecast
