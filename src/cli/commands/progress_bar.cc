#include "cli/commands/progress_bar.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "cli/commands/text_format.h"
#include "protocol/api_error.h"

namespace stripecast {
namespace {

constexpr size_t kBarWidth = 24;
constexpr const char* kEraseLine = "\r\x1b[K";

}  // namespace

void ProgressBar::Update(uint64_t done_bytes, uint64_t total_bytes) {
  const Clock::time_point now = Clock::now();
  if (done_bytes == 0 || now < next_draw_time_ || (!prints_events && !isatty(STDERR_FILENO))) return;
  next_draw_time_ = now + (prints_events ? 1s : 100ms);
  const double share = static_cast<double>(done_bytes) / std::max(done_bytes, total_bytes);
  if (prints_events) return PrintLine(SerializeJson({{"stage", absl::AsciiStrToLower(label_)}, {"progress", share}}));
  is_visible_ = true;
  const double elapsed_s = std::chrono::duration<double>(now - start_time_).count();
  fmt::print(stderr, "{}{} [{:{}}] {:3.0f}%  {}  {}/s  ETA {}", kEraseLine, label_,
             std::string(static_cast<size_t>(share * kBarWidth), '#'), kBarWidth, 100 * share, FormatBytes(done_bytes),
             FormatBytes(done_bytes / elapsed_s), FormatDuration(elapsed_s / share - elapsed_s));
}

void ProgressBar::Clear() {
  if (std::exchange(is_visible_, false)) std::fputs(kEraseLine, stderr);
}

}  // namespace stripecast
