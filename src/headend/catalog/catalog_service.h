#pragma once

#include <memory>

#include "erasure/reconstruction_plan.h"
#include "headend/catalog/catalog_options.h"
#include "headend/catalog/catalog_store.h"
#include "headend/catalog/title_rights.h"
#include "headend/cluster/cluster_controller.h"
#include "headend/headend_context.h"
#include "headend/placement/demand_source.h"

namespace stripecast {

// Everything that a head-end does with the catalog, apart from admission: its HTTP API and its background work.
class CatalogService {
 public:
  // The referents must outlive the service, and must be destroyed before the event loop runs again after it is.
  // Mirror layers are chosen for viewers with `viewer_xor`. With kNone, none are built.
  static Result<std::unique_ptr<CatalogService>> Start(HeadendContext headend, ClusterController& cluster,
                                                       CatalogStore& store, DemandSource& demand, TitleStreams& streams,
                                                       CatalogOptions options, ViewerXor viewer_xor);
  virtual ~CatalogService() = default;
};

}  // namespace stripecast
