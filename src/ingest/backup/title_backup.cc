#include "ingest/backup/title_backup.h"

#include "ingest/backup/backup_header.pb.h"
#include "media/demux/input_file.h"
#include "media/mp4/box.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr std::string_view kBackupSignature = "stripecast backup ";
// By whether the title has tracks. They have the same length.
constexpr std::string_view kFirstLines[] = {"stripecast backup 1\n", "stripecast backup 2\n"};
constexpr size_t kRecordHeaderSize = 16;
// Exceeds the largest manifest, and the revocations in the largest HTTP response.
constexpr uint64_t kMaxRecordSize = uint64_t{256} << 20;

std::string_view GetFirstLine(const proto::TitleInfo& title) { return kFirstLines[HasTracks(title) ? 1 : 0]; }

std::string WriteRecord(const std::string& payload) {
  BoxWriter writer;
  writer.WriteInteger(payload.size(), 8);
  writer.WriteInteger(ComputeChecksum(AsBytes(payload)), 8);
  return writer.bytes() + payload;
}

class BackupReader : public UnitSource {
 public:
  static Result<std::unique_ptr<BackupReader>> Open(const std::filesystem::path& path) {
    const Result<InputFile> file = InputFile::Open(path);
    const Result<Buffer> line = file ? file->ReadRange(0, kFirstLines[0].size()) : ForwardError(file);
    if (!line) return ForwardError(line);
    if (std::ranges::count(kFirstLines, AsText(line->span())) == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the file is not a backup of format version 1 or 2; a later version needs an upgrade");
    }
    auto reader = std::make_unique<BackupReader>();
    reader->file_ = *file;
    const Result<Buffer> record = reader->ReadRecord();
    if (!record) return ForwardError(record);
    const std::string fields(AsText(record->span()));
    if (!reader->title_.ParseFromString(fields) || !reader->extension_.ParseFromString(fields) ||
        AsText(line->span()) != GetFirstLine(reader->title_)) {
      return reader->MakeCorruptionError();
    }
    reader->title_.DiscardUnknownFields();
    reader->parts_ = ListCurrentParts(reader->title_);
    return reader;
  }

  [[nodiscard]] const proto::TitleInfo& title() const { return title_; }
  proto::RevocationList TakeRevocations() { return std::move(*extension_.mutable_revocations()); }
  [[nodiscard]] std::optional<proto::TitleRights> GetWindow() const {
    return extension_.has_window() ? std::optional(extension_.window()) : std::nullopt;
  }

