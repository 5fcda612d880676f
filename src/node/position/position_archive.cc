#include "node/position/position_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "node/position/position_frame.h"

namespace stripecast {
namespace {

constexpr const char* kBucketPrefix = "bucket-";

std::string GetBucketPath(uint32_t bucket) {
  return fmt::format("{}/{}{:04}", kPositionDirectory, kBucketPrefix, bucket);
}

Result<StreamRecordMap> DecodeBucket(const Result<Buffer>& file) {
  if (!file) return ForwardError(file);
  ByteSpan bytes = file->span();
  auto frame = ConsumePositionFrame(bytes);
  if (!frame) return ForwardError(frame);
  StreamRecordMap records;
  for (auto& record : *frame->mutable_records()) records[GetStreamId(record)].Swap(&record);
  return records;
}

}  // namespace

PositionArchive::PositionArchive(EventLoop& loop, Disk& disk, Callback<> on_data_loss)
    : loop_(loop), disk_(disk), on_data_loss_(std::move(on_data_loss)) {}

void PositionArchive::Open(Completion<> done) {
  disk_.CreateDirectory(kPositionDirectory, lifetime_.Bind([this, done = std::move(done)](Result<> created) mutable {
    if (!created) return done(std::move(created));
    disk_.SyncDirectory(".", lifetime_.Bind([this, done = std::move(done)](Result<> synced) mutable {
      if (!synced) return done(std::move(synced));
      ListBuckets(std::move(done));
    }));
  }));
}

void PositionArchive::ListBuckets(Completion<> done) {
  disk_.ListDirectory(
      kPositionDirectory,
      lifetime_.Bind([this, done = std::move(done)](const Result<std::vector<FileInfo>>& files) mutable {
        if (!files) return done(ForwardError(files));
        for (const FileInfo& file : *files) {
          absl::string_view name = file.name;
          uint32_t bucket = 0;
          if (absl::ConsumePrefix(&name, kBucketPrefix) && absl::SimpleAtoi(name, &bucket) && bucket < kBucketCount) {
            stored_buckets_.set(bucket);
          }
        }
        done({});
      }));
}

void PositionArchive::MergeBucket(uint32_t bucket, StreamRecordMap records, Completion<StreamRecordMap> done) {
  operations_.push_back({bucket, std::move(records), std::move(done)});
  if (operations_.size() == 1) StartOperation();
}

void PositionArchive::StartOperation() {
  const uint32_t bucket = operations_.front().bucket;
  if (!HasBucket(bucket)) return loop_.Post(lifetime_.Bind([this] { UpdateBucket({}); }));
  disk_.ReadFile(GetBucketPath(bucket), lifetime_.Bind([this, bucket](const Result<Buffer>& file) {
    auto records = DecodeBucket(file);
    if (records) return UpdateBucket(std::move(*records));
    spdlog::error("cannot read {}: {}", GetBucketPath(bucket), records.error().message);
    if (records.error().code == ErrorCode::kDataLoss || records.error().code == ErrorCode::kNotFound) {
      stored_buckets_.reset(bucket);
      on_data_loss_();
    }
    FinishOperation(std::move(records));
  }));
}

void PositionArchive::UpdateBucket(StreamRecordMap records) {
  const Operation& operation = operations_.front();
  bool has_changed = false;
  for (const auto& [id, record] : operation.records) has_changed |= MergeStreamRecord(record, records[id]);
  const WallTime oldest_time = loop_.GetWallTime() - kPositionRetention;
  has_changed |=
      std::erase_if(records, [&](const auto& entry) { return GetUpdateTime(entry.second) < oldest_time; }) > 0;
  if (!has_changed) return FinishOperation(std::move(records));

  std::vector<const proto::StreamRecord*> frame_records;
  for (const auto& [id, record] : records) frame_records.push_back(&record);
  ReplaceFile(disk_, GetBucketPath(operation.bucket), Buffer::CopyFrom(AsBytes(EncodePositionFrame({}, frame_records))),
              lifetime_.Bind([this, records = std::move(records)](const Result<>& replaced) mutable {
                if (!replaced) return FinishOperation(ForwardError(replaced));
                stored_buckets_.set(operations_.front().bucket);
                FinishOperation(std::move(records));
              }));
}

void PositionArchive::FinishOperation(Result<StreamRecordMap> result) {
  Completion<StreamRecordMap> done = std::move(operations_.front().done);
  operations_.pop_front();
  if (!operations_.empty()) StartOperation();
  done(std::move(result));
}

}  // namespace stripecast
