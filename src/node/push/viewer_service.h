#pragma once

#include <map>
#include <memory>

#include "node/push/subscription.h"
#include "node/push/upload_limiter.h"

namespace stripecast {

// Holds a node's subscriptions: at most one for each session of a stream. It passes changes of the group on to the
// viewers, and ends every subscription when the node loses its slot or reaches no viewer. The latter
// frees the units that the connections hold. Not thread-safe.
class ViewerService final : private Subscription::Owner {
 public:
  // Connections beyond this count are closed at once.
  static constexpr size_t kMaxConnectionCount = 100'000;

  using GatewayHandler = Callback<std::unique_ptr<Channel>, const proto::Subscribe&>;

  ViewerService(const NodeContext& context, Membership& membership, ReplicaStore& store, PositionService& positions,
                DataPath& data_path);

  void AddConnection(std::unique_ptr<Connection> connection);
  // Call before the first connection. `handler` gets those that turn out to be gateways'.
  void SetGatewayHandler(GatewayHandler handler) { adopt_gateway_ = std::move(handler); }
  [[nodiscard]] proto::DeliveryStatus GetStatus() const;
  // Unit requests share the budgets and queues of subscriptions through it.
  [[nodiscard]] const DeliveryContext& context() const { return context_; }

 private:
  Result<> ClaimStream(Subscription& subscription) override;
  void AdoptGateway(std::unique_ptr<Channel> channel, const proto::Subscribe& hello) override {
    adopt_gateway_(std::move(channel), hello);
  }
  void OnEnded(Subscription& subscription) override;
  void HandleLoad(const proto::NodeLoad& load);
  // The units of a stalled stream have no deadline, so LoadMonitor finds no cutoff for it. In a shortfall, as many of
  // the latest admissions as there are stalled viewers are reported as shed too, so that the owner moves them.
  void UpdateStallCutoff(TimePoint now);
  // See proto::DeliveryStatus::excess_mbit.
  [[nodiscard]] double ForecastExcessRate() const;
  // Returns whether a viewer that the group has shed is still stalled.
  [[nodiscard]] bool HasShedViewer() const;
  void RejectAll(const std::string& reason);
  void OnMembershipChanged();
  // Sends the view to every viewer. See Subscription::Notify for `is_probe`.
  void AnnounceView(bool is_probe = false);
  // Paced, because a packet on every connection at once overflows the link's queue, and so does each retransmission.
  // It takes much CPU time, so the viewers that soon need a suspected slot go first, and the others after all input.
  Task<> BroadcastView();
  // Ends when the input that waits now has been read, or at `deadline`.
  Task<> WaitForBroadcastTurn(TimePoint deadline);

  InputScheduler input_scheduler_;
  LeaseWaiters lease_waiters_;
  LoadMonitor load_monitor_;
  ExperienceInbox experience_inbox_;
  HealthMonitor health_monitor_;
  DeliveryStatistics statistics_;
  UploadLimiter upload_limiter_;
  StreamBudgets reservations_;
  SessionBudgets session_budgets_;
  ReconstructionCache reconstructions_;
  StartPacer start_pacer_;
  DeliveryContext context_;
  std::map<uint64_t, Subscription> subscriptions_;
  std::map<StreamId, Subscription*> attached_subscriptions_;  // By session index.
  GatewayHandler adopt_gateway_;
  uint64_t last_subscription_id_ = 0;
  std::optional<SlotIndex> slot_;
  std::string announced_config_;  // Serialized.
  proto::NodeMessage view_message_;
  double excess_bytes_per_second_ = 0;
  TimePoint excess_update_time_;
  AdmissionTime stall_cutoff_ = kNoCutoff;
  TimePoint stall_cutoff_end_time_;
  TimePoint stall_update_time_;
  TimePoint full_capacity_time_;  // Of the last load without a shortfall.
  bool is_probing_ = false;       // Applies to the current broadcast.
  std::optional<Task<>> broadcast_;
  prometheus::Gauge& subscription_count_;
  Lifetime lifetime_;
};

}  // namespace stripecast
