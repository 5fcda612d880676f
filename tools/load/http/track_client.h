#pragma once

#include "tools/load/http/gateway_client.h"
#include "tools/load/http/node_health.h"

namespace stripecast {

// What the tracks of one loader share about the nodes.
struct NodeState {
  NodeHealth health;
  std::map<std::string, ServerHandle> servers;  // By URL.
  std::map<const HttpServerAddress*, std::unique_ptr<HttpExchange>> probes;
};

// Plans the transfers of one track's segments with its map, as web/loader/track_client.ts does. The segments of a
// generated title are single units.
class TrackClient {
 public:
  // Fetches the map, unless the files are static. `directory` is the track's. The referents must outlive the client.
  TrackClient(GatewayClient& gateways, NodeState& nodes, std::string directory);

  // `done` replaces any earlier one that still waits, and may run inside the call.
  void AwaitMap(Completion<void> done);
  // Without a map, that is the length of the last segment.
  [[nodiscard]] uint64_t GetExpectedLength(UnitIndex unit) const;
  [[nodiscard]] TimePoint earliest_start_time() const { return earliest_start_time_; }

  TransferRequest PlanTransfer(const FileRequest& segment);
  void RecordCompletion(const Transfer& transfer);

 private:
  struct SegmentMap {
    std::string track;
    std::vector<uint32_t> unit_lengths;
    std::string ticket;
    uint64_t group_version = 0;
    std::vector<ServerHandle> nodes;  // By slot; empty for a gateway playback.
    uint32_t parity_count = 0;
    std::vector<uint8_t> holders;
    std::vector<uint8_t> alternates;
  };

  [[nodiscard]] bool UsesNodes() const { return map_ && !map_->nodes.empty() && gateways_.MayUseNodes(); }
  void FetchMap();
  // Throws if `text` is malformed.
  void AdoptMap(const std::string& text);
  // Returns the holder of `unit`, and then its alternates.
  [[nodiscard]] std::vector<Source> ListNodeSources(UnitIndex unit) const;
  [[nodiscard]] std::string FormatUnitTarget(UnitIndex unit, SlotMask avoided_slots,
                                             std::optional<TimePoint> deadline) const;
  void HandleNodeResponse(const HttpResponse& response);
  void StartProbes();

  GatewayClient& gateways_;
  const FetchContext& context_ = gateways_.context();
  EventLoop& loop_ = context_.pool.loop();
  NodeState& nodes_;
  std::string directory_;
  std::optional<SegmentMap> map_;
  std::unique_ptr<Transfer> map_transfer_;
  Completion<void> map_waiter_;
  TimePoint map_expiry_time_;
  TimePoint earliest_start_time_;
  uint64_t last_length_ = 0;
};

}  // namespace stripecast
