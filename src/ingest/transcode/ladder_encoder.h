#pragma once

#include "ingest/transcode/ffmpeg_process.h"
#include "ingest/transcode/ladder.h"
#include "ingest/transcode/loopback_file_server.h"

namespace stripecast {

// Runs an FfmpegProcess on one master.
class LadderEncoder {
 public:
  LadderEncoder(const std::filesystem::path& path, const Master& master, const EncodeProfile& profile);

  // Returns whether the files are complete. It does not block. Throws with FFmpeg's message if the encode has failed,
  // and if the master has changed or is shorter than it declares.
  bool PollCompletion();
  [[nodiscard]] Duration ReadEncodedDuration() const { return process_.ReadEncodedDuration(); }
  [[nodiscard]] const std::filesystem::path& directory() const { return process_.directory(); }

 private:
  std::filesystem::path path_;
  std::shared_ptr<VirtualFile> remote_file_;    // Null for a local master.
  std::unique_ptr<LoopbackFileServer> server_;  // Of a remote master.
  std::filesystem::file_time_type write_time_;  // Of a local master.
  Duration declared_duration_;
  FfmpegProcess process_;
};

}  // namespace stripecast
