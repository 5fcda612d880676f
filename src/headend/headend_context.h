#pragma once

#include "auth/key_ring.h"
#include "headend/api/json_api.h"
#include "io/runtime.h"
#include "metadata/key_value_store.h"
#include "rpc/rpc.h"

namespace stripecast {

// What every component of a head-end shares. The referents outlive the components.
struct HeadendContext {
  Runtime runtime;
  KeyValueStore& store;
  const KeyRing& keys;
  RpcServer& rpc_server;
  RpcClient& rpc_client;
  JsonApi& api;
};

}  // namespace stripecast
