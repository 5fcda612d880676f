#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace stripecast {

// A command that runs without a shell, on this process's terminal. Destruction sends it SIGTERM if it still runs.
class ChildProcess {
 public:
  // `variables` are added to the environment. Its standard output goes to `output_descriptor`. Throws if the command
  // cannot be executed.
  ChildProcess(std::vector<std::string> arguments, const std::map<std::string, std::string>& variables,
               int output_descriptor);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Returns whether the command has exited with status 0. Throws if it has ended in another way.
  bool PollSuccess();
  // Does nothing after its end.
  void SendSignal(int signal_number) const;

 private:
  pid_t process_id_ = 0;  // 0 after its end.
};

}  // namespace stripecast
