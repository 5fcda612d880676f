#include "cli/local_cluster/process.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/exceptions.h"
#include "base/time.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

constexpr Duration kStopTimeout = 10s;

// Runs in the child after fork, so it must not allocate. Returns only on failure.
void ExecuteDetached(char* const* arguments, int lock_descriptor, int input_descriptor, int log_descriptor) {
  setsid();
  std::signal(SIGCHLD, SIG_DFL);
  dup2(input_descriptor, STDIN_FILENO);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(lock_descriptor, F_SETFD, 0) == 0 && fcntl(lock_descriptor, F_SETLK, &lock) == 0) {
    execvp(arguments[0], arguments);
  }
}

}  // namespace

void BackgroundProcess::Start() const {
  std::vector<char*> arguments;
  for (const std::string& argument : command) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  const std::filesystem::path working_directory = lock_file.parent_path();
  const FileDescriptor lock(lock_file, O_WRONLY | O_CREAT);
  const FileDescriptor input("/dev/null", O_RDONLY);
  const FileDescriptor log(log_file, O_WRONLY | O_CREAT | O_APPEND);

  std::signal(SIGCHLD, SIG_IGN);       // The kernel reaps the children.
  std::array<int, 2> error_pipe = {};  // Closed by a successful exec; otherwise it carries errno.
  const pid_t child = pipe2(error_pipe.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) ThrowSystemError("cannot start {}", name);
  if (child == 0) {
    if (chdir(working_directory.c_str()) == 0) ExecuteDetached(arguments.data(), lock.get(), input.get(), log.get());
    std::ignore = write(error_pipe[1], &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }
  close(error_pipe[1]);
  int error_number = 0;
  TEMP_FAILURE_RETRY(read(error_pipe[0], &error_number, sizeof(error_number)));
  close(error_pipe[0]);
  if (error_number != 0) {
    ThrowError("cannot start {}: cannot execute {}: {}", name, command[0],
               std::generic_category().message(error_number));
  }
}

std::optional<pid_t> BackgroundProcess::FindProcessId() const {
  if (!std::filesystem::exists(lock_file)) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(FileDescriptor(lock_file, O_RDONLY).get(), F_GETLK, &lock) != 0) {
    ThrowSystemError("cannot test the lock on {}", lock_file.string());
  }
  if (lock.l_type == F_UNLCK) return std::nullopt;
  if (lock.l_pid <= 0) ThrowError("{} runs on another host or in another PID namespace", name);
  return lock.l_pid;
}

std::string BackgroundProcess::ReadLastLogLine() const {
  std::ifstream log(log_file);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

void StopProcesses(std::span<const BackgroundProcess> processes) {
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const BackgroundProcess& process : processes) {
      if (const auto process_id = process.FindProcessId()) {
        kill(*process_id, signal_number);
        kill(*process_id, SIGCONT);
      }
    }
    const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
    while (std::chrono::steady_clock::now() < deadline) {
      if (std::ranges::none_of(processes, &BackgroundProcess::IsRunning)) return;
      std::this_thread::sleep_for(10ms);
    }
  }
  ThrowError("a process is still running {} s after SIGKILL", ToSeconds(kStopTimeout));
}

}  // namespace stripecast
