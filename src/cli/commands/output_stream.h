#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <optional>
#include <string>

#include "base/buffer.h"
#include "cli/config/files.h"

namespace stripecast {

// A file, device or FIFO that is written directly, or standard output for the path "-". Calls may block, and throw.
class OutputStream {
 public:
  explicit OutputStream(std::string path) : path_(std::move(path)) {}

  // The first call opens and truncates the file.
  void Write(ByteSpan bytes) {
    if (path_ == "-") return WriteToDescriptor(STDOUT_FILENO, AsText(bytes), "standard output");
    if (!file_) file_.emplace(path_, O_WRONLY | O_CREAT | O_TRUNC);
    WriteToDescriptor(file_->get(), AsText(bytes), path_);
  }

  // A CLI11 validator: returns the reason why video cannot be written to `path`, or an empty string.
  static std::string ValidatePath(const std::string& path) {
    if (path == "-") return isatty(STDOUT_FILENO) ? "standard output is a terminal; pipe it to a player" : "";
    std::error_code error;
    return path.empty() || std::filesystem::is_directory(path, error) ? "\"" + path + "\" is not a file name" : "";
  }

 private:
  std::string path_;
  std::optional<FileDescriptor> file_;
};

}  // namespace stripecast
