#pragma once

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <optional>
#include <string>

#include "base/buffer.h"
#include "cli/config/files.h"

namespace stripecast {

// A file, device or FIFO that is written directly, or an inherited descriptor. Calls may block, and throw.
class OutputStream {
 public:
  explicit OutputStream(std::string path) : path_(std::move(path)) {}

  // The first call opens and truncates the file.
  void Write(ByteSpan bytes) {
    if (const auto descriptor = FindDescriptor(path_)) {
      return WriteToDescriptor(*descriptor, AsText(bytes), path_ == "-" ? "standard output" : path_);
    }
    if (!file_) file_.emplace(path_, O_WRONLY | O_CREAT | O_TRUNC);
    WriteToDescriptor(file_->get(), AsText(bytes), path_);
  }

  // Returns the descriptor that `path` names. Opening such a path again would lose the offset and the append mode.
  static std::optional<int> FindDescriptor(const std::string& path) {
    if (path == "-" || path == "/dev/stdout") return STDOUT_FILENO;
    if (path == "/dev/stderr") return STDERR_FILENO;
    for (const std::string prefix : {"/dev/fd/", "/proc/self/fd/"}) {
      int descriptor = 0;
      if (path.starts_with(prefix) && absl::SimpleAtoi(path.substr(prefix.size()), &descriptor)) return descriptor;
    }
    return std::nullopt;
  }

  // Returns true if `path` cannot be replaced by renaming a file.
  static bool IsStream(const std::string& path) { return FindDescriptor(path) || std::filesystem::is_other(path); }

  // A CLI11 validator: returns the reason why video cannot be written to `path`, or an empty string.
  static std::string ValidatePath(const std::string& path) {
    if (path == "-") return isatty(STDOUT_FILENO) ? "standard output is a terminal; pipe it to a player" : "";
    // Later, the command's own files and sockets take the free descriptors.
    if (const auto descriptor = FindDescriptor(path); descriptor && fcntl(*descriptor, F_GETFD) < 0) {
      return path + " is not an open descriptor";
    }
    std::error_code error;
    return path.empty() || std::filesystem::is_directory(path, error) ? "\"" + path + "\" is not a file name" : "";
  }

 private:
  std::string path_;
  std::optional<FileDescriptor> file_;
};

}  // namespace stripecast
