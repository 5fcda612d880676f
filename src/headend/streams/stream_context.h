#pragma once

#include "headend/admission/admission_options.h"
#include "headend/catalog/catalog_view.h"
#include "headend/cluster/cluster_view.h"
#include "protocol/stream_record.h"
#include "rpc/rpc.h"

namespace stripecast {

using RecordCompletion = Completion<proto::StreamRecord>;

// What the classes of this directory share. The referents outlive them.
struct StreamContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  const ClusterView& cluster;
  CatalogView& catalog;
  const AdmissionOptions& options;
};

}  // namespace stripecast
