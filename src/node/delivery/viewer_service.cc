#include "node/delivery/viewer_service.h"

namespace stripecast {

ViewerService::ViewerService(const NodeContext& context, Membership& membership, ReplicaStore& store,
                             PositionService& positions, DataPath& data_path)
    : load_monitor_(context.runtime, membership, data_path),
      rate_limiter_([&data_path] { return data_path.disk_scheduler().GetScheduledBacklog(); }),
      context_{context, membership, store, positions, data_path, load_monitor_, rate_limiter_},
      slot_(membership.GetSlot()),
      subscription_count_(GetGauge(context.runtime.metrics, "subscriptions", "Viewers connected to this node.")) {
  membership.AddObserver(lifetime_.Bind([this] { OnMembershipChanged(); }));
  positions.SetEvictionHandler(lifetime_.Bind([this](StreamId stream, uint64_t resume_epoch, const Error& error) {
    const auto entry = attached_subscriptions_.find(stream);
    if (entry != attached_subscriptions_.end() && entry->second->ticket().resume_epoch() <= resume_epoch) {
      entry->second->Reject(error);
    }
  }));
}

void ViewerService::AddConnection(std::unique_ptr<Connection> connection) {
  if (subscriptions_.size() == kMaxConnectionCount) return;
  const uint64_t id = ++last_subscription_id_;
  subscriptions_.try_emplace(id, context_, static_cast<Subscription::Owner&>(*this), id, std::move(connection));
}

proto::DeliveryStatus ViewerService::GetStatus() const {
  proto::DeliveryStatus status = load_monitor_.status();
  status.set_subscription_count(attached_subscriptions_.size());
  return status;
}

Result<> ViewerService::ClaimStream(Subscription& subscription) {
  const Error duplicate_error{ErrorCode::kUnavailable, "a later connection has presented the same ticket"};
  Subscription*& holder = attached_subscriptions_[StreamId{subscription.ticket().stream_id()}];
  subscription_count_.Set(static_cast<double>(attached_subscriptions_.size()));
  const bool is_resume = holder != nullptr && holder->ticket().resume_epoch() < subscription.ticket().resume_epoch();
  // On a lossy path, the ticket of an abandoned connection can arrive after that of its successor.
  if (holder != nullptr && !is_resume && holder->id() > subscription.id()) return std::unexpected(duplicate_error);
  if (Subscription* const previous = std::exchange(holder, &subscription)) {
    previous->Reject(is_resume ? Error{ErrorCode::kPermissionDenied, "the stream was resumed by another viewer"}
                               : duplicate_error);
  }
  return {};
}

void ViewerService::OnEnded(Subscription& subscription) {
  const auto entry = attached_subscriptions_.find(StreamId{subscription.ticket().stream_id()});
  if (entry != attached_subscriptions_.end() && entry->second == &subscription) attached_subscriptions_.erase(entry);
  subscription_count_.Set(static_cast<double>(attached_subscriptions_.size()));
  subscriptions_.erase(subscription.id());
}

void ViewerService::OnMembershipChanged() {
  const Membership& membership = context_.membership;
  if (std::exchange(slot_, membership.GetSlot()) != membership.GetSlot()) {
    while (!subscriptions_.empty()) {
      subscriptions_.begin()->second.Reject({ErrorCode::kUnavailable, "this node's slot has changed"});
    }
  }
  if (!slot_) return;

  proto::NodeMessage message;
  message.mutable_view()->set_suspected_slots(membership.GetSuspectedSlots());
  const std::string config = membership.GetGroupConfig().SerializeAsString();
  if (std::exchange(announced_config_, config) != config) {
    *message.mutable_view()->mutable_config() = membership.GetGroupConfig();
  }
  for (auto& [id, subscription] : subscriptions_) subscription.Notify(message);
}

}  // namespace stripecast
