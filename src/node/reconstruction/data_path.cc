#include "node/reconstruction/data_path.h"

#include "erasure/piece_info.h"
#include "erasure/reconstruction_plan.h"
#include "node/reconstruction/input_selector.h"
#include "protocol/replica_reader.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

// Returns `sums`, the concatenated results of `pieces`, with their trailers.
Buffer CompletePieces(const ReplicaLayout& replica, std::span<const PieceId> pieces, const Buffer& sums) {
  if (std::ranges::count(pieces, PieceKind::kQParity, &PieceId::kind) == 0) return sums;
  Buffer bytes = Buffer::CopyFrom(sums.span());  // Other requests may share the result of a chain.
  size_t offset = 0;
  for (const PieceId piece : pieces) {
    const uint32_t length = GetPieceLength(replica.manifest, replica.map, piece);
    WriteTrailer(replica.manifest, replica.map, piece, bytes.mutable_span().subspan(offset, length));
    offset += length;
  }
  return bytes;
}

}  // namespace

DataPath::DataPath(const NodeContext& context, Membership& membership, ReplicaStore& store)
    : loop_(context.runtime.loop),
      membership_(membership),
      egress_(context.runtime, context.options.link_mbit, FromSeconds(context.options.delivery.slack_guard_s),
              MachineLink::Create(context.options, loop_.Now())),
      disk_scheduler_(context.runtime, context.disk, context.options.disk_mib_s, context.options.disk_iops,
                      FromSeconds(context.options.delivery.slack_guard_s), egress_),
      piece_reader_(context, store, disk_scheduler_),
      chain_executor_(context, membership, store, piece_reader_, disk_scheduler_, egress_) {}

void DataPath::ReadPiece(ReplicaHandle replica, PieceId piece, IoPriority priority, Completion<Buffer> done) {
  piece_reader_.Read(
      {.replica = std::move(replica), .piece = piece, .priority = GetPriority(priority), .is_file_only = true},
      lifetime_, [done = std::move(done)](Result<ChecksummedBuffer> data) mutable {
        if (!data) return done(ForwardError(data));
        done(std::move(data->buffer));
      });
}

Task<Buffer> DataPath::ReconstructPieces(ReplicaHandle replica, std::vector<PieceId> pieces, ChainOptions options) {
  auto batch = co_await ComputeBatch(replica, pieces, options);
  if (batch || batch.error().code != ErrorCode::kDataLoss || pieces.size() == 1 || !replica->map.scheme.HasQParity()) {
    co_return batch;
  }
  // The corrupt inputs may be in different stripes, each of which has enough others.
  std::vector<Task<Buffer>> computations;
  for (const PieceId piece : pieces) computations.push_back(ComputeBatch(replica, {piece}, options));
  const auto results = co_await CollectResults(std::move(computations));
  if (!results) co_return ForwardError(results);
  co_return Buffer::Concatenate(*results);
}

Task<Buffer> DataPath::ComputeBatch(ReplicaHandle replica, std::vector<PieceId> pieces, ChainOptions options) {
  const StripeMap& map = replica->map;
  ChainExecutor::Request request{.replica = replica, .priority = GetPriority(options.priority)};
  for (const PieceId piece : pieces) {
    proto::BatchPart& part = request.batch_parts.emplace_back();
    part.set_stripe(GetPieceStripe(map, piece));
    part.set_length(GetPieceLength(replica->manifest, map, piece));
    request.length += part.length();
  }
  if (pieces.size() == 1) request.batch_parts.clear();  // Saves each hop a copy.

  const auto plan_batch = [&](SlotMask avoided_slots) {
    request.terms.clear();
    for (const PieceId piece : pieces)
      std::ranges::copy(options.plan_piece(map, piece, avoided_slots), std::back_inserter(request.terms));
    return GetInputSlots(map, request.terms);
  };
  InputSelector selector(options.lost_slots);
  while (selector.PlanAttempt(options.avoided_slots, membership_.GetSuspectedSlots(), plan_batch)) {
    const auto outcome =
        co_await CallAsync<ChainExecutor::Outcome>(&ChainExecutor::ComputeSum, chain_executor_, request);
    if (!outcome->data) {
      selector.RecordFailure(outcome->data.error(), outcome->faulty_slots);
      continue;
    }
    Buffer bytes = CompletePieces(*replica, pieces, outcome->data->buffer);
    const auto verified = VerifyPieces(replica->manifest, map, pieces, bytes.span());
    if (!verified) co_return ForwardError(verified);
    co_return bytes;
  }
  co_return std::unexpected(selector.error());
}

void DataPath::SendReply(RpcResponder responder, Buffer payload, IoPriority priority, Callback<> on_sent) {
  const auto send_slice = [responder = std::move(responder), payload](size_t offset, size_t length) {
    responder.Reply(proto::Empty(), payload.Slice(offset, length), payload.size() - offset - length);
  };
  egress_.SendPaced(payload.size(), GetPriority(priority), send_slice, std::move(on_sent));
}

void DataPath::AcquireDisk(size_t byte_count, BackgroundClass priority, Callback<> on_granted) {
  disk_scheduler_.Acquire(byte_count, GetPriority(priority), std::move(on_granted));
}

Priority DataPath::GetPriority(const IoPriority& priority) const {
  if (const auto* viewer_priority = std::get_if<Priority>(&priority)) return *viewer_priority;
  return {std::get<BackgroundClass>(priority) == BackgroundClass::kRebuild ? WorkClass::kRebuild : WorkClass::kIdle,
          loop_.Now()};
}

}  // namespace stripecast
