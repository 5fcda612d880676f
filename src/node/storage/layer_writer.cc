#include "node/storage/layer_writer.h"

namespace stripecast {
namespace {

// One step is synced while the next is written.
constexpr uint64_t kSyncStepBytes = uint64_t{8} << 20;

}  // namespace

LayerWriter::LayerWriter(const StorageContext& context, ReplicaKey key, uint32_t layer, BackgroundClass priority)
    : context_(context),
      partial_file_{key, FileKind::kPartialLayer, layer},
      priority_(priority),
      lock_(context.loop, 1) {}

Task<> LayerWriter::WriteRange(uint64_t offset, Buffer data) {
  const auto lock = co_await lock_.Acquire();
  if (!data.empty()) co_await CallAsync(&BackgroundIo::AcquireDisk, context_.background_io, data.size(), priority_);
  if (status_) status_ = context_.store.CheckKey(partial_file_.key);
  if (status_) status_ = co_await context_.directory.WriteFile(partial_file_, offset, data);
  unsynced_bytes_ += data.size();
  if (status_ && unsynced_bytes_ >= kSyncStepBytes) {
    status_ = co_await syncs_.WaitForResult();
    syncs_.AddTask(SyncFile());
  }
  co_return status_;
}

Task<> LayerWriter::FinishLayer() {
  // A slot may have no piece of a short title.
  if (!context_.directory.HasFile(partial_file_)) co_await WriteRange(0, Buffer());
  const auto lock = co_await lock_.Acquire();
  if (status_) status_ = co_await syncs_.WaitForResult();
  if (status_) status_ = co_await SyncFile();
  if (status_) status_ = context_.store.CheckKey(partial_file_.key);
  const ReplicaFile final_file = GetLayerFile(partial_file_.key, partial_file_.layer);
  if (status_) status_ = co_await context_.directory.RenameFile(partial_file_, final_file);
  co_return status_;
}

Task<> LayerWriter::SyncFile() {
  unsynced_bytes_ = 0;
  auto synced = co_await CallAsync(&Disk::SyncFile, context_.node.disk, partial_file_.GetPath());
  // After a failed sync the page cache may show bytes that the disk lacks, so no later attempt may keep them.
  if (!synced) co_await context_.directory.RemoveFile(partial_file_);
  co_return ClassifyWriteResult(synced);
}

}  // namespace stripecast
