#pragma once

#include <deque>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "erasure/reconstruction_plan.h"
#include "node/reconstruction/partial_xor.h"
#include "node/reconstruction/peer_links.h"
#include "node/reconstruction/piece_reader.h"
#include "node/scheduling/egress_scheduler.h"

namespace stripecast {

// Computes the sum of pieces that are spread over a group, for failover, repair, mirrors and rebuild alike.
//
// The node that needs the result is the last hop. It sends a task to every other slot with an input; all hops read
// their disks in parallel, and each scales its pieces and XORs them into the partial from the hop before it, slice by
// slice. No node receives more than one partial. The last hop verifies the result against the checksum that the hops
// combined from their verified inputs. Not thread-safe.
class ChainExecutor : private PeerLinks::Observer {
 public:
  using ChainId = uint64_t;

  struct RequestId {
    ChainId chain = 0;
    size_t index = 0;
  };

  struct Request {
    ReplicaHandle replica;  // Need not be stored on this node.
    std::vector<Term> terms;
    uint32_t length = 0;
    Priority priority;
    UnitIndex first_unplayed_unit = 0;  // See HopTask.
    // Every input goes directly to this node: the baseline of journal/reconstruction-topology.md.
    bool is_collector = false;
    std::vector<proto::BatchPart> batch_parts;  // See HopTask.
  };

  struct Outcome {
    Result<ChecksummedBuffer> data;
    SlotMask faulty_slots = 0;  // After a failure: the slot whose piece or connection failed, if that is known.
    bool is_lost = false;       // That slot's result of ReplicaStore::IsLost for the piece.
  };

  ChainExecutor(const NodeContext& context, Membership& membership, ReplicaStore& store, PieceReader& piece_reader,
                DiskScheduler& disk_scheduler, EgressScheduler& egress);

  // Requests for the same result share one chain, which runs at the highest of their priorities. Fails with kDataLoss
  // if an input is corrupt or missing.
  RequestId ComputeSum(const Request& request, Callback<Outcome> done);
  // Withdraws one request, whose completion may or may not run. All hops stop once the chain has no request left.
  void CancelRequest(RequestId id);
  // Reorders the waiting reads and transfers of all hops.
  void SetPriority(RequestId id, const Priority& priority) { UpdateRequest(id, priority); }
  // Asks the hops which of them holds up the chain. `on_found` runs later, with the first that an answer names, if any.
  // A slow link also delays that answer, so a repeated call takes a hop that another awaits and that has not answered.
  void FindLateHop(RequestId id, Callback<SlotIndex> on_found);

  [[nodiscard]] size_t active_hop_count() const { return hops_.size(); }
  [[nodiscard]] double GetCompletedChainCount() const { return completed_chains_.Value(); }

 private:
  using ResultKey = std::tuple<ReplicaId, uint32_t, std::vector<Term>>;

  // This node's part in one chain.
  struct Hop {
    ChainId id = 0;
    TimePoint start_time;
    TimePoint expiry_time = TimePoint::max();
    std::unique_ptr<Timer> timer;
    std::vector<PartialSlice> new_slices;  // They can overtake the task, which uses another connection.
    size_t received_byte_count = 0;

    proto::HopTask task;
    Priority priority;
    SlotMask required_peers = 0;  // The hop fails if the connection with one of them does.
    SlotMask failure_recipients = 0;
    std::unique_ptr<PartialXor> partial;                // Absent until the task has arrived.
    std::optional<EgressScheduler::Transfer> transfer;  // Absent in the last hop.
    size_t sent_length = 0;
    std::vector<DiskScheduler::OperationId> reads;

    ResultKey result_key;  // The rest is for the last hop only.
    Checksum output_checksum = 0;
    std::vector<Callback<Outcome>> completions;
    std::map<size_t, Priority> request_priorities;            // By index in completions; without the cancelled ones.
    std::map<size_t, Callback<SlotIndex>> late_hop_handlers;  // Likewise.
    SlotMask awaited_slots = 0;  // By this hop, or by one of `waiting_slots`, since the last progress query.
    SlotMask waiting_slots = 0;
    Lifetime lifetime;
  };

  // A partial that is written to a connection, which the downstream hop may have closed already.
  struct SentPartial {
    ChainId chain = 0;
    SlotIndex downstream_slot = 0;
    SlotMask failure_recipients = 0;
    TimePoint time;
  };

  void OnPeerMessage(const proto::ChainMessage& message, Buffer payload) override;
  void OnPeerFailure(SlotIndex slot, const Error& error) override;

  Hop& GetOrCreateHop(ChainId id);
  void StartForwardingHop(Hop& hop, const proto::ChainMessage& message);
  void StartHop(Hop& hop, const proto::HopTask& task);
  // Cancels the request if `priority` is absent.
  void UpdateRequest(RequestId id, const std::optional<Priority>& priority);
  void ReportLateHop(Hop& hop, SlotIndex slot);
  void AnswerProgressQuery(const proto::ChainMessage& query);
  void SendToSlots(SlotMask slots, proto::ChainMessage& message);
  [[nodiscard]] proto::HopPriority EncodePriority(const Priority& priority) const;
  void SetHopPriority(Hop& hop, const proto::HopPriority& priority);
  void ReadLocalPieces(Hop& hop, const ReplicaHandle& replica);
  void AdvanceHop(Hop& hop);
  void SendSlice(Hop& hop, size_t offset, size_t length);
  void ForgetOldPartials();
  void SendFailure(ChainId id, SlotMask recipients, const Error& error, SlotMask faulty_slots, bool is_lost = false);
  void FailHop(Hop& hop, const Error& error, SlotMask faulty_slots = 0, bool is_lost = false);
  // `piece` is absent if the manifest could not be loaded.
  void FailLocalRead(Hop& hop, const Error& error, std::optional<PieceId> piece);
  void FinishHop(Hop& hop, const Outcome& outcome);

  EventLoop& loop_;
  const Membership& membership_;
  ReplicaStore& store_;
  PieceReader& piece_reader_;
  DiskScheduler& disk_scheduler_;
  EgressScheduler& egress_;
  uint32_t slice_length_;
  PeerLinks links_;
  std::map<ChainId, Hop> hops_;
  std::deque<SentPartial> sent_partials_;  // Oldest first.
  std::map<ResultKey, ChainId> shareable_chains_;
  prometheus::Counter& completed_chains_;
  prometheus::Counter& failed_chains_;
  prometheus::Counter& chain_seconds_;
  prometheus::Gauge& max_ingress_ratio_;
  Lifetime lifetime_;
};

}  // namespace stripecast
