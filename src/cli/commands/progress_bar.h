#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace stripecast {

// One line on standard error with the share, rate and remaining time of a transfer. It shows only on a terminal.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label) : label_(std::move(label)) {}
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { Clear(); }

  // From now on, every bar of this process prints {"stage", "progress"} lines on standard output instead, for a worker.
  static void EnableEvents() { prints_events = true; }

  void Update(uint64_t done_bytes, uint64_t total_bytes);
  // Erases the line until the next update, so that other text can be printed.
  void Clear();

 private:
  using Clock = std::chrono::steady_clock;

  static inline bool prints_events = false;

  std::string label_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_draw_time_;
  bool is_visible_ = false;
};

}  // namespace stripecast
