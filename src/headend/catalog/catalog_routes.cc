#include "headend/catalog/catalog_routes.h"

#include <absl/strings/numbers.h>

#include "headend/catalog/url_signing.h"
#include "protocol/proto_json.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr int kMaxPageSize = 1000;

Result<Json> HandleList(const CatalogContext& context, const ApiCall& call) {
  int limit = kMaxPageSize;
  const std::string limit_text = call.GetParameter("limit");
  if ((!limit_text.empty() && !absl::SimpleAtoi(limit_text, &limit)) || limit < 1 || limit > kMaxPageSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the parameter \"limit\" must be from 1 to {}", kMaxPageSize);
  }
  const bool is_damaged_only = call.GetParameter("damaged") == "true";
  const ReplicaPredicate is_intact = context.GetIntactPredicate();
  const auto& entries = context.store.index().entries();
  proto::TitlePage page;
  for (auto entry = entries.upper_bound(call.GetParameter("after")); entry != entries.end(); ++entry) {
    const proto::TitleInfo* version = FindCurrentVersion(entry->second.title);
    if (version == nullptr || (is_damaged_only && !IsTitleDamaged(entry->second.title, is_intact))) continue;
    if (page.titles_size() == limit) {
      page.set_next_after(page.titles().rbegin()->name());
      break;
    }
    *page.add_titles() = *version;
  }
  return ConvertMessageToJson(page);
}

Result<Json> HandleLocate(const CatalogContext& context, const ApiCall& call) {
  const std::string name = call.GetParameter("name");
  if (const auto valid = ValidateTitleName(name); !valid) return ForwardError(valid);
  const proto::TitleRecord* title = context.store.FindByName(name);
  const proto::TitleInfo* version = title == nullptr ? nullptr : FindCurrentVersion(*title);
  if (version == nullptr) return MakeTitleNotFoundError(name);
  return ConvertMessageToJson(context.LocateVersion(*title, *version));
}

Result<Json> HandleSummary(const CatalogContext& context, const ApiCall& /*call*/) {
  return ConvertMessageToJson(SummarizeCatalog(context));
}

// Adds a route whose handler sees every change that was acknowledged before the request.
void AddReadRoute(const CatalogContext& context, const std::string& pattern,
                  Result<Json> (*handler)(const CatalogContext&, const ApiCall&), const std::string& method = "GET",
                  Role required_role = Role::kAny) {
  context.headend.api.AddRoute(method, pattern, required_role, [&context, handler](const ApiCall& call) {
    context.store.Refresh([&context, handler, call](const Result<>& refreshed) {
      if (!refreshed) return call.Fail(ForwardError(refreshed));
      if (const auto complete = context.CheckComplete(); !complete) return call.Fail(ForwardError(complete));
      Result<Json> response = handler(context, call);
      if (!response) return call.Fail(ForwardError(response));
      call.Reply(std::move(*response));
    });
  });
}

size_t CountDamagedTitles(const CatalogContext& context) {
  const ReplicaPredicate is_intact = context.GetIntactPredicate();
  std::set<uint64_t> title_ids;
  for (const auto& [index, group] : context.cluster.GetGroups()) {
    const GroupContents& contents = context.store.index().GetGroupContents(index);
    if (std::popcount(group.GetFaultySlots()) <= 1 && contents.damaged_replicas.empty()) continue;
    for (const auto& [id, title] : contents.replicas) {
      if (IsTitleDamaged(*title, is_intact)) title_ids.insert(title->title_id());
    }
  }
  return title_ids.size();
}

}  // namespace

void AddCatalogRoutes(const CatalogContext& context, CatalogRestorer& restorer) {
  AddReadRoute(context, "/v1/titles", HandleList);
  AddReadRoute(context, "/v1/titles/{name}", HandleLocate);
  AddReadRoute(context, "/v1/catalog", HandleSummary);
  AddReadRoute(context, "/v1/urls", HandleSignUrls, "POST", Role::kBackend);
  JsonApi& api = context.headend.api;
  api.AddRoute("POST", "/v1/catalog/rebalance", Role::kAdmin, [&context](const ApiCall& call) {
    context.store.UpdateState([](proto::CatalogState& state) { state.set_is_rebalancing(true); },
                              [call](const Result<>& result) {
                                if (!result) return call.Fail(ForwardError(result));
                                call.Reply(Json::object());
                              });
  });
  api.AddRoute("POST", "/v1/catalog/restore", Role::kAdmin, [&restorer](const ApiCall& call) {
    restorer.RestoreAllGroups([call](const Result<proto::RestoreReport>& report) {
      if (!report) return call.Fail(ForwardError(report));
      call.Reply(ConvertMessageToJson(*report));
    });
  });
}

proto::CatalogSummary SummarizeCatalog(const CatalogContext& context) {
  const CatalogIndex& index = context.store.index();
  proto::CatalogSummary summary;
  summary.set_title_count(index.totals().title_count);
  summary.set_damaged_title_count(CountDamagedTitles(context));
  summary.set_title_bytes(index.totals().data_bytes);
  summary.set_is_rebalancing(context.store.state().is_rebalancing());
  for (const auto& [group_index, group] : context.cluster.GetGroups()) {
    const GroupContents& contents = index.GetGroupContents(group_index);
    proto::GroupStorage& storage = *summary.add_groups();
    storage.set_group(group_index);
    storage.set_replica_count(contents.replicas.size());
    storage.set_stored_bytes(contents.stored_bytes);
    storage.set_is_draining(group.config.is_draining());
    summary.set_stored_bytes(summary.stored_bytes() + contents.stored_bytes);
  }
  return summary;
}

}  // namespace stripecast
