#include "headend/catalog/title_listing.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "headend/catalog/catalog_damage.h"
#include "headend/catalog/title_rights.h"
#include "protocol/auxiliary_kinds.h"
#include "protocol/page_budget.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

constexpr size_t kMaxPageSize = 1000;

using Page = TitleSearch::Page;

// `names` must refer to strings that outlive the page.
Page TakePage(std::ranges::range auto&& names, size_t limit, const TitleSearch::NameFilter& filter) {
  Page page;
  for (const std::string_view name : names) {
    if (!filter(name)) continue;
    if (page.names.size() == limit) {
      page.next_after = page.names.back();
      break;
    }
    page.names.push_back(name);
  }
  return page;
}

std::set<std::string_view> ListDamagedNames(const CatalogContext& context, const std::string& after,
                                            bool is_prepared_only) {
  std::set<std::string_view> names;
  for (const proto::TitleRecord* title : FindDamagedTitles(context)) {
    if (title->name() > after && (!is_prepared_only || IsPrepared(*title))) names.insert(title->name());
  }
  return names;
}

Result<Page> SelectNames(const CatalogContext& context, const ApiCall& call, size_t limit) {
  const CatalogIndex& index = context.store.index();
  const std::string after = call.GetParameter("after");
  const std::string text = call.GetParameter("search");
  const std::string order = call.GetParameter("order");
  const bool is_damaged_only = call.GetParameter("damaged") == "true";
  const bool is_prepared_only = call.GetParameter("prepared") == "true";
  const TitleSearch::NameFilter filter = [&, is_available_only = call.GetParameter("available") == "true",
                                          now = context.loop.GetWallTime()](std::string_view name) {
    return !is_available_only || CheckWindow(*index.FindByExactName(name), now).has_value();
  };
  if (!order.empty() && order != "natural") {
    return MakeError(ErrorCode::kInvalidArgument, R"(the parameter "order" must be "natural" or absent)");
  }
  if (!text.empty() || !order.empty()) {
    if (is_damaged_only || is_prepared_only) {
      return MakeError(ErrorCode::kInvalidArgument, R"("search" and "order" exclude "damaged" and "prepared")");
    }
    return index.search().FindNames(text, after, limit, filter);
  }
  if (is_damaged_only) return TakePage(ListDamagedNames(context, after, is_prepared_only), limit, filter);
  if (const auto& names = index.all_prepared_names(); is_prepared_only) {
    return TakePage(std::ranges::subrange(names.upper_bound(after), names.end()), limit, filter);
  }
  const auto is_published = [](const auto& entry) { return entry.second.title.current_version() != 0; };
  return TakePage(std::ranges::subrange(index.entries().upper_bound(after), index.entries().end()) |
                      std::views::filter(is_published) | std::views::keys,
                  limit, filter);
}

Json DescribeBriefly(const proto::TitleInfo& version) {
  Json title = {{"name", version.name()},
                {"version", version.version()},
                {"first_version", version.first_version()},
                {"renditions", Json::array({{{"duration_us", version.renditions(0).duration_us()}}})}};
  if (const std::string id = FormatPosterId(version); !id.empty()) {
    title["tracks"] = Json::array({{{"track_id", id}, {"kind", "poster"}}});
    title["track_revisions"] = Json::array({{{"tracks", Json::array({0})}}});
  }
  return title;
}

}  // namespace

Result<Json> ListTitles(const CatalogContext& context, const ApiCall& call) {
  size_t limit = kMaxPageSize;
  const std::string limit_text = call.GetParameter("limit");
  if ((!limit_text.empty() && !absl::SimpleAtoi(limit_text, &limit)) || limit < 1 || limit > kMaxPageSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the parameter \"limit\" must be from 1 to {}", kMaxPageSize);
  }
  proto::TitlePage header;
  if (const auto known = context.store.CheckAllTitlesAreKnown(); !known) {
    // An operator needs the damaged titles in order to abandon the very group that does not answer.
    if (call.GetParameter("damaged") != "true") return ForwardError(known);
    header.set_may_be_incomplete(true);
  }
  const Result<Page> page = SelectNames(context, call, limit);
  if (!page) return ForwardError(page);
  header.set_next_after(std::string(page->next_after));
  const bool is_brief = call.GetParameter("brief") == "true";
  Json titles = Json::array();
  PageBudget budget;
  for (const std::string_view name : page->names) {
    if (budget.IsFull()) {
      header.set_next_after(std::string(page->names[titles.size() - 1]));
      break;
    }
    const proto::TitleInfo& version = *FindCurrentVersion(*context.store.index().FindByExactName(name));
    titles.push_back(is_brief ? DescribeBriefly(version) : ConvertMessageToJson(version));
    budget.AddItem(SerializeJson(titles.back()).size());
  }
  Json response = ConvertMessageToJson(header);
  response["titles"] = std::move(titles);
  return response;
}

}  // namespace stripecast
