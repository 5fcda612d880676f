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

// The protocol concatf reads the URL of a remote master from standard input.
std::vector<std::string> MakeArguments(const std::filesystem::path& path, bool is_remote, const Master& master,
                                       const EncodeProfile& profile) {
  const std::string protocols = is_remote ? "concatf,pipe,http,tcp" : "file";
  const std::string input = is_remote ? "concatf:pipe:0" : "file:" + std::filesystem::absolute(path).string();
  std::vector<std::string> arguments = {"-xerror", "-protocol_whitelist", protocols, "-f", master.format, "-i", input};
  std::ranges::move(MakeOutputArguments(master, profile), std::back_inserter(arguments));
  return arguments;
}

}  // namespace

LadderEncoder::LadderEncoder(const std::filesystem::path& path, const Master& master, const EncodeProfile& profile)
    : path_(path),
      remote_file_(FindVirtualFile(path)),
      server_(remote_file_ ? std::make_unique<LoopbackFileServer>(GetValueOrThrow(InputFile::Open(path))) : nullptr),
      write_time_(remote_file_ ? std::filesystem::file_time_type() : std::filesystem::last_write_time(path)),
      declared_duration_(master.duration),
      process_("--encode", MakeArguments(path, server_ != nullptr, master, profile),
               server_ ? server_->GetUrlDescriptor() : -1) {}

bool LadderEncoder::PollCompletion() {
  if (!process_.PollExit()) return false;
  if (remote_file_) GetValueOrThrow(remote_file_->GetStatus());
  if (!remote_file_ && std::filesystem::last_write_time(path_) != write_time_)
    ThrowError("the file changed while it was encoded");
  // FFmpeg logs a damaged frame or a failed write as an error, but may still exit with status 0.
  process_.CheckSuccess(/*ignores_logged_errors=*/false);
  // The declared duration may also count the time before the first frame, and cues after the last.
  if (ReadEncodedDuration() + kDurationTolerance < declared_duration_) CheckIsComplete(path_);
  return true;
}

}  // namespace stripecast
