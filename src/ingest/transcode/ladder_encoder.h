#pragma once

#include <sys/types.h>

#include <optional>

#include "ingest/transcode/ladder.h"

namespace stripecast {

// Runs the program ffmpeg on one master. Its files are in a new directory under TMPDIR. The destructor ends the program
// and removes the directory.
class LadderEncoder {
 public:
  LadderEncoder(const std::filesystem::path& path, const Master& master, const EncodeProfile& profile);
  LadderEncoder(const LadderEncoder&) = delete;
  LadderEncoder& operator=(const LadderEncoder&) = delete;
  ~LadderEncoder();

  // Returns whether the files are complete. It does not block. Throws with FFmpeg's message if the encode has failed,
  // and if the master has changed or is shorter than it declares.
  bool PollCompletion();
  [[nodiscard]] Duration ReadEncodedDuration() const;
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

 private:
  std::filesystem::path path_;
  std::filesystem::file_time_type write_time_;
  Duration declared_duration_;
  std::filesystem::path directory_;
  std::optional<pid_t> process_id_;
};

}  // namespace stripecast
