#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>

#include "base/quote.h"
#include "cli/commands/command_context.h"
#include "protocol/title_name.h"

namespace stripecast {

// Adds the subcommand `name` to `parent`. A Command holds its parsed arguments and has the methods
// `void AddOptions(CLI::App&)` and `void Run(CommandContext&)`. Run throws on failure, and is skipped if a subcommand
// of this one is selected.
template <typename Command>
CLI::App& AddCommand(CLI::App& parent, CommandContext& context, const std::string& name,
                     const std::string& description) {
  auto command = std::make_shared<Command>();
  CLI::App* app = parent.add_subcommand(name, description);
  app->callback([app, command, &context] {
    if (!app->get_subcommands().empty()) return;
    context.has_run_command = true;
    command->Run(context);
  });
  if constexpr (requires { command->AddOptions(*app); }) command->AddOptions(*app);
  return *app;
}

inline CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name, const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(0, 1);
}

// Returns an error message unless `text` is a decimal number. CLI11 would read a leading zero as octal.
inline std::string CheckDecimalNumber(const std::string& text) {
  const size_t start = text.find_first_not_of(" +-");
  const bool has_prefix = start != std::string::npos && text[start] == '0' && start + 1 < text.size() &&
                          std::isalnum(static_cast<unsigned char>(text[start + 1])) != 0;
  return start == std::string::npos || has_prefix
             ? fmt::format("{} is not a decimal number without leading zeros", QuoteText(text))
             : "";
}

// Accepts a number from `minimum` to `maximum`. Unlike CLI::Range, it rejects NaN.
inline CLI::Validator MakeRangeValidator(double minimum, double maximum) {
  const auto check_value = [=](const std::string& text) {
    if (std::string error = CheckDecimalNumber(text); !error.empty()) return error;
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= minimum && value <= maximum ? "" : fmt::format("{} is not from {} to {}", text, minimum, maximum);
  };
  return {check_value, ""};
}

// Adds the positional argument TITLE.
inline CLI::Option* AddTitleArgument(CLI::App& app, std::string& name, const char* description = "The title's name") {
  return app.add_option("TITLE", name, description)->check([](const std::string& text) {
    const Result<> validity = ValidateTitleName(text);
    return validity ? "" : validity.error().message;
  });
}

// Adds the positional arguments FILE..., of which one is required.
inline CLI::Option* AddPathArguments(CLI::App& app, std::vector<std::string>& paths, const char* description) {
  constexpr int kMaxPathCount = CLI::detail::expected_max_vector_size + 1;  // The help shows it as unlimited.
  // With its default settings for a vector, CLI11 would read the path "[a,b]" as a list.
  return app.add_option("FILE", paths, description)
      ->required()
      ->expected(kMaxPathCount)
      ->allow_extra_args(false)
      ->take_all()
      ->option_text("...");
}

inline void AddS3Option(CLI::App& app, std::string& config_path) {
  app.add_option("--s3-config", config_path,
                 "A TOML file with the endpoint and credentials for s3:// [AWS_* variables]")
      ->type_name("FILE");
}

void AddClusterCommands(CLI::App& app, CommandContext& context);
void AddStatusCommands(CLI::App& app, CommandContext& context);
void AddIngestCommand(CLI::App& app, CommandContext& context);
void AddPlayCommand(CLI::App& app, CommandContext& context);
void AddExportCommand(CLI::App& app, CommandContext& context);
void AddBackupCommands(CLI::App& app, CommandContext& context);
void AddViewingCommands(CLI::App& app, CommandContext& context);
void AddUrlCommand(CLI::App& app, CommandContext& context);
void AddCatalogCommands(CLI::App& app, CommandContext& context);
void AddPreparationCommands(CLI::App& titles, CommandContext& context);
void AddRightsCommands(CLI::App& titles, CommandContext& context);
void AddTrackCommands(CLI::App& app, CLI::App& titles, CommandContext& context);
void AddStreamCommands(CLI::App& app, CommandContext& context);
void AddAccountCommands(CLI::App& app, CommandContext& context);
void AddGroupCommands(CLI::App& app, CommandContext& context);
void AddNodeCommands(CLI::App& app, CommandContext& context);
void AddRestartCommand(CLI::App& machines, CommandContext& context);
void AddSizeCommand(CLI::App& app, CommandContext& context);
void AddCredentialCommands(CLI::App& app, CommandContext& context);

}  // namespace stripecast
