#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "cli/commands/time_option.h"

namespace stripecast {
namespace {

struct UrlCommand {
  void AddOptions(CLI::App& app) {
    auto* title_option = AddTitleArgument(app, title);
    auto* dash = app.add_flag("--dash", is_dash, "A DASH manifest instead of an HLS playlist");
    auto* page = app.add_flag("--page", is_page, "The web player instead of an HLS playlist")->excludes(dash);
    app.add_flag("--all-titles", permits_all_titles, "A page that permits the whole catalog")
        ->needs(page)
        ->excludes(title_option);
    app.add_flag("--cdn", is_cdn, "A URL whose media an HTTP cache may store for all viewers");
    app.add_flag("--download", is_download,
                 "A URL that uses only spare capacity, and no stream of the account's limit");
    AddTimeOption(app, "--end", end_unix_s, "When the URL's playbacks end, even if they are playing");
    app.add_option("--max-height", max_height, "The highest picture that its playbacks get")
        ->type_name("PIXELS")
        ->check(MakeRangeValidator(1, 100'000));
    app.add_option("--expires-in", expires_in_s, "The lifetime of the URL")
        ->type_name("SECONDS")
        ->check(MakeRangeValidator(1, 1e9));
    auto* account_option = app.add_option("--account", account, "An account reference to store with the URL's streams");
    app.add_option("--max-streams", max_streams, "Revoke the account's oldest streams beyond this number")
        ->needs(account_option);
  }

  void Run(CommandContext& context) const {
    if (title.empty() && !permits_all_titles) throw CLI::RequiredError("TITLE or --page --all-titles");
    ClientSession& session = context.OpenSession(Role::kBackend);
    const std::string gateway = context.LoadConfig().gateway;
    if (gateway.empty()) ThrowError("no gateway is configured: pass --gateway URL");

    Json body = {{"account", account}, {"max_streams", max_streams}};
    body.update(permits_all_titles ? Json{{"all_titles", true}} : Json{{"title", title}});
    if (is_cdn) body["cdn"] = true;
    if (is_download) body["download"] = true;
    if (end_unix_s != 0) body["end_unix_s"] = end_unix_s;
    if (max_height != 0) body["max_height"] = max_height;
    if (expires_in_s > 0) body["expires_in_s"] = expires_in_s;
    const Json paths = session.CallApi({.method = "POST", .target = "/v1/urls", .body = body});
    const std::string url = JoinUrl(gateway, paths.at(is_page ? "page_path" : is_dash ? "dash_path" : "hls_path"));
    context.PrintResult({{"url", url}, {"link_id", paths.at("link_id")}}, url);
  }

  std::string title;
  std::string account;
  uint32_t expires_in_s = 0;
  uint32_t max_streams = 0;
  uint32_t max_height = 0;
  int64_t end_unix_s = 0;
  bool is_download = false;
  bool is_dash = false;
  bool is_page = false;
  bool permits_all_titles = false;
  bool is_cdn = false;
};

}  // namespace

void AddUrlCommand(CLI::App& app, CommandContext& context) {
  AddCommand<UrlCommand>(app, context, "url", "Print a signed URL for an HLS, DASH or web player");
}

}  // namespace stripecast
