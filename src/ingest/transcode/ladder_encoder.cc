#include "ingest/transcode/ladder_encoder.h"

#include "base/exceptions.h"
#include "media/demux/demuxer.h"

namespace stripecast {
namespace {

constexpr Duration kDurationTolerance = 2s;

// Reads all packets, and throws if the file is truncated.
void CheckIsComplete(const std::filesystem::path& path) {
  const auto demuxer = GetValueOrThrow(Demuxer::Open(GetValueOrThrow(InputFile::Open(path))));
  while (GetValueOrThrow(demuxer->ReadPacket())) {
  }
}

std::vector<std::string> MakeArguments(const std::filesystem::path& path, const Master& master,
                                       const EncodeProfile& profile) {
  std::vector<std::string> arguments = {"-xerror", "-protocol_whitelist",  "file", "-f", master.format,
                                        "-i",      "file:" + path.string()};
  std::ranges::move(MakeOutputArguments(master, profile), std::back_inserter(arguments));
  return arguments;
}

}  // namespace

LadderEncoder::LadderEncoder(const std::filesystem::path& path, const Master& master, const EncodeProfile& profile)
    : path_(std::filesystem::absolute(path)),
      write_time_(std::filesystem::last_write_time(path)),
      declared_duration_(master.duration),
      process_("--encode", MakeArguments(path_, master, profile)) {}

bool LadderEncoder::PollCompletion() {
  if (!process_.PollExit()) return false;
  if (std::filesystem::last_write_time(path_) != write_time_) ThrowError("the file changed while it was encoded");
  // FFmpeg logs a damaged frame or a failed write as an error, but may still exit with status 0.
  process_.CheckSuccess(/*ignores_logged_errors=*/false);
  // The declared duration may also count the time before the first frame, and cues after the last.
  if (ReadEncodedDuration() + kDurationTolerance < declared_duration_) CheckIsComplete(path_);
  return true;
}

}  // namespace stripecast
