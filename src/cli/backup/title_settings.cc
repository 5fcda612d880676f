#include "cli/backup/title_settings.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "base/quote.h"
#include "ingest/backup/title_backup.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

constexpr const char* kFromField = "available_from_unix_s";
constexpr const char* kUntilField = "available_until_unix_s";

// A route below /v1/titles/NAME/ whose PUT takes `fields` as its GET returns them. A field of 0 is not set.
struct TitleSetting {
  std::string route;
  std::vector<std::string> fields;
  bool precedes_title = false;
  bool requires_all_fields = false;
};

const std::vector<TitleSetting> kTitleSettings = {{"preparation", {"viewers", "replicas"}},
                                                  {"rights",
                                                   {kFromField, kUntilField},
                                                   /*precedes_title=*/true,
                                                   /*requires_all_fields=*/true}};

Task<Json> CallRoute(HeadendClient& headends, const std::string& method, const std::string& name,
                     const std::string& route, Json body = Json()) {
  ApiRequest request{.method = method,
                     .target = fmt::format("/v1/titles/{}/{}", EncodeUrlComponent(name), route),
                     .is_command = method != "GET"};
  request.body = std::move(body);
  return CallAsync<Json>([&](Completion<Json> done) { headends.Call(std::move(request), std::move(done)); });
}

bool IsSettingSet(const TitleSetting& setting, const Json& response) {
  return std::ranges::any_of(setting.fields, [&](const std::string& field) { return response.at(field) != 0; });
}

// Returns the body that `title` has for `setting`, or null.
Json FindSavedBody(const proto::LibrarySnapshot::Title& title, const TitleSetting& setting) {
  const auto stored = std::ranges::find(title.settings(), setting.route, &proto::LibrarySnapshot::Setting::route);
  return stored == title.settings().end() ? Json() : Json::parse(stored->body(), nullptr, /*allow_exceptions=*/false);
}

// Returns the window in which both are open. A replacement has it until it is published, because the present content
// and the saved content may each play only in their own.
Json IntersectWindows(const Json& left, const Json& right) {
  constexpr int64_t kPastUnixSeconds = 1'000'000'000;
  const int64_t from_unix_s = std::max(left.value(kFromField, int64_t{0}), right.value(kFromField, int64_t{0}));
  const auto [earlier_end, later_end] =
      std::minmax({left.value(kUntilField, int64_t{0}), right.value(kUntilField, int64_t{0})});
  const int64_t until_unix_s = earlier_end != 0 ? earlier_end : later_end;
  if (until_unix_s != 0 && until_unix_s <= from_unix_s) return {{kFromField, 0}, {kUntilField, kPastUnixSeconds}};
  return {{kFromField, from_unix_s}, {kUntilField, until_unix_s}};
}

// Removes the setting if the cluster has a field of it that a PUT of the saved body would not overwrite.
Task<> RemoveUnsavedSetting(HeadendClient& headends, const proto::LibrarySnapshot::Title& title,
                            const TitleSetting& setting) {
  const Json saved = FindSavedBody(title, setting);
  if (setting.requires_all_fields && !saved.is_null()) co_return {};
  const auto present = co_await CallRoute(headends, "GET", title.name(), setting.route);
  if (!present) co_return ForwardError(present);
  const auto is_unsaved = [&](const std::string& field) { return present->at(field) != 0 && !saved.contains(field); };
  if (std::ranges::none_of(setting.fields, is_unsaved)) co_return {};
  Json body;
  for (const std::string& field : setting.fields) {
    if (setting.requires_all_fields) body[field] = 0;
  }
  const std::string method = body.is_null() ? "DELETE" : "PUT";
  const auto response = co_await CallRoute(headends, method, title.name(), setting.route, std::move(body));
  co_return response ? Result<>() : ForwardError(response);
}

}  // namespace

Task<TitleAbsence> FetchTitleAbsence(HeadendClient& headends, std::string name, proto::TitleIdentity identity) {
  const auto rights = co_await CallRoute(headends, "GET", name, "rights");
  if (!rights && rights.error().code == ErrorCode::kNotFound) co_return TitleAbsence::kNeverSaved;
  if (!rights) co_return ForwardError(rights);
  if (rights->value("is_saved", false)) co_return TitleAbsence::kLost;
  const Json deletion = rights->value("deletion", Json());
  if (deletion.is_null() || deletion.value("title_id", "") != FormatId(TitleId{identity.title_id()}))
    co_return TitleAbsence::kNeverSaved;
  // If etcd is lost together with the group of the last version, only the tombstones of earlier versions remain.
  co_return deletion.value("last_version", uint64_t{0}) >= identity.version() ? TitleAbsence::kDeleted
                                                                              : TitleAbsence::kLost;
}

