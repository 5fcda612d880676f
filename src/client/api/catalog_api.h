#pragma once

#include <string>
#include <vector>

#include "base/callback.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

class HeadendClient;

// How often the writer of an ingest calls RenewIngest. An ingest that misses several renewals is aborted.
constexpr Duration kIngestRenewalInterval = 10s;

// The catalog's HTTP API. Calls use none of its state after their start, so a temporary object may start a call. Every
// call is safe to repeat.
class CatalogApi {
 public:
  // `publish_query` is empty, or the query with which PublishIngest names the lease of an ingest job.
  explicit CatalogApi(HeadendClient& client, std::string publish_query = "")
      : client_(client), publish_query_(std::move(publish_query)) {}

  // Chooses a group for a title. Fails with kAlreadyExists if the name exists, unless `replace` is set or
  // `source_sha256s` match. If they match and the title is damaged, the ingest proceeds and repairs it. Waits up to
  // `timeout` for a group to become available.
  void BeginIngest(const proto::BeginIngestRequest& request, Duration timeout, Completion<proto::IngestGrant> done);
  // Returns the grant of an ingest of tracks with at least `replica_count` replicas, the earlier ones first.
  void AddIngestReplicas(const proto::IngestGrant& grant, uint32_t replica_count, Completion<proto::IngestGrant> done);
  // Fails with kFailedPrecondition if the ingest was aborted.
  void RenewIngest(const proto::IngestGrant& grant, Completion<> done);
  // Call after every slot has synced every replica. Assigns the version. Fails with kFailedPrecondition if the ingest
  // was aborted or a slot has changed its holder; begin again in that case.
  void PublishIngest(const proto::IngestGrant& grant, const proto::PublishIngestRequest& request,
                     Completion<proto::TitleInfo> done);
  // Has the nodes delete what was written. Does nothing if the ingest was published.
  void AbortIngest(const proto::IngestGrant& grant, Completion<> done);
  // Fails with kFailedPrecondition if another client has changed the title since the request's base.
  void RemoveTracks(const std::string& name, const proto::RemoveTracksRequest& request,
                    Completion<proto::TitleInfo> done);
  // Changes nothing. Returns the current version once the nodes have stored it and its track revision.
  void ConfirmTitle(const std::string& name, Completion<proto::TitleInfo> done);

  // Returns at most `limit` (1 to 1000) titles that are within their availability windows, each with only its name, its
  // versions and its first rendition's duration. If `text` is not empty or `order` is "natural", they are the names
  // with the words of `text`, in natural order.
  void SearchTitles(const std::string& text, const std::string& order, const std::string& after, uint32_t limit,
                    Completion<proto::TitlePage> done);
  void ListAllTitles(Completion<std::vector<proto::TitleInfo>> done);
  // Returns the titles that have a rendition with no intact replica.
  void ListDamagedTitles(Completion<std::vector<proto::TitleInfo>> done);
  void ListPreparedTitles(Completion<std::vector<proto::TitleInfo>> done);
  void LocateTitle(const std::string& name, Completion<proto::TitleLocation> done);
  // As LocateTitle, but without the replicas, whose size grows with the number of groups that have the title.
  void LookUpTitle(const std::string& name, Completion<proto::TitleLocation> done);
  // Also needs no etcd for a title that the head-end knows. The version may be outdated, which an admission reports.
  void LookUpCachedTitle(const std::string& name, Completion<proto::TitleLocation> done);
  // The title is unlisted at once; its data is removed when its admitted streams have ended.
  void DeleteTitle(const std::string& name, Completion<> done);

  // Both return when the request is recorded; GetSummary shows the progress.
  void SetGroupDraining(GroupIndex group, bool is_draining, Completion<> done);
  void StartRebalance(Completion<> done);
  void GetSummary(Completion<proto::CatalogSummary> done);
  // Waits until the catalog is complete and confirmed by the nodes. The restore itself needs no call.
  void RestoreCatalog(Completion<proto::RestoreReport> done);

 private:
  HeadendClient& client_;
  std::string publish_query_;
};

}  // namespace stripecast
