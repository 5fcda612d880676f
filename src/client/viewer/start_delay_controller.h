#pragma once

#include "client/viewer/session_context.h"

namespace stripecast {

// Asks a node for how long the playhead must stay stopped, so that this viewer does not need each unit at the same time
// as a crowd of others, and waits for that long. See StartPacer. A stream whose reservation has lapsed first waits for
// a new one, without which no node would store its position. Not thread-safe.
class StartDelayController {
 public:
  // `session` must outlive the controller. `on_due` runs when a wait has ended.
  StartDelayController(const SessionContext& session, Callback<> on_due)
      : session_(session), on_due_(std::move(on_due)), timer_(session.loop, [this] { OnTimerExpired(); }) {}

  // Returns whether the playhead may start now. Otherwise `on_due` follows, unless Reset comes first.
  bool RequestStart();
  // Call when the playhead stops, starts or jumps.
  void Reset();
  // Exempts the first start if `grant` has just been admitted, because admission has checked that phase.
  void HandleFirstGrant(const StreamGrant& grant);
  // See proto::NodeMessage::needs_start_request.
  void EnableRequests();
  void HandleAnswer(const proto::StartDelay& answer);
  // Call after a node has rejected the paused stream for its lapsed reservation.
  void HandleLapse() { has_lapsed_ = true; }
  // Call after a node has accepted the subscription.
  void HandleSubscription();

  // Returns whether enough nodes have accepted the subscription to store a position.
  [[nodiscard]] bool HasWriteQuorum() const;
  [[nodiscard]] bool is_reconnecting() const { return state_ == State::kReconnecting; }

 private:
  enum class State : uint8_t { kIdle, kReconnecting, kRequesting, kWaiting, kDue };

  [[nodiscard]] bool NeedsRequest() const;
  // Returns the first healthy slot that has not been asked, in an order that all viewers of the replica share.
  [[nodiscard]] SlotMask SelectSlot() const;
  // Returns false if no further node is worth asking.
  bool SendRequest();
  void OnTimerExpired();
  void Finish();

  const SessionContext& session_;
  Callback<> on_due_;
  bool has_lapsed_ = false;  // Until a write quorum has accepted a new ticket.
  bool is_enabled_ = false;
  bool is_newly_admitted_ = false;
  State state_ = State::kIdle;
  PauseTolerantTimer timer_;
};

}  // namespace stripecast
