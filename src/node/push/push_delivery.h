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
    [[nodiscard]] double GetBytesPerSecond() const {
      return replica->bytes_per_second + (audio ? audio->bytes_per_second : 0);
    }

    ReplicaHandle audio;  // See PushSchedule.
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
  void CompleteSources(std::vector<UnitFetcher::Source>& sources) const override;
  void OnDataReady(const PrefixWeights& weights) override;
  void SendSlice(Buffer data) override;
  void SendFailure(const Error& error, bool is_lost) override;
  void OnFinished() override { on_finished_(); }

  void DescribeFirstSlice(const PrefixWeights& weights);
  // Returns the viewer's measured rate, or 0 if its last unit was so much shorter that round trips dominated its time.
  [[nodiscard]] double GetComparableDownlinkRate() const;

  const PushedStream& stream_;
  Push push_;
  UnitRange audio_units_;
  uint32_t length_;  // With the audio.
  Callback<> on_finished_;
  std::optional<PrefixWeights> weights_;  // Of the current transfer.
  proto::NodeMessage slice_message_;
};

}  // namespace stripecast
