#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace stripecast {

// Runs the program ffmpeg in a new directory under TMPDIR. The destructor ends the program and removes the directory.
class FfmpegProcess {
 public:
  // `option` is the command's option that needs the program, for messages. Unless `input_descriptor` is -1, it becomes
  // the program's standard input.
  FfmpegProcess(std::string option, const std::vector<std::string>& arguments, int input_descriptor = -1);
  FfmpegProcess(const FfmpegProcess&) = delete;
  FfmpegProcess& operator=(const FfmpegProcess&) = delete;
  ~FfmpegProcess();

  // Returns whether the program has exited. It does not block. Throws if it could not start, or was killed.
  bool PollExit();
  // Throws with FFmpeg's message if the program has failed or, unless `ignores_logged_errors`, has logged an error.
  void CheckSuccess(bool ignores_logged_errors) const;
  [[nodiscard]] Duration ReadEncodedDuration() const;
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

 private:
  std::string option_;
  std::filesystem::path directory_;
  std::optional<pid_t> process_id_;
  int exit_status_ = 0;
};

}  // namespace stripecast
