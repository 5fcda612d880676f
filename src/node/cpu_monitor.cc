#include "node/cpu_monitor.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kMinSampleInterval = 400ms;
constexpr double kAveragingSeconds = 2;
// A calibration blocks the loop for about 10 ms.
constexpr Duration kMinCalibrationInterval = 5s;
constexpr Duration kMaxCalibrationInterval = 10min;

}  // namespace

CpuMonitor::CpuMonitor(const CpuMeter& meter, TimePoint now) : meter_(meter), sample_time_(now) {
  status_.set_seconds_per_byte(HUGE_VAL);
  status_.set_seconds_per_message(HUGE_VAL);
  status_.set_seconds_per_connection(HUGE_VAL);
  Calibrate(now);
  sample_ = meter.TakeSample();
  status_.set_pool_id(sample_.pool_id);
  status_.set_pool_core_count(sample_.pool_core_count);
}

void CpuMonitor::Calibrate(TimePoint now) {
  const CpuCalibration costs = meter_.Calibrate();
  status_.set_seconds_per_byte(std::min<double>(status_.seconds_per_byte(), costs.seconds_per_byte));
  status_.set_seconds_per_message(std::min<double>(status_.seconds_per_message(), costs.seconds_per_message));
  status_.set_seconds_per_connection(std::min<double>(status_.seconds_per_connection(), costs.seconds_per_connection));
  calibration_interval_ = std::clamp(2 * calibration_interval_, kMinCalibrationInterval, kMaxCalibrationInterval);
  calibration_time_ = now + calibration_interval_;
}

const proto::CpuStatus& CpuMonitor::UpdateStatus(const proto::NodeStatus& node_status, TimePoint now) {
  if (now - sample_time_ < kMinSampleInterval) return status_;
  CpuSample sample = meter_.TakeSample();
  if (sample.threads.empty()) return status_;  // The process has no file descriptor left.
  if (now >= calibration_time_) Calibrate(now);
  CpuSample previous = std::exchange(sample_, std::move(sample));
  const double elapsed_s = ToSeconds(now - std::exchange(sample_time_, now));
  const auto compute_average = [weight = 1 - std::exp(-elapsed_s / kAveragingSeconds)](double average, double value) {
    return std::lerp(average, value, weight);
  };
  const auto compute_share = [&](double seconds) { return std::clamp(seconds / elapsed_s, 0.0, 1.0); };

  double used_core_count = 0;
  double waiting_core_count = 0;
  auto previous_shares = std::exchange(thread_shares_, {});
  status_.clear_thread_share();
  for (const auto& [id, times] : sample_.threads) {
    const double run_share = compute_share(times.run_s - previous.threads[id].run_s);
    const double wait_share = compute_share(times.wait_s - previous.threads[id].wait_s);
    const double movable_share = compute_share(times.movable_s - previous.threads[id].movable_s);
    used_core_count += run_share;
    waiting_core_count += wait_share;
    thread_shares_[id] = compute_average(previous_shares[id], std::max(0.0, run_share + wait_share - movable_share));
    status_.set_thread_share(std::max(status_.thread_share(), thread_shares_[id]));
  }
  const uint64_t stored_bytes = node_status.storage().stored_bytes();
  const uint64_t new_bytes = stored_bytes - std::min(stored_bytes, std::exchange(stored_bytes_, stored_bytes));
  const proto::DeliveryStatus& delivery = node_status.delivery();
  const double work_mbit = delivery.egress_mbit() + (8e-6 * static_cast<double>(new_bytes) / elapsed_s);

  status_.set_pool_id(sample_.pool_id);
  status_.set_pool_core_count(sample_.pool_core_count);
  status_.set_used_core_count(compute_average(status_.used_core_count(), used_core_count));
  status_.set_waiting_core_count(compute_average(status_.waiting_core_count(), waiting_core_count));
  status_.set_core_busy_share(
      compute_average(status_.core_busy_share(), compute_share(sample_.core_busy_s - previous.core_busy_s)));
  status_.set_work_mbit(compute_average(status_.work_mbit(), work_mbit));
  // Admission prices each stream's messages apart from its bytes, so the measured work must do so too.
  const uint32_t stream_count = delivery.subscription_count() + delivery.requesting_stream_count();
  status_.set_subscription_count(compute_average(status_.subscription_count(), stream_count));
  return status_;
}

}  // namespace stripecast
