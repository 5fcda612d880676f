#include "ingest/transcode/ladder_encoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/exceptions.h"
#include "media/demux/demuxer.h"

namespace stripecast {
namespace {

constexpr const char* kLogFileName = "ffmpeg.log";
constexpr const char* kProgressFileName = "progress.txt";
constexpr int kExecFailureStatus = 127;
constexpr Duration kDurationTolerance = 2s;

// Returns an empty string if the file does not exist.
std::string ReadTail(const std::filesystem::path& path) {
  constexpr uint64_t kLength = 1024;
  const Result<InputFile> file = InputFile::Open(path);
  if (!file) return "";
  const Result<Buffer> bytes = file->ReadRange(file->size() - std::min(file->size(), kLength), kLength);
  return bytes ? std::string(AsText(bytes->span())) : "";
}

// Reads all packets, and throws if the file is truncated.
void CheckIsComplete(const std::filesystem::path& path) {
  const auto demuxer = GetValueOrThrow(Demuxer::Open(GetValueOrThrow(InputFile::Open(path))));
  while (GetValueOrThrow(demuxer->ReadPacket())) {
  }
}

// The child ends with this thread, also if that is killed.
pid_t StartProcess(std::vector<std::string> arguments, const std::filesystem::path& directory) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const pid_t process_id = fork();
  if (process_id != 0) return process_id;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && chdir(directory.c_str()) == 0 &&
      dup2(open(kLogFileName, O_WRONLY | O_CREAT | O_CLOEXEC, 0600), STDERR_FILENO) >= 0) {
    execvp(pointers[0], pointers.data());
  }
  _exit(kExecFailureStatus);
}

}  // namespace

LadderEncoder::LadderEncoder(const std::filesystem::path& path, const Master& master, const EncodeProfile& profile)
    : path_(std::filesystem::absolute(path)),
      write_time_(std::filesystem::last_write_time(path)),
      declared_duration_(master.duration) {
  std::vector<std::string> arguments = {"ffmpeg",
                                        "-nostdin",
                                        "-v",
                                        "error",
                                        "-xerror",
                                        "-progress",
                                        kProgressFileName,
                                        "-protocol_whitelist",
                                        "file",
                                        "-f",
                                        master.format,
                                        "-i",
                                        "file:" + path_.string()};
  std::ranges::move(MakeOutputArguments(master, profile), std::back_inserter(arguments));
  std::string directory = std::filesystem::temp_directory_path() / "stripecast-encode-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr)
    ThrowSystemError("cannot create {}; set TMPDIR to another directory", directory);
  directory_ = directory;
  process_id_ = StartProcess(std::move(arguments), directory_);
  if (*process_id_ >= 0) return;
  rmdir(directory.c_str());
  ThrowSystemError("cannot start ffmpeg");
}

LadderEncoder::~LadderEncoder() {
  if (process_id_ && kill(*process_id_, SIGKILL) == 0) waitpid(*process_id_, nullptr, 0);
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

bool LadderEncoder::PollCompletion() {
  int status = 0;
  if (!process_id_) return true;
  if (waitpid(*process_id_, &status, WNOHANG) == 0) return false;
  process_id_.reset();
  if (WIFSIGNALED(status)) ThrowError("ffmpeg was ended by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) == kExecFailureStatus) ThrowError("cannot execute ffmpeg, which --encode needs; install it");
  if (std::filesystem::last_write_time(path_) != write_time_) ThrowError("the file changed while it was encoded");
  // FFmpeg logs a damaged frame or a failed write as an error, but may still exit with status 0.
  const std::string log(absl::StripAsciiWhitespace(ReadTail(directory_ / kLogFileName)));
  if (WEXITSTATUS(status) != 0 || !log.empty())
    ThrowError("ffmpeg cannot encode the file into {}: {}", directory_.parent_path().string(),
               absl::StrReplaceAll(log, {{"\n", "; "}}));
  // The declared duration may also count the time before the first frame, and cues after the last.
  if (ReadEncodedDuration() + kDurationTolerance < declared_duration_) CheckIsComplete(path_);
  return true;
}

Duration LadderEncoder::ReadEncodedDuration() const {
  constexpr std::string_view kKey = "out_time_us=";
  const std::string text = ReadTail(directory_ / kProgressFileName);
  const size_t offset = text.rfind(kKey);
  return Duration(offset == std::string::npos ? 0 : std::max(0LL, std::atoll(&text[offset + kKey.size()])));
}

}  // namespace stripecast
