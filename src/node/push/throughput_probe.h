#pragma once

#include "node/reconstruction/data_path.h"

namespace stripecast {

// Tests whether a node without viewers could serve them: it reads random ranges of its files and sends them to its
// peers, which discard them. The traffic has the priority of a rebuild. Not thread-safe.
class ThroughputProbe {
 public:
  // Also answers the peers' probes. The referents must outlive the probe.
  ThroughputProbe(const NodeContext& context, const Membership& membership, const ReplicaStore& store,
                  DataPath& data_path);

  // Calls `on_result` with whether the node has reached `bytes_per_second`, within a second without a pause. Does
  // nothing while the reads or transfers of an earlier call are outstanding.
  void Start(double bytes_per_second, Callback<bool> on_result);

 private:
  Task<> SendToPeer(std::string address);
  Task<DiskRead> ReadRandomRange();
  void BeginMeasurement();
  void CheckRate();

  EventLoop& loop_;
  RpcClient& rpc_client_;
  const Membership& membership_;
  const ReplicaStore& store_;
  DataPath& data_path_;
  std::vector<std::pair<ReplicaFile, uint64_t>> files_;  // With their sizes.
  double bytes_per_second_ = 0;
  Callback<bool> on_result_;  // Empty once the result is known.
  TimePoint start_time_;
  TimePoint check_time_;
  double initial_sent_bytes_ = 0;
  size_t unconfirmed_bytes_ = 0;
  size_t confirmed_bytes_ = 0;  // Since `start_time_`.
  std::unique_ptr<Timer> timer_;
  TaskGroup senders_;
};

}  // namespace stripecast
