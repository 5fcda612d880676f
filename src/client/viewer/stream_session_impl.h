#pragma once

#include "client/viewer/failover_controller.h"

namespace stripecast {

// Composes the parts of a stream, and passes the caller's commands and the nodes' messages to them.
class StreamSessionImpl final : public StreamSession, private GroupLinks::Observer {
 public:
  StreamSessionImpl(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant, SessionOptions options,
                    StreamObserver& observer);

  [[nodiscard]] const Timeline& GetTimeline() const override { return state_.timeline(); }
  [[nodiscard]] const std::string& GetMediaDescription() const override { return media_description_; }
  [[nodiscard]] Duration GetFailoverBudget() const override;
  void Seek(UnitIndex unit, bool needs_pre_roll) override;
  bool ExtendStartup() override;
  void SetPlayback(Duration playhead, PlaybackState state) override;
  void Prefetch(UnitIndex end_unit) override;
  void ClaimPosition(uint32_t term) override { state_.ClaimPosition(term); }
  void SetPosition(UnitIndex unit, bool is_durable) override;
  void Close() override;

 private:
  proto::ViewerMessage MakeFirstMessage(bool is_reconnection) override;
  Buffer AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) override;
  void OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) override;
  void OnHealthChanged() override { failover_.UpdateExclusion(/*has_reconstruction_failed=*/false); }

  void ApplyGrant(const Result<StreamGrant>& grant);
  // Connects to the senders of the startup units and of the unit after them.
  void OpenStartupLinks();
  void HandleSubscribed(const proto::Subscribed& subscribed);
  void HandleRejection(const Error& error);
  void HandleSlice(SlotIndex slot, const proto::UnitSlice& slice, const Buffer& payload);
  void HandleDiscard(UnitIndex unit, const UnitAssembler::Transfer& transfer, bool is_corrupt);
  void Fail(Error error);

  EventLoop& loop_;
  SessionOptions options_;
  StreamObserver& observer_;
  Duration start_time_;
  StreamState state_;
  UnitAssembler assembler_;
  ArrivalMonitor arrival_monitor_;
  FailoverPolicy failover_policy_;
  GrantRenewal renewal_;
  GroupLinks links_;
  ScheduleReporter reporter_;
  FailoverController failover_;
  std::string media_description_;
  int timeline_request_count_ = 0;
  UnitIndex start_unit_ = 0;
  TimePoint seek_time_;
  UnitIndex seek_target_ = 0;
  Lifetime lifetime_;
};

}  // namespace stripecast
