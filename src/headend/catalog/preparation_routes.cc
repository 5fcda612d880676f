#include "headend/catalog/preparation_routes.h"

#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr const char* kPattern = "/v1/titles/{name}/preparation";
constexpr uint32_t kMaxViewerCount = 10'000'000;

Result<> CheckTitle(const CatalogContext& context, const std::string& name, const proto::TitleRecord* title) {
  if (auto valid = ValidateTitleName(name); !valid) return valid;
  if (auto complete = context.CheckComplete(); !complete) return complete;
  if (title != nullptr && title->current_version() != 0) return {};
  if (title != nullptr && IsReinstatementPending(*title)) return CheckCurrentVersionIsKnown(*title);
  return MakeTitleNotFoundError(name);
}

// Returns a completion that answers `call` with the state of its title's preparation.
Completion<> ReplyWithStatus(const CatalogContext& context, ReplicaPlanner& planner, const ApiCall& call) {
  return [&context, &planner, call](Result<> result) {
    const std::string name = call.GetParameter("name");
    const proto::TitleRecord* title = context.store.FindByName(name);
    if (result) result = CheckTitle(context, name, title);
    if (!result) return call.Fail(ForwardError(result));
    planner.FetchPreparationStatus(
        TitleId{title->title_id()},
        [call, name, viewer_count = title->prepared_viewer_count()](const Result<PreparationStatus>& status) {
          if (!status) return call.Fail(ForwardError(status));
          call.Reply({{"name", name},
                      {"viewers", viewer_count},
                      {"fits", status->viewer_capacity >= viewer_count},
                      {"capacity_viewers", status->viewer_capacity},
                      {"groups", status->groups},
                      {"pending_replica_count", status->pending_replica_count}});
        });
  };
}

void SetViewerCount(const CatalogContext& context, const ApiCall& call, uint32_t viewer_count, Completion<> done) {
  const auto edit = [&context, viewer_count](CatalogStore::Draft& draft) {
    draft.title.set_prepared_viewer_count(viewer_count);
    return CheckTitle(context, draft.title.name(), &draft.title);
  };
  context.store.UpdateNamedTitle(call.GetParameter("name"), /*prefers_exact_name=*/false, edit, std::move(done));
}

}  // namespace

void AddPreparationRoutes(const CatalogContext& context, ReplicaPlanner& planner) {
  JsonApi& api = context.headend.api;
  api.AddRoute("GET", kPattern, Role::kAdmin, [&context, &planner](const ApiCall& call) {
    context.store.Refresh(ReplyWithStatus(context, planner, call));
  });
  api.AddRoute("PUT", {kPattern, {"viewers"}}, Role::kAdmin, [&context, &planner](const ApiCall& call) {
    const auto viewer_count = call.GetField<uint32_t>("viewers");
    if (!viewer_count || *viewer_count == 0 || *viewer_count > kMaxViewerCount) {
      return call.Fail(MakeError(ErrorCode::kInvalidArgument, "the field \"viewers\" must be an integer from 1 to {}",
                                 kMaxViewerCount));
    }
    SetViewerCount(context, call, *viewer_count, ReplyWithStatus(context, planner, call));
  });
  api.AddRoute("DELETE", kPattern, Role::kAdmin, [&context](const ApiCall& call) {
    SetViewerCount(context, call, 0, [call](const Result<>& result) {
      result ? call.Reply(Json::object()) : call.Fail(ForwardError(result));
    });
  });
}

}  // namespace stripecast
