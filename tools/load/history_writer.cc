#include "tools/load/history_writer.h"

#include <fcntl.h>

#include <algorithm>

namespace stripecast {

constexpr size_t kWriteSize = 64 << 10;

HistoryWriter::HistoryWriter(const EventLoop& loop, TimePoint start_time, const std::filesystem::path& path)
    : loop_(loop), start_time_(start_time), path_(path), file_(path, O_WRONLY | O_CREAT | O_TRUNC) {}

void HistoryWriter::Finish() {
  RecordEvent("-", "finish");
  StartWrite();
  last_write_.get();
}

void HistoryWriter::AppendLine(std::string_view viewer, std::span<char> event) {
  std::ranges::replace(event, '\n', ' ');
  fmt::format_to(std::back_inserter(lines_), "{} {} {}\n", (loop_.Now() - start_time_).count(), viewer,
                 std::string_view(event.data(), event.size()));
  if (lines_.size() >= kWriteSize) StartWrite();
}

void HistoryWriter::StartWrite() {
  const auto write_lines = [this](std::future<void> previous_write, const std::string& lines) {
    if (previous_write.valid()) previous_write.get();
    WriteToDescriptor(file_.get(), lines, path_);
  };
  last_write_ = std::async(std::launch::async, write_lines, std::move(last_write_), std::exchange(lines_, {}));
}

}  // namespace stripecast
