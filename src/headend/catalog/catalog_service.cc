#include "headend/catalog/catalog_service.h"

#include "headend/catalog/catalog_damage.h"
#include "headend/catalog/catalog_routes.h"
#include "headend/catalog/group_directory.h"
#include "headend/catalog/ingest_routes.h"
#include "headend/catalog/node_directory.h"
#include "headend/catalog/record_migration.h"
#include "headend/catalog/replica_reconciler.h"
#include "headend/catalog/rights_routes.h"
#include "headend/placement/copy_opener.h"
#include "headend/placement/preparation_routes.h"
#include "headend/placement/replica_planner.h"
#include "headend/recovery/abandonment_route.h"
#include "headend/recovery/catalog_restorer.h"
#include "headend/recovery/orphan_collector.h"
#include "headend/recovery/repair_service.h"

namespace stripecast {
namespace {

constexpr Duration kWorkInterval = 100ms;
constexpr Duration kMonitoringInterval = 1s;
// Keeps counting the damaged titles below a few percent of the event loop's time, also if all groups look unreadable.
constexpr Duration kGaugeDelayPerTitle = 100us;

class CatalogServiceImpl final : public CatalogService {
 public:
  CatalogServiceImpl(CatalogContext context, ClusterController& controller, TitleStreams& streams, ViewerXor viewer_xor)
      : context_(std::move(context)),
        detector_(context_, controller.state()),
        directory_(context_, controller, detector_),
        node_directory_(context_, controller, detector_),
        abandonment_route_(context_, controller, detector_),
        planner_(context_, viewer_xor),
        catalog_routes_(context_, detector_, controller.commands()),
        rights_routes_(context_, detector_, marker_sender_, controller.commands(), streams),
        preparation_routes_(context_, planner_, marker_sender_, controller.commands()) {
    controller.view().SetDamageSource([this] { return SummarizeDamage(context_); });
    context_.cluster.AddRemovalCheck([this](GroupIndex group) { return context_.CheckGroupIsEmpty(group); });
    work_timer_->StartAfter(kWorkInterval);
    monitoring_timer_->StartAfter(kMonitoringInterval);
  }

 private:
  void StartDueWork() {
    work_timer_->StartAfter(kWorkInterval);
    if (!context_.store.IsLoaded()) return;
    directory_.StartStep();
    node_directory_.StartStep();
    restorer_.RestoreUnknownGroups();
    reconciler_.StartSteps();
    marker_sender_.SendPendingMarkers();
    if (is_confirming_ || !(detector_.HasUncheckedGap() || marker_sender_.NeedsConfirmation())) return;
    is_confirming_ = true;
    detector_.ConfirmState([this](const Result<>&) {
      is_confirming_ = false;
      reconciler_.StartSteps();
      marker_sender_.SendPendingMarkers();
    });
  }

  void MonitorCatalog() {
    monitoring_timer_->StartAfter(kMonitoringInterval);
    if (!context_.store.IsLoaded()) return;
    repair_service_.RecordDamage();
    if (context_.store.CheckComplete()) {
      MigrateRecords(context_);
      rights_routes_.ReconcilePendingWindows();
      orphan_collector_.CollectOrphans();
    }
    if (context_.loop.Now() >= next_gauge_time_) UpdateGauges();
  }

  void UpdateGauges() {
    next_gauge_time_ =
        context_.loop.Now() + (kGaugeDelayPerTitle * static_cast<int64_t>(CountTitlesInUnreadableGroups(context_)));
    const proto::CatalogSummary summary = SummarizeCatalog(context_);
    SetGauge("catalog_titles", "Published titles.", summary.title_count());
    SetGauge("catalog_damaged_titles", "Titles with a track or rendition that has no intact replica.",
             summary.damaged_title_count());
    SetGauge("catalog_title_bytes", "Data bytes of the published titles.", summary.title_bytes());
    SetGauge("catalog_stored_bytes", "Bytes of all replicas, with parity and mirror layers.", summary.stored_bytes());
  }

  void SetGauge(const std::string& name, const std::string& help, uint64_t value) const {
    GetGauge(context_.headend.runtime.metrics, name, help).Set(static_cast<double>(value));
  }

  CatalogContext context_;
  RollbackDetector detector_;
  GroupDirectory directory_;
  NodeDirectory node_directory_;
  AbandonmentRoute abandonment_route_;
  ReplicaPlanner planner_;
  CopyOpener copy_opener_{context_};
  CatalogRestorer restorer_{context_, detector_};
  MarkerSender marker_sender_{context_, detector_};
  ReplicaReconciler reconciler_{context_, marker_sender_};
  RepairService repair_service_{context_, detector_, marker_sender_};
  OrphanCollector orphan_collector_{context_, detector_};
  CatalogRoutes catalog_routes_;
  IngestRoutes ingest_routes_{context_, detector_, marker_sender_};
  RightsRoutes rights_routes_;
  PreparationRoutes preparation_routes_;
  bool is_confirming_ = false;
  TimePoint next_gauge_time_;
  std::unique_ptr<Timer> work_timer_ = context_.loop.CreateTimer([this] { StartDueWork(); });
  std::unique_ptr<Timer> monitoring_timer_ = context_.loop.CreateTimer([this] { MonitorCatalog(); });
};

}  // namespace

Result<std::unique_ptr<CatalogService>> CatalogService::Start(HeadendContext headend, ClusterController& cluster,
                                                              CatalogStore& store, DemandSource& demand,
                                                              TitleStreams& streams, CatalogOptions options,
                                                              ViewerXor viewer_xor) {
  return std::make_unique<CatalogServiceImpl>(
      CatalogContext{headend, headend.runtime.loop, cluster.view(), store, demand, std::move(options)}, cluster,
      streams, viewer_xor);
}

}  // namespace stripecast
