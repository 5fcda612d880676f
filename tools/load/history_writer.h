#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <future>
#include <span>
#include <string>

#include "cli/config/files.h"
#include "io/event_loop.h"

namespace stripecast {

// Records viewers' events as lines of text (tools/checker/README.md). Another thread writes them, so that a busy disk
// never delays a viewer. Not thread-safe.
class HistoryWriter {
 public:
  HistoryWriter(const EventLoop& loop, TimePoint start_time, const std::filesystem::path& path);

  template <typename... Args>
  void RecordEvent(std::string_view viewer, fmt::format_string<Args...> format, Args&&... args) {
    fmt::memory_buffer event;
    fmt::format_to(std::back_inserter(event), format, std::forward<Args>(args)...);
    AppendLine(viewer, {event.data(), event.size()});
  }

  // Marks the history as complete and waits until it is written. Throws if any write has failed.
  void Finish();

 private:
  void AppendLine(std::string_view viewer, std::span<char> event);
  void StartWrite();

  const EventLoop& loop_;
  TimePoint start_time_;
  std::filesystem::path path_;
  FileDescriptor file_;
  std::string lines_ = "stripecast-history 1\n";
  std::future<void> last_write_;
};

// The events of one session in a history.
struct SessionLog {
  HistoryWriter& history;
  std::string name;

  template <typename... Args>
  void RecordEvent(fmt::format_string<Args...> format, Args&&... args) const {
    history.RecordEvent(name, format, std::forward<Args>(args)...);
  }
};

}  // namespace stripecast
