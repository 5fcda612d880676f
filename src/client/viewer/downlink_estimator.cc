#include "client/viewer/downlink_estimator.h"

#include <algorithm>
#include <span>

namespace stripecast {
namespace {

// A TLS record or a shaper's burst arrives at once, so the time of a transfer's first bytes is unknown.
constexpr double kBurstLength = 16384;
// Samples of this length exceed the bursts of common shapers.
constexpr double kConclusiveLength = 750e3;
// A sample predicts transfers up to this multiple of its length.
constexpr double kMaxExtrapolation = 2;
// A slower sample shows that the estimate may come from bursts.
constexpr double kMaxBurstRateShare = 0.5;

bool IsSufficient(double measured_length, double length) {
  return measured_length >= std::min(kConclusiveLength, length / kMaxExtrapolation);
}

}  // namespace

void DownlinkEstimator::AddSample(size_t byte_count, Duration receive_time, Duration response_time) {
  const auto length = static_cast<double>(byte_count);
  const bool was_conclusive = is_conclusive_;
  is_conclusive_ = was_conclusive || ++transfer_count_ >= samples_.size() || length >= kConclusiveLength;
  ++transfers_since_seek_;
  double seconds = ToSeconds(std::max({response_time, receive_time, 1us}));
  if (length < 2 * kBurstLength) {
    if (sample_count_ > 0) return;
    bytes_per_second_ = std::max(bytes_per_second_, length / seconds);  // Its time is mostly the wait for the sender.
    measured_byte_count_ = std::max(measured_byte_count_, length);
    return;
  }
  seconds = std::min(seconds, ToSeconds(std::max(receive_time, 1us)) * length / (length - kBurstLength));
  // The first transfer of a start or seek finds a shaper's bucket full, and so may each one before it.
  if (transfers_since_seek_ == 2 && (!was_conclusive || length / seconds < kMaxBurstRateShare * bytes_per_second_))
    sample_count_ = 0;
  samples_[sample_count_++ % samples_.size()] = {length, seconds};
  const auto samples = std::span(samples_).first(std::min(sample_count_, samples_.size()));
  const Sample& slowest =
      *std::ranges::min_element(samples, {}, [](const Sample& sample) { return sample.byte_count / sample.seconds; });
  Sample total;
  for (const Sample& sample : samples) {
    if (&sample == &slowest) continue;
    total.byte_count += sample.byte_count;
    total.seconds += sample.seconds;
  }
  if (!IsSufficient(total.byte_count, slowest.byte_count)) {
    total = {total.byte_count + slowest.byte_count, total.seconds + slowest.seconds};
  }
  bytes_per_second_ = total.byte_count / total.seconds;
  measured_byte_count_ = total.byte_count;
}

bool DownlinkEstimator::CanPredict(size_t length) const {
  // The first transfer may have emptied a shaper's bucket, however short the next unit is.
  return (is_conclusive_ || transfer_count_ > 1) && IsSufficient(measured_byte_count_, static_cast<double>(length));
}

}  // namespace stripecast