Task<> ReadTitleSettings(HeadendClient& headends, bool is_prepared, proto::LibrarySnapshot::Title& title) {
  for (const TitleSetting& setting : kTitleSettings) {
    if (setting.route == "preparation" && !is_prepared) continue;  // Its GET asks every group.
    const auto response = co_await CallRoute(headends, "GET", title.name(), setting.route);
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

Task<> RestoreTitleSettings(HeadendClient& headends, const proto::LibrarySnapshot::Title& title,
                            PresentTitle present_title, bool precedes_title, bool is_replacing) {
  // A window is removed last, so that the content which it has closed does not play.
  for (const TitleSetting& setting : kTitleSettings) {
    if (!is_replacing || precedes_title || (setting.route == "preparation" && !present_title.is_prepared)) continue;
    const Result<> removed = co_await RemoveUnsavedSetting(headends, title, setting);
    if (!removed) co_return removed;
  }
  for (const proto::LibrarySnapshot::Setting& stored : title.settings()) {
    const auto setting = std::ranges::find(kTitleSettings, stored.route(), &TitleSetting::route);
    Json body = Json::parse(stored.body(), nullptr, /*allow_exceptions=*/false);
    if (setting == kTitleSettings.end() || !body.is_object()) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the setting \"{}\" is unknown; a later version needs an upgrade", stored.route());
    }
    if (setting->precedes_title != precedes_title && !(is_replacing && setting->precedes_title)) continue;
    const auto present = co_await CallRoute(headends, "GET", title.name(), stored.route());
    if (!present && present.error().code != ErrorCode::kNotFound) co_return ForwardError(present);
    if (present && IsSettingSet(*setting, *present) && !is_replacing) continue;
    // A lost title has kept its window, but not its preparation.
    const bool was_saved = precedes_title ? present && present->value("is_saved", false) : present_title.is_intact;
    if (was_saved && !is_replacing) {
      spdlog::warn("{} keeps having no {}, although the backup has one; --replace sets it", QuoteText(title.name()),
                   precedes_title ? "window" : stored.route());
      continue;
    }
    if (precedes_title && present && present_title.has_other_content && present->value("is_saved", false))
      body = IntersectWindows(*present, body);
    const auto is_equal = [&](const std::string& field) { return present->at(field) == body.value(field, Json(0)); };
    if (present && std::ranges::all_of(setting->fields, is_equal)) continue;
    const auto response = co_await CallRoute(headends, "PUT", title.name(), stored.route(), std::move(body));
    if (!response) co_return ForwardError(response);
  }
  co_return {};
}

Task<std::optional<proto::TitleRights>> FetchWindow(HeadendClient& headends, std::string name) {
  const auto rights = co_await CallRoute(headends, "GET", name, "rights");
  if (!rights) co_return ForwardError(rights);
  proto::TitleRights window;
  window.set_available_from_unix_s(rights->value(kFromField, int64_t{0}));
  window.set_available_until_unix_s(rights->value(kUntilField, int64_t{0}));
  co_return window.ByteSizeLong() == 0 ? std::nullopt : std::optional(window);
}

Task<> RestoreWindow(HeadendClient& headends, std::string name, std::filesystem::path path, bool is_replacing) {
  const auto window = ReadBackupWindow(path);
  if (!window) co_return ForwardError(window);
  if (!*window) co_return {};
  const Json body = {{kFromField, (*window)->available_from_unix_s()},
                     {kUntilField, (*window)->available_until_unix_s()}};
  proto::LibrarySnapshot::Title title;
  title.set_name(name);
  proto::LibrarySnapshot::Setting& setting = *title.add_settings();
  setting.set_route("rights");
  setting.set_body(SerializeJson(body));
  const PresentTitle present_title{.has_other_content = true};
  co_return co_await RestoreTitleSettings(headends, title, present_title, /*precedes_title=*/true, is_replacing);
}

}  // namespace stripecast
