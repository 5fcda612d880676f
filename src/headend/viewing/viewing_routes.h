#pragma once

#include "headend/headend_context.h"
#include "headend/streams/stream_router.h"
#include "headend/viewing/viewing_report.h"
#include "headend/viewing/viewing_scan.h"
#include "io/semaphore.h"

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
  // Waits until few enough other reports run, and then answers `call` with `report`.
  Task<> RunReport(ApiCall call, Task<> (ViewingRoutes::*report)(ApiCall));
  // Passes the streams that match the call's "title" and "account" to `visit`, from `cursor` on, until that has
  // returned false. Returns the cursor at which another scan continues, or kEndCursor.
  Task<KeyCursor> VisitStreams(ApiCall call, KeyCursor cursor, std::function<bool(const proto::StreamRecord&)> visit);
  // Fails while a title may be missing from the catalog.
  Task<TitleNames> LookUpTitleNames(std::set<TitleId> title_ids);

  StreamContext context_;
  StreamRouter& router_;
  ShardClient& shards_;
  AccountDirectory& directory_;
  // A report on one account reads one bucket, so it does not wait for those that read all records.
  Semaphore account_scans_;
  Semaphore full_scans_;
  TaskGroup calls_;
};

}  // namespace stripecast
