#pragma once

#include "headend/headend_context.h"
#include "headend/streams/stream_router.h"
#include "headend/viewing/viewing_scan.h"

namespace stripecast {

// GET /v1/viewings and GET /v1/viewing-totals; see docs/rights-and-reports.md. Not thread-safe.
class ViewingRoutes {
 public:
  // The referents must outlive this object.
  ViewingRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, ShardClient& shards,
                AccountDirectory& directory);

 private:
  Task<> ListViewings(ApiCall call);
  Task<> ListTotals(ApiCall call);
  // Passes the streams that match the call's "title" and "account" to `visit`, from `first_bucket` on, until that has
  // returned false. Returns the bucket at which another scan continues.
  Task<uint32_t> VisitStreams(ApiCall call, uint32_t first_bucket,
                              std::function<bool(const proto::StreamRecord&)> visit);
  // Adds "title" to each of `rows`. Fails while a title may be missing from the catalog.
  Task<> AddTitleNames(Json& rows);

  StreamContext context_;
  StreamRouter& router_;
  ShardClient& shards_;
  AccountDirectory& directory_;
  TaskGroup calls_;
};

}  // namespace stripecast
