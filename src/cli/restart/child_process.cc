#include "cli/restart/child_process.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/exceptions.h"
#include "base/quote.h"

namespace stripecast {
namespace {

std::vector<char*> ListPointers(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const std::map<std::string, std::string>& variables,
                           int output_descriptor) {
  std::vector<std::string> environment;
  for (const auto& [name, value] : variables) environment.push_back(fmt::format("{}={}", name, value));
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    if (!variables.contains(text.substr(0, text.find('=')))) environment.push_back(text);
  }
  // The CLI ignores SIGPIPE, which a child would inherit. With SIGCHLD ignored, its exit status would be lost.
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t default_signals;
  sigemptyset(&default_signals);
  sigaddset(&default_signals, SIGPIPE);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &default_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  const int error_number = posix_spawnp(&process_id_, arguments.front().c_str(), &actions, &attributes,
                                        ListPointers(arguments).data(), ListPointers(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error_number != 0)
    ThrowError("cannot execute {}: {}", QuoteText(arguments.front()), std::generic_category().message(error_number));
}

ChildProcess::~ChildProcess() { SendSignal(SIGTERM); }

void ChildProcess::SendSignal(int signal_number) const {
  if (process_id_ != 0) kill(process_id_, signal_number);
}

bool ChildProcess::PollSuccess() {
  int status = 0;
  const pid_t ended_id = waitpid(process_id_, &status, WNOHANG);
  if (ended_id == 0) return false;
  process_id_ = 0;
  if (ended_id < 0) ThrowSystemError("cannot get the exit status of the command");
  if (WIFSIGNALED(status)) ThrowError("the command was ended by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) ThrowError("the command exited with status {}", WEXITSTATUS(status));
  return true;
}

}  // namespace stripecast
