#include "node/push/viewer_service.h"

#include <algorithm>

#include "protocol/viewer_config.h"

namespace stripecast {
namespace {

// The forecast takes about a microsecond for each viewer.
constexpr Duration kMinExcessInterval = 300ms;
constexpr Duration kExcessIntervalPerViewer = 500us;
// So does the search for stalled viewers, which runs when CPU time may be short.
constexpr Duration kStallIntervalPerViewer = 250us;
// Long enough for a status report to carry the cutoff to the group's owner.
constexpr Duration kStallCutoffDuration = 2s;
// A shorter shortfall empties no buffer. Viewers' congested paths lower the links' estimates briefly, and stall them.
constexpr Duration kMinStallingShortfall = 2s;
// The messages of one batch of a broadcast take about a millisecond.
constexpr size_t kMaxBroadcastBatchCount = 32;
// Also for viewers that need no suspected slot, since the view has the group's addresses and key as well.
constexpr Duration kMaxBroadcastDuration = 20s;
// The time in which a viewer hears a majority of the nodes, and tells a unit's new sender.
constexpr Duration kBroadcastLead = 1s;

}  // namespace

ViewerService::ViewerService(const NodeContext& context, Membership& membership, ReplicaStore& store,
                             PositionService& positions, DataPath& data_path)
    : input_scheduler_(context.runtime.loop),
      lease_waiters_(context.runtime.loop, positions),
      load_monitor_(context.runtime.loop, membership, data_path, input_scheduler_,
                    [this](const proto::NodeLoad& load) { HandleLoad(load); }),
      experience_inbox_(context),
      health_monitor_(context, membership, store, data_path,
                      {.probe_viewers = [this] { AnnounceView(/*is_probe=*/true); },
                       .on_partitioned = [this] { RejectAll("this node reaches no viewer"); }}),
      statistics_(context.runtime, data_path),
      upload_limiter_(data_path.egress().max_bytes_per_second(), context.runtime.loop.Now()),
      reconstructions_(context.runtime, size_t{context.options.cache_mib} << 20),
      start_pacer_(membership, data_path.egress().max_bytes_per_second()),
      context_{context,          membership,        store,           positions,        data_path,
               load_monitor_,    experience_inbox_, health_monitor_, statistics_,      reservations_,
               session_budgets_, reconstructions_,  start_pacer_,    input_scheduler_, lease_waiters_},
      slot_(membership.GetSlot()),
      subscription_count_(GetGauge(context.runtime.metrics, "subscriptions", "Viewers connected to this node.")) {
  membership.AddObserver(lifetime_.Bind([this] { OnMembershipChanged(); }));
  positions.SetEvictionHandler(lifetime_.Bind([this](StreamId stream, uint64_t resume_epoch, const Error& error) {
    const auto entry = attached_subscriptions_.find(stream);
    if (entry != attached_subscriptions_.end() && entry->second->ticket().resume_epoch() <= resume_epoch)
      entry->second->Reject(error);
  }));
}

void ViewerService::AddConnection(std::unique_ptr<Connection> connection) {
  if (subscriptions_.size() == kMaxConnectionCount) return;
  const uint64_t id = ++last_subscription_id_;
  subscriptions_.try_emplace(
      id, context_, static_cast<Subscription::Owner&>(*this), id,
      std::make_unique<InputScheduler::ScheduledConnection>(input_scheduler_, std::move(connection)));
}

proto::DeliveryStatus ViewerService::GetStatus() const {
  proto::DeliveryStatus status;
  statistics_.FillStatus(status);
  status.set_has_startup_backlog(load_monitor_.HasStartupBacklog() || HasShedViewer());
  const AdmissionTime cutoff = std::min(load_monitor_.lowest_cutoff(), stall_cutoff_);
  if (status.has_startup_backlog() && cutoff != kNoCutoff) status.set_shed_admission_unix_us(cutoff);
  status.set_excess_mbit(8e-6 * excess_bytes_per_second_);
  status.set_subscription_count(attached_subscriptions_.size());
  return status;
}

void ViewerService::HandleLoad(const proto::NodeLoad& load) {
  health_monitor_.Update(load);
  statistics_.TakeSample();
  if (view_message_.view().active_key_id() != context_.node.keys.active_key_id) AnnounceView();
  const TimePoint now = context_.node.runtime.loop.Now();
  context_.node.rpc_server.SetPayloadRate(
      upload_limiter_.UpdateLimit(context_.data_path.egress().reserved_byte_count(), now));
  UpdateStallCutoff(now);
  if (now < excess_update_time_) return;
  excess_update_time_ = now + kMinExcessInterval + (kExcessIntervalPerViewer * std::ssize(subscriptions_));
  excess_bytes_per_second_ = ForecastExcessRate();
}

void ViewerService::UpdateStallCutoff(TimePoint now) {
  if (now >= stall_cutoff_end_time_) stall_cutoff_ = kNoCutoff;
  if (!load_monitor_.group_load().is_short_of_capacity) full_capacity_time_ = now;
  if (now < full_capacity_time_ + kMinStallingShortfall || now < stall_update_time_) return;
  stall_update_time_ = now + (kStallIntervalPerViewer * std::ssize(attached_subscriptions_));
  std::vector<AdmissionTime> admission_times;
  ptrdiff_t stalled_count = 0;
  for (const auto& [id, subscription] : attached_subscriptions_) {
    admission_times.push_back(subscription->ticket().admission_unix_us());
    if (subscription->IsStalledSince(now)) ++stalled_count;
  }
  if (stalled_count == 0) return;
  const auto first_excess = admission_times.end() - stalled_count;
  std::ranges::nth_element(admission_times, first_excess);
  if (*first_excess > stall_cutoff_) return;
  stall_cutoff_ = *first_excess - 1;
  stall_cutoff_end_time_ = stall_update_time_ + kStallCutoffDuration;
}

double ViewerService::ForecastExcessRate() const {
  ExcessForecast forecast;
  for (const auto& [id, subscription] : subscriptions_) subscription.AddToForecast(forecast);
  return forecast.GetMaxBytesPerSecond();
}

bool ViewerService::HasShedViewer() const {
  const std::optional<TimePoint> shedding_time = load_monitor_.FindSheddingTime();
  // A unit that was shed is missed within one buffer.
  return shedding_time && std::ranges::any_of(subscriptions_, [&](const auto& entry) {
           return entry.second.IsStalledSince(*shedding_time + kViewerBuffer);
         });
}

Result<> ViewerService::ClaimStream(Subscription& subscription) {
  const Error duplicate_error{ErrorCode::kUnavailable, "a later connection has presented the same ticket"};
  Subscription*& holder = attached_subscriptions_[StreamId{subscription.ticket().stream_id()}];
  subscription_count_.Set(static_cast<double>(attached_subscriptions_.size()));
  const bool is_resume = holder != nullptr && holder->ticket().resume_epoch() < subscription.ticket().resume_epoch();
  // On a lossy path, the ticket of an abandoned connection can arrive after that of its successor.
  if (holder != nullptr && !is_resume && holder->id() > subscription.id()) return std::unexpected(duplicate_error);
  if (Subscription* const previous = std::exchange(holder, &subscription)) {
    // Only the stream's record tells another viewer from a renewal or takeover of the same one.
    previous->Reject(is_resume ? Error{ErrorCode::kStaleTicket, "the stream has a later ticket"} : duplicate_error);
  }
  return {};
}

void ViewerService::OnEnded(Subscription& subscription) {
  const auto entry = attached_subscriptions_.find(StreamId{subscription.ticket().stream_id()});
  if (entry != attached_subscriptions_.end() && entry->second == &subscription) attached_subscriptions_.erase(entry);
  subscription_count_.Set(static_cast<double>(attached_subscriptions_.size()));
  subscriptions_.erase(subscription.id());
}

void ViewerService::RejectAll(const std::string& reason) {
  while (!subscriptions_.empty()) subscriptions_.begin()->second.Reject({ErrorCode::kUnavailable, reason});
}

void ViewerService::OnMembershipChanged() {
  const Membership& membership = context_.membership;
  if (std::exchange(slot_, membership.GetSlot()) != membership.GetSlot()) {
    RejectAll("this node's slot has changed");
  }
  AnnounceView();
}

void ViewerService::AnnounceView(bool is_probe) {
  if (!slot_) return;
  const Membership& membership = context_.membership;
  is_probing_ = is_probing_ || is_probe;
  view_message_.mutable_view()->set_active_key_id(context_.node.keys.active_key_id);
  view_message_.mutable_view()->set_suspected_slots(membership.GetSuspectedSlots());
  const proto::GroupConfig config = MakeViewerConfig(membership.GetGroupConfig());
  if (const std::string bytes = config.SerializeAsString(); std::exchange(announced_config_, bytes) != bytes) {
    *view_message_.mutable_view()->mutable_config() = config;
  }
  broadcast_.emplace(BroadcastView());
}

Task<> ViewerService::WaitForBroadcastTurn(TimePoint deadline) {
  std::unique_ptr<Timer> timer;
  const auto turn = CallAsync([&](auto on_turn) {
    timer = context_.node.runtime.loop.CreateTimer(on_turn);
    input_scheduler_.QueueTask(on_turn);
  });
  timer->StartAt(deadline);
  co_return co_await turn;
}

Task<> ViewerService::BroadcastView() {
  EgressScheduler& egress = context_.data_path.egress();
  const Priority highest_priority{.work_class = WorkClass::kScheduled};
  const size_t packet_length = view_message_.ByteSizeLong() + kControlPacketLength;
  const TimePoint start_time = context_.node.runtime.loop.Now();
  std::vector<std::pair<Duration, uint64_t>> recipients;
  for (const auto& [id, subscription] : subscriptions_)
    recipients.emplace_back(subscription.GetTimeUntilNeeded(view_message_.view().suspected_slots()), id);
  std::ranges::sort(recipients);
  for (auto recipient = recipients.begin(); recipient != recipients.end();) {
    if (!is_probing_)
      co_await WaitForBroadcastTurn(start_time + std::min(recipient->first, kMaxBroadcastDuration) - kBroadcastLead);
    const size_t batch_length = egress.LimitSliceLength(
        packet_length * std::min<size_t>(recipients.end() - recipient, kMaxBroadcastBatchCount));
    co_await CallAsync(&EgressScheduler::Acquire, egress, batch_length, highest_priority);
    for (size_t length = 0; length < batch_length && recipient != recipients.end(); length += packet_length) {
      if (const auto entry = subscriptions_.find(recipient++->second); entry != subscriptions_.end())
        entry->second.Notify(view_message_, is_probing_);
    }
  }
  view_message_.mutable_view()->clear_config();
  is_probing_ = false;
  co_return {};
}

}  // namespace stripecast
