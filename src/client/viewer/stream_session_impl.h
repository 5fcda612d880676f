#pragma once

#include <vector>

#include "client/viewer/failover_policy.h"
#include "client/viewer/grant_renewal.h"
#include "client/viewer/group_links.h"
#include "client/viewer/stream_state.h"
#include "client/viewer/unit_assembler.h"

namespace stripecast {

// Connects the decision classes of a stream (StreamState, UnitAssembler, ArrivalMonitor, FailoverPolicy) to its group.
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
  void SetPosition(UnitIndex unit, bool is_durable) override;
  void Close() override;

 private:
  proto::ViewerMessage MakeFirstMessage(bool is_reconnection) override;
  Buffer AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) override;
  void OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) override;
  void OnHealthChanged() override { UpdateExclusion(/*has_reconstruction_failed=*/false); }

  void ApplyGrant(const Result<StreamGrant>& grant);
  void HandleSubscribed(const proto::Subscribed& subscribed);
  void HandleRejection(const Error& error);
  void HandleSlice(SlotIndex slot, const proto::UnitSlice& slice, const Buffer& payload);
  void HandleDiscard(UnitIndex unit, const UnitAssembler::Transfer& transfer, bool is_corrupt);
  void HandleUnitFailure(SlotIndex slot, UnitIndex unit, const std::string& reason);
  void Fail(Error error);

  // Disconnects a slot that is alive but of no use, if the stream can do without it.
  void AvoidSlot(SlotIndex slot, const std::string& reason);
  void UpdateExclusion(bool has_reconstruction_failed);
  [[nodiscard]] std::vector<SlotActivity> GetSlotActivities() const;
  [[nodiscard]] TimePoint GetLateTime(std::span<const SlotActivity> activities) const;
  void StartTimer();
  void OnTimerExpired();
  void RequestResends();

  // Call before each change of the schedule. All nodes are told after the current callback.
  void BeginScheduleChange();
  void QueueReport(SlotMask recipients);
  void SendReport();
  [[nodiscard]] proto::ViewerMessage MakeReport() const;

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
  std::string media_description_;
  int timeline_request_count_ = 0;
  UnitIndex seek_target_ = 0;
  bool is_closed_ = false;

  // A slot's units do not count as owed before this time, because it could not yet know of them.
  std::array<TimePoint, kMaxGroupSize> notification_times_{};
  std::map<UnitIndex, SlotIndex> resend_units_;  // With the slot that considers each one sent.
  TimePoint resend_time_;                        // The earliest time for the next resend request.
  TimePoint renewal_time_ = TimePoint::max();
  TimePoint schedule_change_time_;

  SlotMask report_recipients_ = 0;
  SlotIndex last_report_slot_;
  std::array<TimePoint, kMaxGroupSize> report_times_{};
  PauseTolerantTimer timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
