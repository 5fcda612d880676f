#include "headend/placement/preparation_routes.h"

#include "base/task_completion.h"
#include "protocol/catalog_stamp.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr const char* kPattern = "/v1/titles/{name}/preparation";
constexpr uint32_t kMaxViewerCount = 10'000'000;

// Returns a completion that answers `call` with the state of its title's preparation.
Completion<> ReplyWithStatus(const CatalogContext& context, ReplicaPlanner& planner, const ApiCall& call) {
  return [&context, &planner, call](Result<> result) {
    const std::string name = call.GetParameter("name");
    if (result) result = ValidateTitleName(name);
    if (result) result = context.CheckComplete();
    const auto found = result ? context.store.LookUpTitle(name) : ForwardError(result);
    if (!found) return call.Fail(ForwardError(found));
    const proto::TitleRecord* title = *found;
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

// Succeeds once the nodes have markers with the new count, so that it survives a loss of etcd.
Task<> SetViewerCount(const CatalogContext& context, MarkerSender& marker_sender, std::string name,
                      uint32_t viewer_count, uint64_t command) {
  if (auto valid = ValidateTitleName(name); !valid) co_return valid;
  const CatalogStore::TitleEdit edit = [&context, viewer_count, command](CatalogStore::Draft& draft) -> Result<> {
    if (draft.title.current_version() == 0) return context.store.ExplainMissingTitle(draft.title.name());
    const bool is_repetition = draft.title.prepared_viewer_count() == viewer_count;
    Result<> result = CheckCommandOrder(command, draft.title.preparation_command(), is_repetition);
    if (command != draft.title.preparation_command()) draft.title.clear_refused_additions();
    draft.title.set_prepared_viewer_count(viewer_count);
    draft.title.set_preparation_command(command);
    return result;
  };
  const CatalogStore::StateEdit record_command = [command](CatalogStore::StateDraft& draft) {
    MergeStampEntry(*draft.state.mutable_stamp(), MakeStampEntry({proto::StampEntry::PREPARATION_REQUEST}, command));
    return Result<>();
  };
  Result<> updated = co_await CallAsync(&CatalogStore::UpdateState, context.store, record_command);
  if (!updated) co_return updated;
  updated =
      co_await CallAsync(&CatalogStore::UpdateNamedTitle, context.store, name, /*prefers_exact_name=*/false, edit);
  if (!updated) co_return updated;
  const proto::TitleRecord* title = context.store.FindByName(name);
  if (title == nullptr || title->preparation_command() < command) {
    co_return MakeError(ErrorCode::kUnavailable, "etcd was rolled back during the change of \"{}\"; retry", name);
  }
  co_return co_await marker_sender.StorePreparation(*title);
}

}  // namespace

PreparationRoutes::PreparationRoutes(const CatalogContext& context, ReplicaPlanner& planner,
                                     MarkerSender& marker_sender, CommandOrder& commands) {
  const auto run_command = [&, this](const ApiCall& call, uint32_t viewer_count, Completion<> done) {
    const auto shared_done = std::make_shared<Completion<>>(std::move(done));
    commands.RunCommand(call, [&, this, viewer_count, shared_done](const ApiCall& numbered, uint64_t command) {
      calls_.AddTask(
          ReportCompletion(SetViewerCount(context, marker_sender, numbered.GetParameter("name"), viewer_count, command),
                           std::move(*shared_done)));
    });
  };
  JsonApi& api = context.headend.api;
  api.AddRoute("GET", kPattern, Role::kAdmin, [&context, &planner](const ApiCall& call) {
    context.store.Refresh(ReplyWithStatus(context, planner, call));
  });
  api.AddRoute(
      "PUT", {kPattern, {"viewers"}, {kCommandParameter}}, Role::kAdmin,
      [&context, &planner, run_command](const ApiCall& call) {
        const auto viewer_count = call.GetField<uint32_t>("viewers");
        if (!viewer_count || *viewer_count == 0 || *viewer_count > kMaxViewerCount) {
          return call.Fail(MakeError(ErrorCode::kInvalidArgument,
                                     "the field \"viewers\" must be an integer from 1 to {}", kMaxViewerCount));
        }
        run_command(call, *viewer_count, ReplyWithStatus(context, planner, call));
      });
  api.AddRoute("DELETE", {kPattern, {}, {kCommandParameter}}, Role::kAdmin, [run_command](const ApiCall& call) {
    run_command(call, 0, [call](const Result<>& result) {
      result ? call.Reply(Json::object()) : call.Fail(ForwardError(result));
    });
  });
}

}  // namespace stripecast
