#include "client/viewer/downlink_estimator.h"

#include <algorithm>
#include <span>

namespace stripecast {

void DownlinkEstimator::AddSample(size_t byte_count, Duration duration) {
  samples_[sample_count_++ % samples_.size()] = {static_cast<double>(byte_count), ToSeconds(std::max(duration, 1us))};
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
