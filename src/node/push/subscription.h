#pragma once

#include <memory>

#include "node/push/excess_forecast.h"
#include "node/push/stream_pusher.h"

namespace stripecast {

// One viewer's connection to this node: checks its ticket, logs its positions and feeds its schedules to a
// StreamPusher. Not thread-safe.
class Subscription final : private Channel::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Called once the ticket is accepted. Fails if a later connection has presented it already.
    virtual Result<> ClaimStream(Subscription& subscription) = 0;
    // Takes the connection of a gateway, whose token is not verified yet.
    virtual void AdoptGateway(std::unique_ptr<Channel> channel, const proto::Subscribe& hello) = 0;
    // Must destroy the subscription.
    virtual void OnEnded(Subscription& subscription) = 0;
  };

  Subscription(const DeliveryContext& context, Owner& owner, uint64_t id,
               std::unique_ptr<InputScheduler::ScheduledConnection> connection);

  // Sends a message that may be dropped if the viewer is not subscribed.
  // With `is_probe`, its delivery counts as evidence that this node reaches viewers.
  void Notify(const proto::NodeMessage& message, bool is_probe);
  // Tells the viewer why, and ends the subscription.
  void Reject(const Error& error);
  void AddToForecast(ExcessForecast& forecast) const;

  [[nodiscard]] bool IsStalledSince(TimePoint time) const { return pusher_ && pusher_->stall_time() <= time; }
  // See StreamPusher.
  [[nodiscard]] Duration GetTimeUntilNeeded(SlotMask slots) const {
    return pusher_ ? pusher_->GetTimeUntilNeeded(slots) : Duration::max();
  }
  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const proto::Ticket& ticket() const { return ticket_; }

 private:
  void OnFrame(ByteSpan bytes, Buffer payload) override;
  void OnClosed(const Error& error) override;

  Result<> Authenticate(const proto::Subscribe& request);
  // Attaches the ticket and loads the replica; repeated until this node can serve the stream.
  void TryActivate();
  void HandleActivationError(const Error& error);
  void LoadAudio(Result<ReplicaHandle> replica, SlotIndex own_slot);
  void Activate(const ReplicaHandle& replica, const ReplicaHandle& audio, SlotIndex own_slot);
  void OnActivationTimerExpired();
  void SendNotice();
  void ApplyMessage(const proto::ViewerMessage& message);
  uint32_t GetAvailableMirrorLevel();
  void RecordPosition(const proto::ViewerMessage& message);
  // It expires at the ticket's hard expiry at the latest.
  void RestartIdleTimer(TimePoint now);
  void OnIdleTimerExpired();
  void End();

  const DeliveryContext& context_;
  Owner& owner_;
  uint64_t id_;
  InputScheduler::ScheduledConnection& connection_;  // Valid until the channel closes.
  std::unique_ptr<Channel> owned_channel_;
  Channel& channel_ = *owned_channel_;
  std::shared_ptr<SessionBudget> budget_;  // Set by the authentication.
  std::unique_ptr<Timer> idle_timer_;

  TimePoint receive_time_;      // Of the last message.
  uint64_t clock_epoch_ = 0;    // Of the last position report.
  uint64_t marker_digest_ = 0;  // When available_mirror_level_ was read.
  uint32_t available_mirror_level_ = 0;
  bool is_authenticated_ = false;
  proto::Subscribe request_;
  proto::Ticket ticket_;
  std::optional<AttachmentId> attachment_id_;
  bool is_loading_ = false;
  std::unique_ptr<Timer> activation_timer_;
  proto::ViewerMessage deferred_message_;  // The latest message before activation.
  std::unique_ptr<StreamPusher> pusher_;
  Lifetime lifetime_;
};

}  // namespace stripecast
