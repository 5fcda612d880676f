#pragma once

#include "node/reconstruction/chain_executor.h"
#include "node/storage/background_io.h"

namespace stripecast {

// The components through which all of a node's bulk data flows, for viewers and for background work.
class DataPath final : public BackgroundIo {
 public:
  DataPath(const NodeContext& context, Membership& membership, ReplicaStore& store);

  EgressScheduler& egress() { return egress_; }
  DiskScheduler& disk_scheduler() { return disk_scheduler_; }
  PieceReader& piece_reader() { return piece_reader_; }
  ChainExecutor& chain_executor() { return chain_executor_; }

  void ReadPiece(ReplicaHandle replica, PieceId piece, IoPriority priority, Completion<Buffer> done) override;
  Task<Buffer> ReconstructPieces(ReplicaHandle replica, std::vector<PieceId> pieces, ChainOptions options) override;
  void SendReply(RpcResponder responder, Buffer payload, IoPriority priority, Callback<> on_sent) override;
  void AcquireDisk(size_t byte_count, BackgroundClass priority, Callback<> on_granted) override;

 private:
  // Runs chains until one succeeds or no plan avoids the slots that have failed.
  Task<Buffer> ComputeBatch(ReplicaHandle replica, std::vector<PieceId> pieces, ChainOptions options);
  [[nodiscard]] Priority GetPriority(const IoPriority& priority) const;

  EventLoop& loop_;
  const Membership& membership_;
  EgressScheduler egress_;
  DiskScheduler disk_scheduler_;
  PieceReader piece_reader_;
  ChainExecutor chain_executor_;
  Lifetime lifetime_;
};

}  // namespace stripecast
