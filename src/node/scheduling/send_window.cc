#include "node/scheduling/send_window.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kWindowDuration = 3 * SendWindow::kPollInterval;
constexpr size_t kMinLength = 16384;

double Subtract(uint64_t left, uint64_t right) { return static_cast<double>(left) - static_cast<double>(right); }

}  // namespace

void SendWindow::SetExpectedRate(double bytes_per_second) {
  expected_bytes_per_second_ = bytes_per_second;
  if (is_idle_) bytes_per_second_ = bytes_per_second;
}

void SendWindow::LearnExpectedRate() {
  const double busy_bytes = std::exchange(busy_bytes_, 0);
  const double busy_seconds = std::exchange(busy_seconds_, 0);
  if (busy_bytes <= 0) {
    expected_bytes_per_second_ = std::max(expected_bytes_per_second_, bytes_per_second_);
    return;
  }
  const double rate = busy_bytes / busy_seconds;
  SetExpectedRate(std::max(rate, std::exchange(last_unit_bytes_per_second_, rate)));
}

void SendWindow::LimitInitialRate(double bytes_per_second, TimePoint now) {
  if (is_idle_ && now - update_time_ > kPollInterval) bytes_per_second_ = std::min(bytes_per_second_, bytes_per_second);
}

void SendWindow::RecordWrite(size_t length, TimePoint now) {
  if (std::exchange(is_idle_, false)) update_time_ = progress_time_ = now;
  undelivered_bytes_ += length;
}

void SendWindow::Refresh(const SendStatistics& statistics) {
  undelivered_bytes_ = statistics.in_flight_bytes + statistics.unsent_bytes;
  round_trip_ = statistics.min_round_trip;
}

SendWindow::Progress SendWindow::Update(const SendStatistics& statistics, TimePoint now) {
  Refresh(statistics);
  const SendStatistics previous = std::exchange(statistics_, statistics);
  Progress progress{.duration = std::max<Duration>(now - std::exchange(update_time_, now), 1ms),
                    .delivered_bytes = Subtract(statistics.delivered_bytes, previous.delivered_bytes),
                    .retransmitted_bytes = Subtract(statistics.retransmitted_bytes, previous.retransmitted_bytes)};
  is_idle_ = undelivered_bytes_ == 0;
  if (is_idle_ || progress.delivered_bytes > 0 || statistics.is_receiver_full) progress_time_ = now;

  // Only a connection that had data throughout the interval shows how fast it is.
  const bool was_busy =
      progress.delivered_bytes < static_cast<double>(previous.in_flight_bytes + previous.unsent_bytes);
  const double seconds = ToSeconds(progress.duration);
  const double sample = progress.delivered_bytes / seconds;
  if (was_busy) {
    busy_bytes_ += progress.delivered_bytes;
    busy_seconds_ += seconds;
  }
  if (was_busy || sample > bytes_per_second_) {
    const double weight = std::min(1.0, seconds / ToSeconds(kWindowDuration + (2 * round_trip_)));
    bytes_per_second_ = std::lerp(bytes_per_second_, sample, weight);
  }
  // TCP also retransmits packets that were only reordered.
  progress.is_late = progress.retransmitted_bytes > Subtract(statistics.duplicate_bytes, previous.duplicate_bytes) ||
                     (was_busy && !statistics.is_receiver_full && 2 * sample < expected_bytes_per_second_);
  return progress;
}

size_t SendWindow::GetLength() const {
  return std::max(kMinLength, static_cast<size_t>(bytes_per_second_ * ToSeconds(kWindowDuration + (2 * round_trip_))));
}

}  // namespace stripecast
