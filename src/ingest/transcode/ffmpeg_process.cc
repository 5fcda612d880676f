#include "ingest/transcode/ffmpeg_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/exceptions.h"
#include "media/demux/input_file.h"

namespace stripecast {
namespace {

constexpr const char* kLogFileName = "ffmpeg.log";
constexpr const char* kProgressFileName = "progress.txt";
constexpr int kExecFailureStatus = 127;

// Returns an empty string if the file does not exist.
std::string ReadTail(const std::filesystem::path& path) {
  constexpr uint64_t kLength = 1024;
  const Result<InputFile> file = InputFile::Open(path);
  if (!file) return "";
  const Result<Buffer> bytes = file->ReadRange(file->size() - std::min(file->size(), kLength), kLength);
  return bytes ? std::string(AsText(bytes->span())) : "";
}

// The child ends with this thread, also if that is killed.
pid_t StartProcess(std::vector<std::string> arguments, const std::filesystem::path& directory, int input_descriptor) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const pid_t process_id = fork();
  if (process_id != 0) return process_id;
  unsetenv("http_proxy");  // FFmpeg would send its requests for a LoopbackFileServer there.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && chdir(directory.c_str()) == 0 &&
      (input_descriptor < 0 || dup2(input_descriptor, STDIN_FILENO) >= 0) &&
      dup2(open(kLogFileName, O_WRONLY | O_CREAT | O_CLOEXEC, 0600), STDERR_FILENO) >= 0) {
    execvp(pointers[0], pointers.data());
  }
  _exit(kExecFailureStatus);
}

}  // namespace

FfmpegProcess::FfmpegProcess(std::string option, const std::vector<std::string>& arguments, int input_descriptor)
    : option_(std::move(option)) {
  std::vector<std::string> command = {"ffmpeg", "-nostdin", "-v", "error", "-progress", kProgressFileName};
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::string directory = std::filesystem::temp_directory_path() / "stripecast-encode-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr)
    ThrowSystemError("cannot create {}; set TMPDIR to another directory", directory);
  directory_ = directory;
  process_id_ = StartProcess(std::move(command), directory_, input_descriptor);
  if (*process_id_ >= 0) return;
  rmdir(directory.c_str());
  ThrowSystemError("cannot start ffmpeg");
}

FfmpegProcess::~FfmpegProcess() {
  if (process_id_ && kill(*process_id_, SIGKILL) == 0) waitpid(*process_id_, nullptr, 0);
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

bool FfmpegProcess::PollExit() {
  int status = 0;
  if (!process_id_) return true;
  if (waitpid(*process_id_, &status, WNOHANG) == 0) return false;
  process_id_.reset();
  if (WIFSIGNALED(status)) ThrowError("ffmpeg was ended by signal {}", WTERMSIG(status));
  exit_status_ = WEXITSTATUS(status);
  if (exit_status_ == kExecFailureStatus) ThrowError("cannot execute ffmpeg, which {} needs; install it", option_);
  return true;
}

void FfmpegProcess::CheckSuccess(bool ignores_logged_errors) const {
  const std::string log(absl::StripAsciiWhitespace(ReadTail(directory_ / kLogFileName)));
  if (exit_status_ == 0 && (ignores_logged_errors || log.empty())) return;
  ThrowError("ffmpeg cannot encode the file into {}: {}", directory_.parent_path().string(),
             absl::StrReplaceAll(log, {{"\n", "; "}}));
}

Duration FfmpegProcess::ReadEncodedDuration() const {
  constexpr std::string_view kKey = "out_time_us=";
  const std::string text = ReadTail(directory_ / kProgressFileName);
  const size_t offset = text.rfind(kKey);
  return Duration(offset == std::string::npos ? 0 : std::max(0LL, std::atoll(&text[offset + kKey.size()])));
}

}  // namespace stripecast
