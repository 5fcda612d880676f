#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/damage_summary.h"
#include "headend/cluster/event_log.h"
#include "io/event_loop.h"

namespace stripecast {

// Derives the ClusterView from the ClusterState and notifies its observers.
class ViewPublisher final : public ClusterView {
 public:
  ViewPublisher(EventLoop& loop, ClusterState& state, EventLog& events);

  void SetGatewayCount(uint32_t count) { gateway_count_ = count; }
  [[nodiscard]] uint32_t GetGatewayCount() const override { return gateway_count_; }

  void RefreshView();
  // Refreshes after a short delay, so that a burst of reports costs one refresh.
  void ScheduleRefresh();
  [[nodiscard]] Result<> RunRemovalChecks(GroupIndex group) const;
  void SetDamageSource(std::function<DamageSummary()> summarize) { summarize_damage_ = std::move(summarize); }
  [[nodiscard]] DamageSummary SummarizeDamage() const { return summarize_damage_(); }

  [[nodiscard]] bool IsLoaded() const override { return is_loaded_; }
  [[nodiscard]] bool IsMetadataAvailable() const override { return state_.is_metadata_available; }
  [[nodiscard]] std::string GetOwnAddress() const override { return state_.self.rpc_address(); }
  [[nodiscard]] const proto::CatalogStamp& GetCatalogStamp() const override { return state_.get_catalog_stamp(); }
  [[nodiscard]] const std::map<GroupIndex, GroupView>& GetGroups() const override { return groups_; }
  [[nodiscard]] bool IsGroupRemoved(GroupIndex group) const override;
  [[nodiscard]] std::vector<proto::HeadendRecord> GetLiveHeadends() const override;
  void AddOwnershipObserver(Callback<GroupIndex, bool> observer) override {
    ownership_observers_.push_back(std::move(observer));
  }
  void SetAdmissionSource(std::function<proto::AdmissionStatus(GroupIndex)> get_status) override {
    get_admission_status_ = std::move(get_status);
  }
  void AddRemovalCheck(std::function<Result<>(GroupIndex)> check) override {
    removal_checks_.push_back(std::move(check));
  }
  void RecordEvent(const std::string& type, const std::string& message) override;
  void RecordUnavailableStart() override { state_.unavailable_starts.Increment(loop_.Now()); }

 private:
  void PublishChanges(GroupIndex group, const GroupView& previous, const GroupView& current);

  EventLoop& loop_;
  ClusterState& state_;
  EventLog& events_;
  std::unique_ptr<Timer> refresh_timer_;
  bool is_loaded_ = false;
  TimePoint load_time_;
  std::map<GroupIndex, GroupView> groups_;
  std::map<GroupIndex, GroupView> previous_groups_;  // The next refresh overwrites them, which needs no allocation.

  std::vector<Callback<GroupIndex, bool>> ownership_observers_;
  std::function<proto::AdmissionStatus(GroupIndex)> get_admission_status_;
  std::vector<std::function<Result<>(GroupIndex)>> removal_checks_;
  std::function<DamageSummary()> summarize_damage_ = [] { return DamageSummary(); };
  uint32_t gateway_count_ = 0;
};

}  // namespace stripecast