  // Fails if anything follows the last part. Call it once, instead of SeekToPart.
  Result<> CheckFileEnd() {
    if (auto skipped = SkipParts(parts_.size()); !skipped) return skipped;
    if (offset_ >= file_.size()) return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "the backup of \"{}\" ends at byte {}, but the file has {} bytes; a file holds one backup, so "
                     "split joined ones at that byte",
                     title_.name(), offset_, file_.size());
  }

  // Call it once, before the first unit.
  Result<> SeekToPart(size_t position) {
    if (position >= parts_.size()) return MakeCorruptionError();
    if (auto skipped = SkipParts(position); !skipped) return skipped;
    const Result<Buffer> record = ReadRecord();
    Result<Manifest> manifest = record ? Manifest::Parse(record->span()) : ForwardError(record);
    if (!manifest) return ForwardError(manifest);
    manifest_ = std::move(*manifest);
    info_ = GetStorageInfo(title_, parts_[position]);
    return {};
  }

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (next_unit_ == manifest_.unit_count()) return std::nullopt;
    const UnitIndex unit = next_unit_++;
    const Result<Buffer> data = ReadVerified(manifest_.unit_lengths[unit], manifest_.unit_checksums[unit]);
    if (!data) return ForwardError(data);
    return SourceUnit{*data, manifest_.timeline.GetDuration(unit), manifest_.timeline.StartsOnKeyframe(unit)};
  }

  SourceSummary GetSummary() override {
    return {info_.source_sha256(), manifest_.timeline.init_segment(), manifest_.media_description};
  }
  Result<std::string> HashSourceFile() override { return info_.source_sha256(); }
  [[nodiscard]] uint64_t EstimateLength() const override { return info_.data_bytes(); }

 private:
  [[nodiscard]] std::unexpected<Error> MakeCorruptionError() const {
    return MakeError(ErrorCode::kInvalidArgument, "the backup is corrupt near byte {}", offset_);
  }

  Result<> SkipParts(size_t count) {
    for (const uint32_t part : std::span(parts_).first(count)) {
      if (const Result<Buffer> record = ReadRecord(); !record) return ForwardError(record);
      offset_ += GetStorageInfo(title_, part).data_bytes();
    }
    return {};
  }

  Result<Buffer> ReadVerified(uint64_t size, Checksum checksum) {
    if (offset_ + size > file_.size()) return MakeTruncationError(file_, "next record or unit", offset_ + size);
    Result<Buffer> bytes = file_.ReadRange(offset_, size);
    if (bytes && ComputeChecksum(bytes->span()) != checksum) return MakeCorruptionError();
    offset_ += size;
    return bytes;
  }

  Result<Buffer> ReadRecord() {
    const Result<Buffer> header = file_.ReadRange(offset_, kRecordHeaderSize);
    if (!header) return ForwardError(header);
    ByteReader reader(header->span());
    const uint64_t size = reader.ReadInteger(8);
    if (size > kMaxRecordSize) return MakeCorruptionError();
    offset_ += kRecordHeaderSize;
    return ReadVerified(size, reader.ReadInteger(8));
  }

  InputFile file_;
  uint64_t offset_ = kFirstLines[0].size();
  proto::TitleInfo title_;
  std::vector<uint32_t> parts_;
  proto::BackupHeaderExtension extension_;
  proto::RenditionInfo info_;
  Manifest manifest_;
  UnitIndex next_unit_ = 0;
};

}  // namespace

std::string WriteBackupHeader(const proto::TitleInfo& title, const proto::RevocationList& revocations,
                              const std::optional<proto::TitleRights>& window) {
  proto::BackupHeaderExtension extension;
  *extension.mutable_revocations() = revocations;
  if (window) *extension.mutable_window() = *window;
  return std::string(GetFirstLine(title)) + WriteRecord(title.SerializeAsString() + extension.SerializeAsString());
}

std::string WritePartHeader(const Manifest& manifest) { return WriteRecord(manifest.Serialize()); }

bool IsBackupFile(const std::filesystem::path& path) {
  const Result<InputFile> file = InputFile::Open(path);
  return file && AsText(file->ReadRange(0, kBackupSignature.size()).value_or(Buffer()).span()) == kBackupSignature;
}

Result<proto::TitleInfo> ReadBackupTitle(const std::filesystem::path& path) {
  const auto reader = BackupReader::Open(path);
  if (!reader) return ForwardError(reader);
  if (const Result<> checked = (*reader)->CheckFileEnd(); !checked) return ForwardError(checked);
  return (*reader)->title();
}

Result<proto::RevocationList> ReadBackupRevocations(const std::filesystem::path& path) {
  const auto reader = BackupReader::Open(path);
  if (!reader) return ForwardError(reader);
  return (*reader)->TakeRevocations();
}

Result<std::optional<proto::TitleRights>> ReadBackupWindow(const std::filesystem::path& path) {
  const auto reader = BackupReader::Open(path);
  if (!reader) return ForwardError(reader);
  return (*reader)->GetWindow();
}

Result<std::unique_ptr<UnitSource>> OpenBackupPart(const std::filesystem::path& path, size_t position) {
  auto reader = BackupReader::Open(path);
  if (const Result<> found = reader ? (*reader)->SeekToPart(position) : ForwardError(reader); !found)
    return ForwardError(found);
  return std::move(*reader);
}

}  // namespace stripecast
