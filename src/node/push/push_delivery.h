#pragma once

#include "node/push/path_pacer.h"
#include "node/push/push_schedule.h"
#include "node/push/unit_delivery.h"

namespace stripecast {

// Carries out one push, as slices of the viewer protocol. Not thread-safe.
class PushDelivery final : public UnitDelivery {
 public:
  // The referents outlive the delivery.
  struct PushedStream : Stream {
    const PushSchedule& schedule;
    Channel& channel;
    PathPacer& path_pacer;
  };

  // `on_finished` runs after the unit or its failure has been sent; it must not destroy the delivery.
  PushDelivery(const PushedStream& stream, const Push& push, Callback<> on_finished);

  // As it was at the construction.
  [[nodiscard]] const Push& push() const { return push_; }

 private:
  [[nodiscard]] uint32_t GetMirrorLevel() const override;
  void OnDataReady(UnitIndex prefix_begin) override;
  void SendSlice(Buffer data) override;
  void SendFailure(const Error& error, bool is_lost) override;
  void OnFinished() override { on_finished_(); }

  void DescribeFirstSlice(UnitIndex prefix_begin);
  // Returns the viewer's measured rate, or 0 if its last unit was so much shorter that round trips dominated its time.
  [[nodiscard]] double GetComparableDownlinkRate() const;

  const PushedStream& stream_;
  Push push_;
  Callback<> on_finished_;
  proto::NodeMessage slice_message_;
};

}  // namespace stripecast
