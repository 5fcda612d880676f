#include "node/storage/marker_log.h"

#include <spdlog/spdlog.h>

#include "node/storage/record_file.h"
#include "protocol/catalog_stamp.h"
#include "protocol/catalog_stamp_migration.h"
#include "protocol/title_tracks.h"
#include "rpc/channel.h"

namespace stripecast {
namespace {

const std::string kPath = "markers.log";
constexpr std::string_view kFormat = "stripecast-markers";
// Version 2 may have the markers of tracks, which a reader of version 1 would take for rendition 0.
constexpr uint32_t kFormatVersion = 2;
constexpr size_t kMinObsoleteRecordCount = 1000;

void AppendStampRecord(const proto::CatalogStamp& stamp, std::string& records) {
  proto::ReplicaMarker record;
  *record.mutable_stamp() = stamp;
  AppendRecord(record.SerializeAsString(), records);
}

}  // namespace

const proto::RenditionInfo& GetMarkerRendition(const proto::ReplicaMarker& marker) {
  return GetStorageInfo(marker.title(), marker.replica());
}

Task<> MarkerLog::LoadMarkers() {
  const auto bytes = co_await CallAsync<Buffer>(&Disk::ReadFile, disk_, kPath);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) co_return {};
  if (!bytes && bytes.error().code == ErrorCode::kDataLoss) {
    spdlog::warn("{}; peers will supply its markers", bytes.error().message);
    co_return {};
  }
  if (!bytes) co_return ForwardError(bytes);
  const auto file = ParseRecordFile(bytes->span(), kFormat, kFormatVersion);
  if (!file) co_return ForwardError(file);
  if (!file->is_intact) spdlog::warn("{} is torn or corrupt after {} records", kPath, file->records.size());

  std::vector<proto::ReplicaMarker> batch;
  proto::ReplicaMarker marker;
  for (const std::string_view record : file->records) {
    if (!ParseMessage(AsBytes(record), marker)) continue;
    if (marker.has_stamp()) {
      stamp_ = marker.stamp();
      continue;
    }
    batch.push_back(marker);
    batch.back().clear_is_continued();
    if (marker.is_continued()) continue;
    for (proto::ReplicaMarker& loaded : std::exchange(batch, {})) markers_[GetReplicaId(loaded)] = std::move(loaded);
  }
  MigrateStamp(stamp_);
  for (const auto& [id, loaded] : markers_) digest_ ^= HashMarker(loaded);
  record_count_ = file->records.size();
  file_length_ = bytes->size();
  // The next write converts a file of version 1.
  is_file_intact_ =
      file->is_intact && batch.empty() && AsText(bytes->span()).starts_with(EncodeFileHeader(kFormat, kFormatVersion));
  // The previous process may have ended between an append and its sync.
  co_return co_await CallAsync(&Disk::SyncFile, disk_, kPath);
}

const proto::ReplicaMarker* MarkerLog::FindMarker(ReplicaId id) const {
  const auto entry = markers_.find(id);
  return entry == markers_.end() ? nullptr : &entry->second;
}

bool MarkerLog::IsCommitted(ReplicaId id) const {
  const proto::ReplicaMarker* marker = FindMarker(id);
  return marker != nullptr && IsCommitMarker(*marker);
}

bool MarkerLog::HasFinalMarker(ReplicaId id) const {
  const proto::ReplicaMarker* marker = FindMarker(id);
  return marker != nullptr && !IsPartialMarker(*marker);
}

bool MarkerLog::IsPlayable(ReplicaId id) const {
  const proto::ReplicaMarker* marker = FindMarker(id);
  return marker != nullptr && !IsTombstone(*marker);
}

void MarkerLog::EraseOtherGroups(GroupIndex group) {
  std::erase_if(markers_, [this, group](const auto& entry) {
    if (entry.second.replica().group() == group) return false;
    digest_ ^= HashMarker(entry.second);
    return true;
  });
}

Result<> MarkerLog::MergeStamp(const proto::CatalogStamp& stamp) {
  const bool is_newer = IncludesStamp(stamp, stamp_);
  if (!is_newer && (stamp.epoch() != stamp_.epoch() || !IncludesStamp(stamp_, stamp))) {
    return MakeError(ErrorCode::kUnavailable,
                     "the sender's catalog of epoch {} lacks changes that this node has seen in epoch {}",
                     stamp.epoch(), stamp_.epoch());
  }
  proto::CatalogStamp merged = is_newer ? stamp : stamp_;
  MergeStampContents(merged, is_newer ? stamp_ : stamp);
  if (merged.SerializeAsString() == stamp_.SerializeAsString()) return {};
  stamp_ = std::move(merged);
  AppendStampRecord(stamp_, unwritten_records_);
  ++record_count_;
  return {};
}

void MarkerLog::MergeMarker(const proto::ReplicaMarker& marker) {
  const proto::ReplicaMarker* present_marker = FindMarker(GetReplicaId(marker));
  if (present_marker != nullptr && !SupersedesMarker(marker, *present_marker)) return;
  proto::ReplicaMarker merged = marker;
  if (IsTombstone(merged)) {  // It never expires, and a restore needs only the title's identity from it.
    proto::TitleInfo& title = *merged.mutable_title();
    title.mutable_renditions()->DeleteSubrange(0, title.renditions_size());
    title.mutable_tracks()->DeleteSubrange(0, title.tracks_size());
    title.mutable_track_revisions()->DeleteSubrange(0, title.track_revisions_size());
  }
  // A torn write must not leave the markers of only some replicas of a copy.
  if (last_unwritten_marker_) {
    last_unwritten_marker_->set_is_continued(true);
    AppendRecord(last_unwritten_marker_->SerializeAsString(), unwritten_records_);
  }
  last_unwritten_marker_ = merged;
  if (present_marker != nullptr) digest_ ^= HashMarker(*present_marker);
  digest_ ^= HashMarker(merged);
  markers_[GetReplicaId(marker)] = std::move(merged);
  ++record_count_;
}

Task<> MarkerLog::SyncMarkers() {
  // The log owns the write, because a cancelled caller must not release the lock while the disk is still writing.
  return CallAsync([this](Completion<> done) { writes_.AddTask(WriteRecords(std::move(done))); });
}

Task<> MarkerLog::WriteRecords(Completion<> done) {
  const auto lock = co_await write_lock_.Acquire();
  if (const auto last_marker = std::exchange(last_unwritten_marker_, std::nullopt)) {
    AppendRecord(last_marker->SerializeAsString(), unwritten_records_);
  }
  const Buffer records = Buffer::CopyFrom(AsBytes(std::exchange(unwritten_records_, {})));
  Result<> written;
  if (!is_file_intact_ || record_count_ > (2 * markers_.size()) + kMinObsoleteRecordCount) {
    written = co_await RewriteFile();
  } else if (!records.empty()) {
    written = co_await CallAsync(&Disk::Write, disk_, kPath, file_length_, records);
    if (written) written = co_await CallAsync(&Disk::SyncFile, disk_, kPath);
    file_length_ += records.size();
  }
  is_file_intact_ = written.has_value();
  PostResult(loop_, std::move(done), std::move(written));
  co_return {};
}

Task<> MarkerLog::RewriteFile() {
  std::string file = EncodeFileHeader(kFormat, kFormatVersion);
  AppendStampRecord(stamp_, file);
  for (const auto& [id, marker] : markers_) AppendRecord(marker.SerializeAsString(), file);
  record_count_ = markers_.size();
  file_length_ = file.size();
  return CallAsync(ReplaceFile, disk_, kPath, Buffer::CopyFrom(AsBytes(file)));
}

}  // namespace stripecast
