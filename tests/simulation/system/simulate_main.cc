// Runs each seed in its own process, so that a crash or an endless loop is reported with its seed.

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <thread>

#include "tests/simulation/system/simulation.h"

namespace stripecast {
namespace {

// It only ends a seed that loops. Under ThreadSanitizer, a correct one can take over 120 s.
constexpr rlimit kCpuSecondsLimit{600, 610};
constexpr int kViolationExitCode = 3;
// Seeds that are multiples of this run twice.
constexpr uint64_t kDeterminismCheckInterval = 16;

struct Options {
  Workload workload = Workload::kPlayback;
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  int viewer_count = 4;
  bool is_verbose = false;
};

int RunSeed(uint64_t seed, const Options& options) {
  setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);
  Result<uint64_t> trace_hash = RunSimulation(options.workload, seed, options.viewer_count, options.is_verbose);
  if (trace_hash && seed % kDeterminismCheckInterval == 0 &&
      RunSimulation(options.workload, seed, options.viewer_count, options.is_verbose).value_or(0) != *trace_hash) {
    trace_hash = MakeError(ErrorCode::kInternal, "Determinism: a second run has another trace");
  }
  if (!trace_hash) fmt::print("seed {}: {}\n", seed, trace_hash.error().message);
  return trace_hash ? 0 : kViolationExitCode;
}

uint64_t CountFailingSeeds(const Options& options) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t failure_count = 0;
  for (uint64_t started_count = 0; started_count < options.seed_count || !running_seeds.empty();) {
    if (started_count < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      const pid_t child = fork();
      if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
      if (child == 0) std::exit(RunSeed(seed, options));
      running_seeds[child] = seed;
      continue;
    }
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (status == 0) continue;
    ++failure_count;
    if (WEXITSTATUS(status) != kViolationExitCode) {
      fmt::print(stderr, "seed {}: Crash: {}\n", seed, WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "see above");
    }
  }
  return failure_count;
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  stripecast::Options options;
  CLI::App app("Simulates clusters under random faults and checks the promises.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--viewers", options.viewer_count, "The number of viewers")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_flag_callback(
      "--rollbacks", [&options] { options.workload = stripecast::Workload::kRollback; },
      "Change titles and groups while etcd is wiped and restored, instead of playing");
  app.add_flag_callback(
      "--disks", [&options] { options.workload = stripecast::Workload::kDisks; },
      "Damage disks and check each report of full redundancy, instead of playing");
  app.add_flag_callback(
      "--shards", [&options] { options.workload = stripecast::Workload::kShards; },
      "List and revoke accounts while their shards move and groups fail, instead of playing");
  app.add_flag_callback(
      "--moves", [&options] { options.workload = stripecast::Workload::kMoves; },
      "Play titles that have two copies while groups fail and are drained");
  app.add_flag_callback(
      "--copies", [&options] { options.workload = stripecast::Workload::kCopies; },
      "Change and replace titles that have two copies while groups fail and are drained, instead of playing");
  app.add_flag_callback(
      "--positions", [&options] { options.workload = stripecast::Workload::kPositions; },
      "Report, resume and revoke through gateways while groups are cut off or fail, and then abandon one");
  app.add_flag("--verbose", options.is_verbose, "Print the logs of all simulated processes");
  CLI11_PARSE(app, argc, argv);
  const uint64_t failure_count = stripecast::CountFailingSeeds(options);
  fmt::print("{} of {} seeds failed\n", failure_count, options.seed_count);
  return failure_count == 0 ? 0 : 1;
}
