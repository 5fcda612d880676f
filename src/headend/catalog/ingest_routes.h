#pragma once

#include "headend/catalog/catalog_context.h"
#include "headend/catalog/marker_sender.h"

namespace stripecast {

// The HTTP routes that change titles: ingest, the removal of tracks, and deletion.
class IngestRoutes {
 public:
  IngestRoutes(const CatalogContext& context, RollbackDetector& detector, MarkerSender& marker_sender);

 private:
  using Handler = std::function<Result<Json>(const ApiCall&, CatalogStore::Draft&)>;

  // Adds a route under /v1/titles/{name} whose handler runs as a catalog edit.
  void AddRoute(const std::string& method, ApiEndpoint endpoint, Role role, const Handler& handler);
  void EditTitle(const ApiCall& call, const Handler& handler, bool changes_version);
  // Publishes only while the job that `call` names has the lease that it names.
  Task<> PublishForJob(ApiCall call);
  // Answers `call` with `response` once a committed publication or deletion would survive the loss of etcd, and the
  // other head-ends admit no viewer to an old version.
  Task<> ReplicateChange(const std::string& name, ApiCall call, Json response);
  Result<Json> HandleBegin(const ApiCall& call, CatalogStore::Draft& draft);
  Result<Json> HandleAddReplicas(const ApiCall& call, CatalogStore::Draft& draft);
  Result<Json> HandleRemoveTracks(const ApiCall& call, CatalogStore::Draft& draft);
  Result<Json> HandlePublish(const ApiCall& call, CatalogStore::Draft& draft);
  Result<Json> HandleDelete(const ApiCall& call, CatalogStore::Draft& draft);
  // Returns whether the heartbeat of the group's owner shows that it has read this state of the catalog.
  [[nodiscard]] bool HasOwnerRead(GroupIndex index, std::pair<uint64_t, uint64_t> epoch_and_sequence) const;
  // Fails if the order of a change relative to earlier versions of `title` cannot be known.
  [[nodiscard]] Result<> CheckOrderIsKnown(const proto::TitleRecord& title) const;
  // Fails if `title` was never published, but etcd may have been restored to a snapshot from before that.
  [[nodiscard]] Result<> CheckNameIsUnused(const proto::TitleRecord& title) const;
  // Fails if a group with a published replica of `title` could not store its withdrawal.
  [[nodiscard]] Result<> CheckWithdrawalIsPossible(const proto::TitleRecord& title) const;
  // Fails if `request` must wait for nodes that do not answer.
  [[nodiscard]] Result<> CheckIngestIsPossible(const proto::TitleRecord& title,
                                               const proto::BeginIngestRequest& request) const;
  // Added tracks go to the group of a copy that serves the current revision.
  [[nodiscard]] Result<GroupIndex> ChooseGroup(const proto::TitleRecord& title,
                                               const proto::BeginIngestRequest& request) const;
  // `ingest_id` must have replicas.
  [[nodiscard]] Result<Json> MakeGrant(proto::TitleRecord& title, uint64_t ingest_id) const;

  const CatalogContext& context_;
  RollbackDetector& detector_;
  MarkerSender& marker_sender_;
  TaskGroup replications_;
  TaskGroup job_publications_;
};

}  // namespace stripecast
