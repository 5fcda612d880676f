#pragma once

#include "headend/cluster/command_order.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// The HTTP routes that read the catalog, and the one that starts a rebalance.
class CatalogRoutes {
 public:
  CatalogRoutes(const CatalogContext& context, RollbackDetector& detector, CommandOrder& commands);

 private:
  // What an answer needs. With each, it reflects every change that etcd had before the request.
  enum class Requirement : uint8_t {
    kReachableGroups,  // Their markers. Only kNotFound needs those of the other groups too.
    kAllGroups,
    kNodeReports,    // Also a report of each node that answers, if it decides whether a group is readable.
    kWitnessQuorum,  // Also the proof that etcd has not been rolled back.
  };
  using Handler = Result<Json> (*)(const CatalogContext&, const ApiCall&);

  std::function<void(const ApiCall&)> MakeReadRoute(Handler handler, Requirement requirement);
  Task<> AnswerCall(ApiCall call, Handler handler, Requirement requirement);
  Task<> AnswerDetailCall(ApiCall call, proto::TrackInfo::Kind kind);
  // PrepareRead, and what an unknown title in the call's path needs.
  Task<> PrepareCall(ApiCall call, Requirement requirement);
  Task<> PrepareRead(Requirement requirement);
  Task<> AwaitLateReports();
  Task<> StartRebalance(ApiCall call, uint64_t command);

  const CatalogContext& context_;
  RollbackDetector& detector_;
  TaskGroup calls_;
};

proto::CatalogSummary SummarizeCatalog(const CatalogContext& context);

}  // namespace stripecast
