#include "cli/backup/title_settings.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

// A route below /v1/titles/NAME/ whose PUT takes `fields` as its GET returns them. A field of 0 is not set.
struct TitleSetting {
  std::string route;
  std::vector<std::string> fields;
  bool precedes_title = false;
  bool requires_all_fields = false;
};

const std::vector<TitleSetting> kTitleSettings = {{"preparation", {"viewers", "replicas"}},
                                                  {"rights",
                                                   {"available_from_unix_s", "available_until_unix_s"},
                                                   /*precedes_title=*/true,
                                                   /*requires_all_fields=*/true}};

Task<Json> CallRoute(HeadendClient& headends, const std::string& name, const std::string& route, Json body) {
  ApiRequest request{.method = body.is_null() ? "GET" : "PUT",
                     .target = fmt::format("/v1/titles/{}/{}", EncodeUrlComponent(name), route),
                     .is_command = !body.is_null()};
  request.body = std::move(body);
  return CallAsync<Json>([&](Completion<Json> done) { headends.Call(std::move(request), std::move(done)); });
}

bool IsSettingSet(const TitleSetting& setting, const Json& response) {
  return std::ranges::any_of(setting.fields, [&](const std::string& field) { return response.at(field) != 0; });
}

}  // namespace

Task<TitleAbsence> FetchTitleAbsence(HeadendClient& headends, std::string name) {
  const auto rights = co_await CallRoute(headends, name, "rights", Json());
  if (!rights && rights.error().code == ErrorCode::kNotFound) co_return TitleAbsence::kNeverSaved;
  if (!rights) co_return ForwardError(rights);
  if (rights->value("is_deleted", false)) co_return TitleAbsence::kDeleted;
  if (rights->value("is_saved", false)) co_return TitleAbsence::kLost;
  co_return TitleAbsence::kNeverSaved;
}

Task<> ReadTitleSettings(HeadendClient& headends, bool is_prepared, proto::LibrarySnapshot::Title& title) {
  for (const TitleSetting& setting : kTitleSettings) {
    if (setting.route == "preparation" && !is_prepared) continue;  // Its GET asks every group.
    const auto response = co_await CallRoute(headends, title.name(), setting.route, Json());
    if (!response) co_return ForwardError(response);
    if (!IsSettingSet(setting, *response)) continue;
    Json body;
    for (const std::string& field : setting.fields) {
      if (setting.requires_all_fields || response->at(field) != 0) body[field] = response->at(field);
    }
    proto::LibrarySnapshot::Setting& stored = *title.add_settings();
    stored.set_route(setting.route);
    stored.set_body(SerializeJson(body));
  }
  co_return {};
}

Task<> RestoreTitleSettings(HeadendClient& headends, const proto::LibrarySnapshot::Title& title, bool precedes_title,
                            bool is_replacing) {
  for (const proto::LibrarySnapshot::Setting& stored : title.settings()) {
    const auto setting = std::ranges::find(kTitleSettings, stored.route(), &TitleSetting::route);
    Json body = Json::parse(stored.body(), nullptr, /*allow_exceptions=*/false);
    if (setting == kTitleSettings.end() || !body.is_object()) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the setting \"{}\" is unknown; a later version needs an upgrade", stored.route());
    }
    if (setting->precedes_title != precedes_title) continue;
    const auto present = co_await CallRoute(headends, title.name(), stored.route(), Json());
    if (!present && present.error().code != ErrorCode::kNotFound) co_return ForwardError(present);
    if (present && IsSettingSet(*setting, *present) && !is_replacing) continue;
    // A restore sets this before it publishes the title, so it is not the remainder of an interrupted one.
    if (present && precedes_title && present->value("is_saved", false) && !is_replacing) {
      spdlog::warn("{} keeps having no window, although the snapshot has one; --replace sets it",
                   QuoteText(title.name()));
      continue;
    }
    const auto response = co_await CallRoute(headends, title.name(), stored.route(), std::move(body));
    if (!response) co_return ForwardError(response);
  }
  co_return {};
}

}  // namespace stripecast
