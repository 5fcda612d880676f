#include "node/reconstruction/data_path.h"

#include "erasure/piece_info.h"
#include "erasure/reconstruction_plan.h"
#include "protocol/replica_reader.h"
#include "rpc/rpc.pb.h"

namespace stripecast {

DataPath::DataPath(const NodeContext& context, Membership& membership, ReplicaStore& store)
    : loop_(context.runtime.loop),
      egress_(context.runtime, context.options.link_mbit, FromSeconds(context.options.delivery.slack_guard_s)),
      disk_scheduler_(context.runtime, context.disk, context.options.disk_mib_s,
                      FromSeconds(context.options.delivery.slack_guard_s), egress_),
      piece_reader_(context, store, disk_scheduler_),
      chain_executor_(context, membership, store, piece_reader_, disk_scheduler_, egress_) {}

void DataPath::ReadPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority, Completion<Buffer> done) {
  piece_reader_.Read(
      {.replica = std::move(replica), .piece = piece, .priority = GetPriority(priority), .is_file_only = true},
      lifetime_, [done = std::move(done)](Result<ChecksummedBuffer> data) mutable {
        if (!data) return done(ForwardError(data));
        done(std::move(data->buffer));
      });
}

void DataPath::ReconstructPieces(ReplicaHandle replica, std::vector<PieceId> pieces, const PiecePlanner& plan_piece,
                                 BackgroundClass priority, Completion<Buffer> done) {
  ChainExecutor::Request request{.replica = replica, .priority = GetPriority(priority)};
  for (const PieceId piece : pieces) {
    std::ranges::copy(plan_piece(replica->map, piece), std::back_inserter(request.pieces));
    proto::BatchPart& part = request.batch_parts.emplace_back();
    part.set_stripe(GetPieceStripe(replica->map, piece));
    part.set_length(GetPieceLength(replica->manifest, replica->map, piece));
    request.length += part.length();
  }
  if (pieces.size() == 1) request.batch_parts.clear();  // Saves each hop a copy.
  chain_executor_.ComputeXor(
      request, [replica, pieces = std::move(pieces), done = std::move(done)](Result<ChecksummedBuffer> data) mutable {
        if (!data) return done(ForwardError(data));
        const auto verified = VerifyPieces(replica->manifest, replica->map, pieces, data->buffer.span());
        if (!verified) return done(ForwardError(verified));
        done(std::move(data->buffer));
      });
}

void DataPath::SendReply(RpcResponder responder, Buffer payload, BackgroundClass priority, Callback<> on_sent) {
  const auto send_slice = [responder = std::move(responder), payload](size_t offset, size_t length) {
    responder.Reply(proto::Empty(), payload.Slice(offset, length), payload.size() - offset - length);
  };
  egress_.SendPaced(payload.size(), GetPriority(priority), send_slice, std::move(on_sent));
}

void DataPath::AcquireDisk(size_t byte_count, BackgroundClass priority, Callback<> on_granted) {
  disk_scheduler_.Acquire(byte_count, GetPriority(priority), std::move(on_granted));
}

Priority DataPath::GetPriority(BackgroundClass background_class) const {
  return {background_class == BackgroundClass::kRebuild ? WorkClass::kRebuild : WorkClass::kIdle, loop_.Now()};
}

}  // namespace stripecast
