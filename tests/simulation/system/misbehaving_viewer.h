#pragma once

#include "client/viewer/stream_grant.h"
#include "protocol/viewer.pb.h"
#include "rpc/channel.h"
#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// A faulty client with a valid ticket, which sends well-formed messages with arbitrary values and reads nothing.
// It must harm no other viewer.
class MisbehavingViewer {
 public:
  MisbehavingViewer(SimulatedCluster& cluster, const std::string& title);

 private:
  void Subscribe();
  void SendMessage();

  Random& random_;
  SimulatedProcess process_;
  std::unique_ptr<HeadendClient> headends_;
  StreamGrant grant_;
  std::vector<std::unique_ptr<Channel>> channels_;
  proto::ViewerMessage message_;
};

}  // namespace stripecast
