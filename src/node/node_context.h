#pragma once

#include "auth/key_ring.h"
#include "io/disk/disk.h"
#include "io/runtime.h"
#include "node/node_options.h"
#include "rpc/rpc.h"

namespace stripecast {

// What every component of a node shares. The referents outlive the components.
struct NodeContext {
  Runtime runtime;
  Disk& disk;
  const NodeOptions& options;
  const KeyRing& keys;
  RpcServer& rpc_server;
  RpcClient& rpc_client;
};

}  // namespace stripecast
