#pragma once

#include "client/viewer/exclusion_controller.h"
#include "client/viewer/hedge_controller.h"
#include "client/viewer/startup_controller.h"
#include "client/viewer/track_joiner.h"

namespace stripecast {

// Composes the parts of a stream, and passes the caller's commands and the nodes' messages to them.
class StreamSessionImpl final : public StreamSession, private GroupLinks::Observer {
 public:
  StreamSessionImpl(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant, SessionOptions options,
                    StreamObserver& observer);

  [[nodiscard]] const Timeline& GetTimeline() const override { return state_.timeline(); }
  [[nodiscard]] const std::string& GetMediaDescription() const override { return media_description_; }
  void Seek(UnitIndex unit, bool needs_pre_roll) override;
  bool RequestUnpause() override { return startup_.RequestUnpause(); }
  void SetPlayback(Duration playhead, PlaybackState state) override;
  void SetPosition(UnitIndex unit, bool is_durable) override;
  void Close() override;

 private:
  proto::ViewerMessage MakeFirstMessage(bool is_reconnection) override;
  Buffer AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) override;
  void OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) override;
  void OnHealthChanged() override;

  void ApplyGrant(const Result<StreamGrant>& grant);
  void HandleSubscribed(const proto::Subscribed& subscribed);
  void HandleRejection(const Error& error);
  void HandleSlice(SlotIndex slot, const proto::UnitSlice& slice, const Buffer& payload);
  void HandleUnitArrival(UnitIndex unit);
  void HandleDiscard(const UnitAssembler::DiscardedBytes& discarded);
  [[nodiscard]] bool IsNextUnitStoredOn(SlotIndex slot) const;
  // Takes each answer in which the slot that stores the next unit fails to supply it, or any slot the timeline.
  void HandleLossReport(bool is_lost);
  // With its first units at hand, a seek probes no node, so only this shows that the group has no write quorum.
  void HandleAcknowledgementTimeout();
  void Fail(Error error);

  Runtime runtime_;
  EventLoop& loop_;
  SessionOptions options_;
  StreamObserver& observer_;
  Duration start_time_;
  StreamState state_;
  UnitAssembler assembler_;
  GrantRenewal renewal_;
  GroupLinks links_;
  ScheduleReporter reporter_;
  ArrivalPredictor predictor_;
  SessionContext context_{loop_, state_, assembler_, links_, reporter_, predictor_, observer_};
  UnitRequester requester_{context_, [this] { hedging_.Restart(); }};
  HedgeController hedging_{context_, requester_};
  ExclusionController exclusion_{context_, requester_, renewal_};
  StartupController startup_{context_, [this] { hedging_.StartTimer(); }};
  std::optional<TrackJoiner> joiner_;  // For a title that is stored as tracks.
  std::string media_description_;
  int timeline_request_count_ = 0;
  UnitIndex start_unit_ = 0;
  TimePoint loss_time_ = TimePoint::max();  // Since then, each such answer has said that the data is lost.
  std::unique_ptr<Timer> acknowledgement_timer_ = loop_.CreateTimer([this] { HandleAcknowledgementTimeout(); });
  Lifetime lifetime_;
};

}  // namespace stripecast
