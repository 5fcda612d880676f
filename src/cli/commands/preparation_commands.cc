#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 1s;

std::string GetPreparationPath(const std::string& name) {
  return fmt::format("/v1/titles/{}/preparation", EncodeUrlComponent(name));
}

struct PrepareCommand {
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, name)->required();
    CLI::Option_group* goals = app.add_option_group("Goals", "An omitted one keeps its value");
    goals->add_option("--viewers", viewer_count, "The number of viewers who will watch at once")
        ->check(MakeRangeValidator(1, 10'000'000));
    goals->add_option("--replicas", copy_count, "The least number of groups that store the title")
        ->check(MakeRangeValidator(1, 1000));
    goals->require_option();
    app.add_flag("!--no-wait", is_waiting, "Return before the copies and mirror layers are complete");
  }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const std::string path = GetPreparationPath(name);
    Json goals = Json::object();
    if (viewer_count != 0) goals["viewers"] = viewer_count;
    if (copy_count != 0) goals["replicas"] = copy_count;
    Json status = session.CallApi({.method = "PUT", .target = path, .body = goals, .is_command = true});
    for (uint32_t printed_count = 0; is_waiting && status.at("pending_replica_count") != 0;) {
      const uint32_t pending_count = status.at("pending_replica_count");
      if (std::exchange(printed_count, pending_count) != pending_count && !context.is_json()) {
        PrintDiagnostic(fmt::format("Replicas left to copy or mirror: {}", pending_count));
      }
      session.Sleep(kPollInterval);
      status = session.CallApi({.target = path});
    }
    for (const auto& [field, count] : goals.items()) {
      if (status.at(field) == count) continue;
      ThrowError("the preparation of {} was changed to {} {} meanwhile", QuoteText(name), status.at(field).dump(),
                 field);
    }
    const uint32_t capacity = status.at("capacity_viewers");
    context.PrintResult(status, fmt::format("{} {} ready for up to {} viewers, in groups {}", QuoteText(name),
                                            status.at("pending_replica_count") == 0 ? "is" : "will be", capacity,
                                            status.at("groups").dump()));
    if (status.at("fits") == true) return;
    if (status.at("capacity_replicas") < status.at("replicas")) {
      ThrowError(
          "{} replicas do not fit: only {} healthy groups have a copy of {} or the space for one; the others follow "
          "when "
          "groups are added or repaired",
          status.at("replicas").dump(), status.at("capacity_replicas").dump(), QuoteText(name));
    }
    ThrowError(
        "{} viewers do not fit: beside the present viewers of other titles, the groups that can store {} have capacity "
        "for {}; add groups, or undo the preparation with `stripecast titles release`",
        status.at("viewers").dump(), QuoteText(name), capacity);
  }

  std::string name;
  uint32_t viewer_count = 0;
  uint32_t copy_count = 0;
  bool is_waiting = true;
};

struct ReleaseCommand {
  void AddOptions(CLI::App& app) { AddTitleArgument(app, name)->required(); }

  void Run(CommandContext& context) const {
    context.OpenSession(Role::kAdmin)
        .CallApi({.method = "DELETE", .target = GetPreparationPath(name), .is_command = true});
    context.PrintResult({{"name", name}},
                        fmt::format("The copies and layers of {} now follow demand", QuoteText(name)));
  }

  std::string name;
};

}  // namespace

void AddPreparationCommands(CLI::App& titles, CommandContext& context) {
  AddCommand<PrepareCommand>(titles, context, "prepare",
                             "Make and keep the copies and layers for an audience or for redundancy");
  AddCommand<ReleaseCommand>(titles, context, "release", "End the preparation of a title");
}

}  // namespace stripecast
