#include "gateway/capacity_monitor.h"

#include <cmath>

#include "gateway/cache/cache_metrics.h"
#include "gateway/playback/playback_metrics.h"
#include "gateway/playback/retryable.h"
#include "io/http/http.h"
#include "protocol/gateway_sizing.h"

namespace stripecast {
namespace {

constexpr Duration kUpdateInterval = 500ms;
constexpr double kAveragingSeconds = 3;
// The calibration counts as much as a measurement at this load, which hides the cost of an idle process.
constexpr double kCalibrationCoreCount = 0.1;
// The share of the playbacks that may seek at once, to units that the cache lacks.
constexpr double kSeekBurstShare = 0.25;
// Refusals cost CPU time too. With this much Retry-After for each refusal per second, their rate grows only with the
// square root of the number of refused players.
constexpr Duration kRetryDelayPerRefusalRate = 100ms;
constexpr Duration kMaxRetryDelay = 60s;
// Listeners, event loops, files and the connections to head-ends.
constexpr double kFixedDescriptorCount = 32;
constexpr double kDescriptorsPerWorker = 16;
// A browser opens up to six connections for a start, and leaves most of them idle. They may take this share of the
// descriptors; the rest is for a burst of starts or takeovers.
constexpr double kSoftConnectionShare = 0.6;

}  // namespace

CapacityMonitor::CapacityMonitor(Runtime runtime, const GatewayHost& host, const GatewayOptions& options)
    : runtime_(runtime),
      host_(host),
      options_(options),
      capacity_({.link_mbit = options.link_mbit}, options.takeover_reserve_mbit),
      calibrated_seconds_per_byte_(host.cpu_meter.Calibrate().seconds_per_byte),
      sample_(TakeSample()),
      timer_(runtime.loop.CreateTimer([this] {
        UpdateAverages();
        UpdateLimits();
      })) {
  UpdateLimits();
}

CapacityMonitor::Sample CapacityMonitor::TakeSample() const {
  return {runtime_.loop.Now(), host_.cpu_meter.TakeSample(), GetSentByteCounter(runtime_.metrics).Value(),
          GetFetchedByteCounter(runtime_.metrics).Value(), GetLinkRefusalCounter(runtime_.metrics).Value()};
}

void CapacityMonitor::UpdateAverages() {
  Sample sample = TakeSample();
  if (sample.cpu.threads.empty()) return;  // The process has no file descriptor left.
  Sample previous = std::exchange(sample_, std::move(sample));
  const double elapsed_s = ToSeconds(sample_.time - previous.time);
  const auto update = [elapsed_s](double& average, double increase) {
    average = std::lerp(average, std::max(increase, 0.0) / elapsed_s, 1 - std::exp(-elapsed_s / kAveragingSeconds));
  };
  double run_s = 0;
  double wait_s = 0;
  for (const auto& [id, times] : sample_.cpu.threads) {
    run_s += times.run_s - previous.cpu.threads[id].run_s;
    wait_s += times.wait_s - previous.cpu.threads[id].wait_s;
  }
  update(used_core_count_, run_s);
  update(waiting_thread_count_, wait_s);
  update(busy_share_, sample_.cpu.core_busy_s - previous.cpu.core_busy_s);
  update(sent_bytes_per_second_, sample_.sent_byte_count - previous.sent_byte_count);
  update(fetched_bytes_per_second_, sample_.fetched_byte_count - previous.fetched_byte_count);
  update(refusals_per_second_, sample_.refusal_count - previous.refusal_count);
}

double CapacityMonitor::EstimateCoreCount() const {
  const double pool_core_count = sample_.cpu.pool_core_count;
  const double max_core_count = std::min<double>(pool_core_count, options_.worker_threads);
  const double idle_core_count = pool_core_count * std::max(1 - busy_share_, 0.0);
  // On busy cores, a worker that is always runnable would get the share that it now gets while it is runnable.
  const double running_share =
      (used_core_count_ + kCalibrationCoreCount) / (used_core_count_ + kCalibrationCoreCount + waiting_thread_count_);
  return std::min(std::max(used_core_count_ + idle_core_count, running_share * max_core_count), max_core_count);
}

double CapacityMonitor::EstimateCpuMbit(double added_miss_share) const {
  const double calibration_rate = kCalibrationCoreCount / calibrated_seconds_per_byte_ / 2;  // In each direction.
  const double sent_rate = sent_bytes_per_second_ + calibration_rate;
  const double fetched_rate = fetched_bytes_per_second_ + calibration_rate;
  const double seconds_per_byte = (used_core_count_ + kCalibrationCoreCount) / (sent_rate + fetched_rate);
  const double miss_share = std::min((fetched_rate / sent_rate) + added_miss_share, 1.0);
  return 8e-6 * EstimateCoreCount() / ((1 + miss_share) * seconds_per_byte);
}

void CapacityMonitor::UpdateLimits() {
  timer_->StartAfter(kUpdateInterval);
  GatewayCapacity::Limits limits{.link_mbit = options_.link_mbit};
  limits.memory_mbit =
      8e-6 * static_cast<double>(uint64_t{options_.cache_mib} << 20) / ToSeconds(kCachedMediaPerPlayback);
  if (calibrated_seconds_per_byte_ > 0) {
    limits.cpu_mbit = kGatewayCpuShare * EstimateCpuMbit(kSeekBurstShare);
    limits.peak_cpu_mbit = EstimateCpuMbit(/*added_miss_share=*/0);
    limits.has_idle_cpu = used_core_count_ < kNewPlaybackShare * kGatewayCpuShare * EstimateCoreCount();
  }
  limits.retry_after = std::clamp<Duration>(std::lround(refusals_per_second_) * kRetryDelayPerRefusalRate,
                                            kRefusalRetryDelay, kMaxRetryDelay);

  const double worker_count = options_.worker_threads;
  const double free_descriptor_count = static_cast<double>(host_.read_descriptor_limit()) - kFixedDescriptorCount -
                                       (kDescriptorsPerWorker * worker_count) -
                                       GetNodeConnectionGauge(runtime_.metrics).Value();
  const double connection_count = std::clamp(free_descriptor_count, 0.0, worker_count * kMaxHttpConnectionCount);
  limits.descriptor_count = static_cast<uint64_t>(connection_count);
  soft_connection_limit_ = static_cast<size_t>(kSoftConnectionShare * connection_count / worker_count);
  capacity_.SetLimits(limits);
  capacity_.UpdateOrigin(options_.cdn_origin_share, runtime_.loop.Now());

  const GatewayCapacity::Status status = capacity_.GetStatus();
  GetGauge(runtime_.metrics, "gateway_reserved_bits_per_second", "The sum of the open streams' mean bitrates.")
      .Set(1e6 * status.reserved_mbit);
  GetGauge(runtime_.metrics, "gateway_capacity_bits_per_second", "What new playbacks may raise that sum to.")
      .Set(1e6 * status.capacity_mbit);
  GetGauge(runtime_.metrics, "gateway_origin_bits_per_second", "What is reserved for the cache misses of CDNs.")
      .Set(1e6 * status.origin_mbit);
}

}  // namespace stripecast
