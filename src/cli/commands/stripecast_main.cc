#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <span>

#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

constexpr int kUsageExitStatus = 2;

void AddAllCommands(CLI::App& app, CommandContext& context) {
  for (const auto add_commands :
       {AddClusterCommands, AddStatusCommands, AddIngestCommand, AddPlayCommand, AddExportCommand, AddBackupCommands,
        AddUrlCommand, AddCatalogCommands, AddStreamCommands, AddAccountCommands, AddViewingCommands, AddGroupCommands,
        AddNodeCommands, AddSizeCommand, AddCredentialCommands}) {
    add_commands(app, context);
  }
}

// An unset shell variable must not select group 0, the default cluster or any other default.
void AddValueChecks(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    // A flag has no value, and ValidateTitleName explains an empty title.
    if (option->get_items_expected_max() == 0 || option->check_lname("title")) continue;
    const std::string type_name = option->get_type_name();
    if (type_name == "INT" || type_name == "UINT" || type_name == "FLOAT") option->check(CheckDecimalNumber);
    option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* command : app.get_subcommands({})) AddValueChecks(*command);
}

bool HasFlag(CLI::App& app, const std::string& name) {
  const CLI::Option* option = app.get_option_no_throw(name);
  return (option != nullptr && option->get_items_expected_max() == 0) ||
         std::ranges::any_of(app.get_subcommands({}), [&name](CLI::App* command) { return HasFlag(*command, name); });
}

// CLI11 reads "--name=" as "--name", which sets a flag or takes the next argument as the value. It also sets a flag for
// "--name={}", which an unexpanded placeholder of xargs or find gives.
void RejectEmptyAssignments(CLI::App& app, std::span<char*> arguments) {
  for (const std::string argument : arguments) {
    if (argument == "--") return;
    const size_t separator = argument.find('=');
    if (!argument.starts_with("--") || separator == std::string::npos) continue;
    const std::string value = argument.substr(separator + 1);
    if (value.empty() || (value == "{}" && HasFlag(app, argument.substr(0, separator)))) {
      throw CLI::ValidationError(argument, "the value is empty");
    }
  }
}

int RunCli(int argc, char** argv) {
  ReserveStandardDescriptors();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("stripecast"));
  spdlog::set_pattern("%n: %l: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Stripecast: a video-on-demand cluster that plays through the loss of a node.", "stripecast");
  app.fallthrough()->require_subcommand(0, 1);
  app.footer("Every command takes --help, --json and the connection options of `stripecast --help`.");
  app.set_version_flag("--version", STRIPECAST_VERSION);
  CommandContext context(app);
  AddAllCommands(app, context);
  AddValueChecks(app);

  // A failure ends the process without destroying `context`, which would wait for a worker that is blocked on a pipe.
  try {
    RejectEmptyAssignments(app, {argv, static_cast<size_t>(argc)});
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  } catch (const InterruptedError& error) {
    std::signal(error.signal_number, SIG_DFL);
    std::raise(error.signal_number);
  } catch (const std::exception& error) {
    PrintDiagnostic(context.is_json() ? SerializeJson({{"event", "error"}, {"message", error.what()}})
                                      : "stripecast: " + EscapeControlCharacters(error.what()));
    std::_Exit(EXIT_FAILURE);
  }
  // CLI11's own check would report a misspelled command as a missing one.
  if (context.has_run_command) return EXIT_SUCCESS;
  PrintDiagnostic(app.help() + "\nstripecast: a command is required");
  return kUsageExitStatus;
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) { return stripecast::RunCli(argc, argv); }
