#pragma once

#include <fstream>

#include "cli/restart/child_process.h"
#include "cli/session/worker_config.h"
#include "cli/worker/attempt_result.h"
#include "protocol/api_error.h"

namespace stripecast {

// A child process that runs `stripecast ingest` for one job, so that a crash on a bad source ends only that attempt. It
// gets SIGTERM when the worker dies.
class IngestProcess {
 public:
  // `job` and `request` are those of POST /v1/job-leases. The child has no credential of the cluster but `token`.
  IngestProcess(const WorkerConfig& config, const Json& job, const Json& request, const std::string& token,
                uint64_t lease_id);

  // Reads the child's progress. Returns nullopt while it runs.
  std::optional<AttemptResult> PollResult();
  // Returns after the child's end, with its success if it has finished first.
  AttemptResult StopChild();

  [[nodiscard]] const std::string& stage() const { return stage_; }
  [[nodiscard]] double progress() const { return progress_; }
  // Null until the child has saved or found the title.
  [[nodiscard]] const Json& warnings() const { return warnings_; }

 private:
  // The child's TMPDIR, which is removed also if the child is killed.
  struct TemporaryDirectory {
    TemporaryDirectory();
    TemporaryDirectory(const TemporaryDirectory&) = delete;
    TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
    ~TemporaryDirectory();

    std::string path;
  };

  void ReadEvents();

  TemporaryDirectory directory_;
  std::optional<ChildProcess> child_;
  std::ifstream events_;  // The child's standard output.
  std::string partial_line_;
  std::string stage_ = "reading";
  double progress_ = 0;
  Json warnings_;
  std::optional<AttemptResult> reported_failure_;
  std::optional<AttemptResult> result_;
};

}  // namespace stripecast
