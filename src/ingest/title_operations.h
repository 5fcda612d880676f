#pragma once

#include "base/task.h"
#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "rpc/rpc.h"

namespace stripecast {

// What the operations of one TitleClient share. The referents outlive them.
struct TitleContext {
  EventLoop& loop;
  HeadendClient& headends;
  CatalogApi& catalog;
  RpcClient& nodes;
};

// The implementations of TitleClient's methods.
Task<IngestResult> RunIngest(const TitleContext& context, IngestRequest request);
Task<proto::TitleInfo> RunExport(const TitleContext& context, ExportRequest request);
Task<TitleManifests> RunManifestFetch(const TitleContext& context, std::string name);
Task<TrackChange> RunTrackAddition(const TitleContext& context, AddTracksRequest request);
Task<TrackChange> RunTrackRemoval(const TitleContext& context, std::string name, std::vector<uint64_t> track_ids);
Task<TrackChange> RunConversion(const TitleContext& context, ConvertRequest request);
Task<VerifyResult> RunVerification(const TitleContext& context, std::string name);
Task<std::vector<proto::TitleInfo>> RunOrphanedListing(const TitleContext& context);

// Like CatalogApi::LocateTitle, for a title on orphaned nodes. The group of each replica there has a `file_retention`.
Task<proto::TitleLocation> LocateOrphanedTitle(const TitleContext& context, std::string name);

}  // namespace stripecast
