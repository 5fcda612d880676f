#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "cli/commands/time_option.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

std::string FormatBound(const char* preposition, int64_t unix_s) {
  if (unix_s == 0) return "";
  return preposition + absl::FormatTime(" %Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_s), absl::UTCTimeZone());
}

struct WindowCommand {
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, name)->required();
    AddTimeOption(app, "--from", from_unix_s, "When the title becomes available, or none", /*allows_none=*/true);
    AddTimeOption(app, "--until", until_unix_s, "When its streams end, or none", /*allows_none=*/true);
  }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const std::string path = fmt::format("/v1/titles/{}/rights", EncodeUrlComponent(name));
    const bool is_change = from_unix_s || until_unix_s;
    Result<Json> found = session.TryCallApi({.target = path});
    const bool is_new = is_change && !found && found.error().code == ErrorCode::kNotFound;
    Json window = is_new ? Json::object() : GetValueOrThrow(std::move(found));
    if (is_change) {
      const Json body = {
          {"available_from_unix_s", from_unix_s.value_or(window.value("available_from_unix_s", int64_t{0}))},
          {"available_until_unix_s", until_unix_s.value_or(window.value("available_until_unix_s", int64_t{0}))}};
      window = session.CallApi({.method = "PUT", .target = path, .body = body, .is_command = true});
    }
    const std::string bounds = FormatBound(" from", window.at("available_from_unix_s")) +
                               FormatBound(" until", window.at("available_until_unix_s"));
    context.PrintResult(window, fmt::format("{} {} available{}", QuoteText(name),
                                            window.at("is_saved") ? "is" : "is not saved. Once it is, it will be",
                                            bounds.empty() ? " at any time" : bounds));
  }

  std::string name;
  std::optional<int64_t> from_unix_s;
  std::optional<int64_t> until_unix_s;
};

struct RevokeStreamsCommand {
  void AddOptions(CLI::App& app) { AddTitleArgument(app, name)->required(); }

  void Run(CommandContext& context) const {
    context.OpenSession(Role::kAdmin)
        .CallApi({.method = "DELETE",
                  .target = fmt::format("/v1/titles/{}/streams", EncodeUrlComponent(name)),
                  .timeout = 60s,
                  .is_command = true});
    context.PrintResult({{"name", name}}, "Revoked all streams of " + QuoteText(name));
  }

  std::string name;
};

}  // namespace

void AddRightsCommands(CLI::App& titles, CommandContext& context) {
  AddCommand<WindowCommand>(titles, context, "window", "Show or change when a title may be played");
  AddCommand<RevokeStreamsCommand>(titles, context, "revoke-streams", "Revoke all present streams of a title");
}

}  // namespace stripecast
