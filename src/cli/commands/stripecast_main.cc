#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"

namespace stripecast {
namespace {

constexpr int kUsageExitStatus = 2;

void AddAllCommands(CLI::App& app, CommandContext& context) {
  for (const auto add_commands :
       {AddClusterCommands, AddStatusCommands, AddIngestCommand, AddPlayCommand, AddExportCommand, AddUrlCommand,
        AddCatalogCommands, AddStreamCommands, AddAccountCommands, AddGroupCommands, AddNodeCommands, AddSizeCommand,
        AddCredentialCommands}) {
    add_commands(app, context);
  }
}

int RunCli(int argc, char** argv) {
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

  // A failure ends the process without destroying `context`, which would wait for a worker that is blocked on a pipe.
  try {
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
