#include "client/viewer/downlink_estimator.h"

#include <algorithm>
#include <span>

namespace stripecast {
namespace {

// A TLS record or a shaper's burst arrives at once, so the time of a transfer's first bytes is unknown.
constexpr double kBurstLength = 16384;

}  // namespace

void DownlinkEstimator::AddSample(size_t byte_count, Duration receive_time, Duration response_time) {
  const auto length = static_cast<double>(byte_count);
  double seconds = ToSeconds(std::max({response_time, receive_time, 1us}));
  if (length < 2 * kBurstLength) {
    bytes_per_second_ = std::max(bytes_per_second_, length / seconds);  // It gives only a lower bound.
    return;
  }
  seconds = std::min(seconds, ToSeconds(std::max(receive_time, 1us)) * length / (length - kBurstLength));
  samples_[sample_count_++ % samples_.size()] = {length, seconds};
  const auto samples = std::span(samples_).first(std::min(sample_count_, samples_.size()));
  const Sample& slowest =
      *std::ranges::min_element(samples, {}, [](const Sample& sample) { return sample.byte_count / sample.seconds; });
  Sample total;
  for (const Sample& sample : samples) {
    if (&sample == &slowest && samples.size() > 1) continue;
    total.byte_count += sample.byte_count;
    total.seconds += sample.seconds;
  }
  bytes_per_second_ = total.byte_count / total.seconds;
}

}  // namespace stripecast
