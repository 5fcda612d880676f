#pragma once

#include <map>
#include <memory>

#include "node/storage/storage_context.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// The node's side of an ingest. An upload exists only in memory until it is prepared, so a restart fails it.
class UploadReceiver {
 public:
  explicit UploadReceiver(const StorageContext& context) : context_(context) {}

  Task<> WritePieces(ReplicaKey key, proto::WritePiecesRequest request, Buffer pieces);
  Task<> PrepareReplica(ReplicaKey key, proto::PrepareReplicaRequest request, Buffer manifest);
  // Ends the uploads that were aborted or whose clients have stopped sending.
  void ExpireUploads();

 private:
  struct Upload;

  const StorageContext& context_;
  std::map<ReplicaKey, std::shared_ptr<Upload>> uploads_;
};

}  // namespace stripecast
