#include <absl/strings/str_replace.h>
#include <unistd.h>

#include "cli/commands/commands.h"
#include "cli/commands/machine_maintenance.h"
#include "cli/commands/text_format.h"
#include "cli/restart/child_process.h"
#include "cli/restart/restart_progress.h"

namespace stripecast {
namespace {

constexpr Duration kRestartPollInterval = 500ms;

// Returns the error message of `action`, or an empty string. An interruption still ends the command.
std::string CatchFailure(const auto& action) {
  try {
    action();
    return "";
  } catch (const InterruptedError&) {
    throw;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

class RestartCommand {
 public:
  void AddOptions(CLI::App& app) {
    // With its default settings for a vector, CLI11 would read the argument "[a,b]" as a list.
    app.add_option("COMMAND", command_, "Restarts one machine. It follows --, and {} in it is the machine's name")
        ->required()
        ->expected(CLI::detail::expected_max_vector_size + 1)
        ->allow_extra_args(false)
        ->take_all()
        ->option_text("...");
    app.add_option("--timeout", timeout_s_, "For full redundancy before a machine, and again for its restart [900]")
        ->type_name("SECONDS")
        ->check(MakeRangeValidator(1, 500'000));
    app.add_option("--settle", settle_s_, "How long a restarted machine must be healthy before the next one [10]")
        ->type_name("SECONDS")
        ->check(MakeRangeValidator(0, 86'400));
    app.add_option("--state-file", state_file_, "Records the progress until the end")->capture_default_str();
    app.add_flag("--continue", is_continuing_, "Continue from the machine at which the state file ends");
    app.add_flag("--dry-run", is_dry_run_, "Only list the machines in their order");
  }

  void Run(CommandContext& context) {
    is_json_ = context.is_json();
    LoadProgress(context.LoadConfig().headends);
    session_ = &context.OpenSession(Role::kAdmin);
    // A cluster that cannot be reached, or that refuses the token, is reported at once.
    const RestartPlan plan = MakePlan(session_->CallApi({.target = "/v1/status"}));
    const std::vector<RestartStep> steps = plan.ListSteps(progress_.completed_machines);
    if (is_dry_run_) return PrintSteps(context, steps);

    progress_.WriteFile(state_file_);
    const std::string failure = CatchFailure([this] {
      while (const std::optional<RestartStep> step = BeginNextStep()) RestartMachine(*step);
    });
    if (!failure.empty()) {
      ThrowError(
          "the restart has stopped {}: {}; remove the cause, and run it again with --continue ({} has the {} completed "
          "machines)",
          progress_.current_machine.empty() ? "before the next machine" : "at machine " + progress_.current_machine,
          failure, state_file_, progress_.completed_machines.size());
    }
    std::filesystem::remove(state_file_);
    context.PrintResult({{"restarted_machines", progress_.completed_machines}},
                        fmt::format("Restarted {} machines", progress_.completed_machines.size()));
  }

 private:
  void LoadProgress(const std::vector<std::string>& headends) {
    const std::set<std::string> addresses(headends.begin(), headends.end());
    if (!is_continuing_) {
      // Continuing by default would make a later upgrade skip the machines of an abandoned one.
      if (std::filesystem::exists(state_file_))
        ThrowError("{} records an unfinished restart; add --continue, or delete it to start again", state_file_);
      progress_.headends = addresses;
      return;
    }
    progress_ = RestartProgress::ReadFile(state_file_);
    if (std::ranges::none_of(addresses, [this](const auto& address) { return progress_.headends.contains(address); })) {
      ThrowError("{} records the restart of a cluster with other head-ends: {}", state_file_,
                 fmt::join(progress_.headends, ", "));
    }
  }

  [[nodiscard]] RestartPlan MakePlan(const Json& status) const {
    if (!status.contains("machines"))
      ThrowError("this cluster runs a version before 0.4.0, whose upgrade needs a stop of all servers");
    return RestartPlan(status, progress_.current_machine, progress_.previous_ids);
  }

  static void PrintSteps(const CommandContext& context, const std::vector<RestartStep>& steps) {
    Json entries = Json::array();
    Table table{{"MACHINE", "PROCESSES"}};
    for (const RestartStep& step : steps) {
      std::vector<std::string> labels;
      for (const ServerProcess& process : step.processes) labels.push_back(process.GetLabel());
      entries.push_back({{"machine", step.machine}, {"processes", labels}});
      table.push_back({step.machine, fmt::to_string(fmt::join(labels, ", "))});
    }
    context.PrintResult(entries, FormatTable(std::move(table)));
  }

  // Waits for full redundancy, and puts the next machine into maintenance. Returns nothing if no machine remains.
  std::optional<RestartStep> BeginNextStep() {
    std::optional<RestartStep> step;
    InstanceIds previous_ids;
    deadline_ = GetTime() + FromSeconds(timeout_s_);
    WaitForCluster([&](const Json& status) -> std::string {
      const RestartPlan plan = MakePlan(status);
      const std::vector<RestartStep> steps = plan.ListSteps(progress_.completed_machines);
      step = steps.empty() ? std::nullopt : std::optional(steps.front());
      if (std::string blocker = plan.FindBlocker(); !blocker.empty() || !step) return blocker;
      previous_ids = plan.GetExpectedIds(*step);
      running_ids_ = plan.GetRunningIds();
      remaining_count_ = steps.size();
      if (!step->HasSlots()) return "";
      // The head-end checks the redundancy again, and excludes any other maintenance in these groups.
      return CatchFailure([&] { StartMachineMaintenance(*session_, step->machine, timeout_s_ + settle_s_); });
    });
    if (!step) return std::nullopt;
    progress_.current_machine = step->machine;
    progress_.previous_ids = std::move(previous_ids);
    progress_.WriteFile(state_file_);
    return step;
  }

  void RestartMachine(const RestartStep& step) {
    const size_t completed_count = progress_.completed_machines.size();
    PrintEvent("restarting", fmt::format("Restarting {} ({} of {})", step.machine, completed_count + 1,
                                         completed_count + remaining_count_));
    deadline_ = GetTime() + FromSeconds(timeout_s_ + settle_s_);
    RunOperatorCommand(step);
    for (const ServerProcess& process : step.processes) running_ids_.erase(process.GetLabel());
    TimePoint settle_end_time = TimePoint::max();
    WaitForCluster([&](const Json& status) -> std::string {
      const RestartPlan plan(status);
      std::string blocker = plan.FindPendingProcess(progress_.previous_ids);
      if (blocker.empty()) blocker = plan.FindBlocker();
      CheckNoOtherRestart(plan, /*has_machine_returned=*/blocker.empty());
      if (!blocker.empty()) {
        settle_end_time = TimePoint::max();
        return blocker;
      }
      settle_end_time = std::min(settle_end_time, GetTime() + FromSeconds(settle_s_));
      if (GetTime() < settle_end_time) return fmt::format("the machine settles for {} s", settle_s_);
      return step.HasSlots() ? CatchFailure([&] { EndMachineMaintenance(*session_, step.machine); }) : "";
    });
    progress_.completed_machines.insert(std::exchange(progress_.current_machine, ""));
    progress_.previous_ids.clear();
    progress_.WriteFile(state_file_);
  }

  void RunOperatorCommand(const RestartStep& step) {
    std::vector<std::string> arguments = command_;
    for (std::string& argument : arguments) absl::StrReplaceAll({{"{}", step.machine}}, &argument);
    ChildProcess child(std::move(arguments),
                       {{"STRIPECAST_MACHINE", step.machine},
                        {"STRIPECAST_NODES", step.JoinNames("node")},
                        {"STRIPECAST_HEADENDS", step.JoinNames("head-end")},
                        {"STRIPECAST_GATEWAYS", step.JoinNames("gateway")}},
                       is_json_ ? STDERR_FILENO : STDOUT_FILENO);
    while (!child.PollSuccess()) {
      if (GetTime() >= deadline_) ThrowError("the command has not ended within --timeout {}", timeout_s_);
      session_->Sleep(50ms);
    }
  }

  // Throws if a process of another machine has restarted, or one of this machine for a second time.
  void CheckNoOtherRestart(const RestartPlan& plan, bool has_machine_returned) {
    for (const auto& [label, instance_id] : plan.GetRunningIds()) {
      // After a failover of this client, another head-end may still report the earlier process.
      const auto previous = progress_.previous_ids.find(label);
      if (previous != progress_.previous_ids.end() && previous->second == instance_id) continue;
      const auto known = running_ids_.find(label);
      if (known != running_ids_.end() && known->second != instance_id) {
        ThrowError("{} has restarted {}", label,
                   progress_.previous_ids.contains(label)
                       ? "again; read its log"
                       : "too; read its log, or set its `machine` if the command did that");
      }
      if (has_machine_returned) running_ids_[label] = instance_id;
    }
  }

  // Polls the status until `find_blocker` returns an empty string for it, and throws the last one at `deadline_`.
  void WaitForCluster(const auto& find_blocker) {
    for (std::string printed_blocker;; session_->Sleep(kRestartPollInterval)) {
      session_->ReloadToken();
      const Result<Json> status = session_->TryCallApi({.target = "/v1/status?current=true"});
      const std::string blocker =
          status ? find_blocker(*status) : "no head-end has the status: " + status.error().message;
      if (blocker.empty()) return;
      if (GetTime() >= deadline_) ThrowError("after --timeout {}, {}", timeout_s_, blocker);
      if (std::exchange(printed_blocker, blocker) != blocker) PrintEvent("waiting", "  waiting: " + blocker);
    }
  }

  void PrintEvent(const char* event, const std::string& message) const {
    PrintDiagnostic(is_json_ ? SerializeJson({{"event", event},
                                              {"machine", progress_.current_machine},
                                              {"message", message.substr(message.find_first_not_of(' '))}})
                             : EscapeControlCharacters(message));
  }

  [[nodiscard]] TimePoint GetTime() const { return session_->GetRuntime().loop.Now(); }

  std::vector<std::string> command_;
  uint32_t timeout_s_ = 900;
  uint32_t settle_s_ = 10;  // The hold-down for which a viewer avoids a node that has failed.
  std::string state_file_ = "stripecast-restart.json";
  bool is_continuing_ = false;
  bool is_dry_run_ = false;
  bool is_json_ = false;

  ClientSession* session_ = nullptr;
  RestartProgress progress_;
  TimePoint deadline_;
  InstanceIds running_ids_;  // Of the processes that must not restart during the current step.
  size_t remaining_count_ = 0;
};

}  // namespace

void AddRestartCommand(CLI::App& machines, CommandContext& context) {
  AddCommand<RestartCommand>(machines, context, "restart", "Restart or upgrade all machines, one at a time");
}

}  // namespace stripecast
