#pragma once

#include <map>
#include <vector>

#include "io/event_loop.h"
#include "protocol/position_hints.pb.h"
#include "protocol/rpc.h"
#include "protocol/stream_record.h"

namespace stripecast {

// Hinted handoff of stream records for groups of three and four, which have no node for a spare copy.
//
// Nodes send each record that changes. The store keeps it in memory until every slot is up and has it on disk, so a
// write that one node has missed outlasts the loss of the disks that acknowledged it. A hint is a copy of what a node
// has stored, which a catch-up could have copied as well, so it needs no fence. Not thread-safe.
class HintStore {
 public:
  // For each group. Beyond it, the hints that changed longest ago are dropped.
  static constexpr size_t kMaxHintCount = 100'000;

  HintStore(EventLoop& loop, RpcServer& server);

 private:
  struct SlotProgress {
    uint64_t epoch = 0;
    uint64_t last_sequence = 0;
    TimePoint request_time;
  };

  struct GroupHints {
    void AddRecord(const proto::StreamRecord& record);
    void EraseOldestHint();

    uint64_t store_id = 0;
    uint64_t last_sequence = 0;
    std::map<uint64_t, proto::StreamRecord> records;  // By the sequence number of their last change.
    std::map<StreamId, uint64_t> sequences;
    std::map<SlotIndex, SlotProgress> slots;
    TimePoint request_time;
  };

  void HandleExchange(const proto::ExchangeHints& request, const RpcResponder& responder);

  EventLoop& loop_;
  std::map<uint64_t, GroupHints> groups_;  // By group id.
};

}  // namespace stripecast
