#pragma once

#include <optional>

#include "node/delivery/delivery_context.h"
#include "node/delivery/push_schedule.h"

namespace stripecast {

// Carries out one push: reads or reconstructs the unit, and sends it through the egress scheduler. A local unit that is
// corrupt is reconstructed instead. Destruction cancels it. Not thread-safe.
class UnitDelivery {
 public:
  // The stream that a delivery belongs to. The referents outlive the delivery.
  struct Stream {
    const DeliveryContext& context;
    const proto::Ticket& ticket;
    ReplicaHandle replica;
    const PushSchedule& schedule;
    Channel& channel;
  };

  // `on_finished` runs after the unit or its failure has been sent; it must not destroy the delivery.
  UnitDelivery(const Stream& stream, const Push& push, Callback<> on_finished);
  UnitDelivery(const UnitDelivery&) = delete;
  UnitDelivery& operator=(const UnitDelivery&) = delete;
  ~UnitDelivery();

  // Reports the unit to the load monitor if it has become late.
  void CheckLateness();

  // Returns whether the schedule now gives the unit another priority, for which it must start again.
  [[nodiscard]] bool HasOutdatedPriority() const;
  // If the viewer has stalled at the unit, the rest of its transfer yields to the streams that still play.
  void DeferOverdueTransfer();

  [[nodiscard]] const Push& push() const { return push_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  // Returns whether a delay of this transfer is evidence about the node's link.
  [[nodiscard]] bool MeasuresOwnLink() const;
  void Reconstruct(uint32_t mirror_level);
  void StartTransfer(const Buffer& data, UnitRange xor_units);
  void SendSlice(size_t offset, size_t length);
  void Finish();

  const Stream& stream_;
  Push push_;
  Callback<> on_finished_;
  TimePoint start_time_;
  bool is_outcome_pending_;
  bool is_finished_ = false;
  std::optional<ChainExecutor::ChainId> chain_id_;  // While the reconstruction is in progress.
  Buffer data_;
  proto::NodeMessage slice_message_;
  std::optional<EgressScheduler::Transfer> transfer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
