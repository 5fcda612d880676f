#pragma once

#include "headend/catalog/catalog_context.h"
#include "headend/catalog/marker_sender.h"

namespace stripecast {

// The HTTP routes that change titles: ingest and deletion.
class IngestRoutes {
 public:
  IngestRoutes(const CatalogContext& context, MarkerSender& marker_sender);

 private:
  using Handler = std::function<Result<Json>(const ApiCall&, CatalogStore::Draft&)>;

  // Adds a route under /v1/titles/{name} whose handler runs as a catalog edit.
  void AddRoute(const std::string& method, const std::string& suffix, Role role, const Handler& handler);
  // Succeeds once a committed publication or deletion would survive the loss of etcd.
  void ReplicateChange(const std::string& name, Completion<> done);
  // Makes one attempt to tell the nodes of a committed change, and the other head-ends if they may admit to an old
  // version.
  void AnnounceChange(const std::string& name, Completion<> done);
  Result<Json> HandleBegin(const ApiCall& call, CatalogStore::Draft& draft);
  Result<Json> HandlePublish(const ApiCall& call, CatalogStore::Draft& draft);
  [[nodiscard]] Result<GroupIndex> ChooseGroup(const proto::BeginIngestRequest& request) const;

  const CatalogContext& context_;
  MarkerSender& marker_sender_;
  Lifetime lifetime_;
};

}  // namespace stripecast
