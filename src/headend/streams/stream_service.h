#pragma once

#include <memory>

#include "headend/admission/admission_options.h"
#include "headend/catalog/catalog_view.h"
#include "headend/catalog/title_rights.h"
#include "headend/cluster/cluster_view.h"
#include "headend/headend_context.h"
#include "headend/placement/demand_source.h"

namespace stripecast {

// A head-end's handling of streams: admission, resume, renewal, position lookup and revocation for any group, and the
// reservations of the groups that it owns. See docs/design/admission.md and docs/design/positions.md.
class StreamService : public DemandSource, public TitleStreams {
 public:
  // Fails if `options` is invalid. `cluster` and `catalog` must outlive the service.
  static Result<std::unique_ptr<StreamService>> Start(HeadendContext context, ClusterView& cluster,
                                                      CatalogView& catalog, AdmissionOptions options);
};

}  // namespace stripecast
