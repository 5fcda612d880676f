#include "headend/placement/preparation_routes.h"

#include "base/task_completion.h"
#include "protocol/catalog_stamp.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr const char* kPattern = "/v1/titles/{name}/preparation";
constexpr uint32_t kMaxViewerCount = 10'000'000;
constexpr uint32_t kMaxCopyCount = 1000;

// An absent count keeps its value.
struct PreparationChange {
  std::optional<uint32_t> viewer_count;
  std::optional<uint32_t> copy_count;
};

Result<std::optional<uint32_t>> GetOptionalCount(const ApiCall& call, const std::string& field, uint32_t max_count) {
  if (!call.body().contains(field)) return std::nullopt;
  const auto count = call.GetField<uint32_t>(field);
  if (count && *count != 0 && *count <= max_count) return *count;
  return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" must be an integer from 1 to {}", field, max_count);
}

Result<PreparationChange> ParseChange(const ApiCall& call) {
  const auto viewer_count = GetOptionalCount(call, "viewers", kMaxViewerCount);
  if (!viewer_count) return ForwardError(viewer_count);
  const auto copy_count = GetOptionalCount(call, "replicas", kMaxCopyCount);
  if (!copy_count) return ForwardError(copy_count);
  if (*viewer_count || *copy_count) return PreparationChange{*viewer_count, *copy_count};
  return MakeError(ErrorCode::kInvalidArgument, R"(the field "viewers" or "replicas" is required)");
}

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
        [call, name, viewer_count = title->prepared_viewer_count(),
         copy_count = title->prepared_copy_count()](const Result<PreparationStatus>& status) {
          if (!status) return call.Fail(ForwardError(status));
          call.Reply({{"name", name},
                      {"viewers", viewer_count},
                      {"replicas", copy_count},
                      {"fits", status->viewer_capacity >= viewer_count && status->copy_count >= copy_count},
                      {"capacity_viewers", status->viewer_capacity},
                      {"capacity_replicas", status->copy_count},
                      {"groups", status->groups},
                      {"pending_replica_count", status->pending_replica_count}});
        });
  };
}

// Succeeds once the nodes have markers with the new counts, so that it survives a loss of etcd.
Task<> ChangePreparation(const CatalogContext& context, MarkerSender& marker_sender, std::string name,
                         PreparationChange change, uint64_t command) {
  if (auto valid = ValidateTitleName(name); !valid) co_return valid;
  const CatalogStore::TitleEdit edit = [&context, change, command](CatalogStore::Draft& draft) -> Result<> {
    if (draft.title.current_version() == 0) return context.store.ExplainMissingTitle(draft.title.name());
    const uint32_t viewer_count = change.viewer_count.value_or(draft.title.prepared_viewer_count());
    const uint32_t copy_count = change.copy_count.value_or(draft.title.prepared_copy_count());
    const bool is_repetition =
        draft.title.prepared_viewer_count() == viewer_count && draft.title.prepared_copy_count() == copy_count;
    Result<> result = CheckCommandOrder(command, draft.title.preparation_command(), is_repetition);
    if (command != draft.title.preparation_command()) draft.title.clear_refused_additions();
    draft.title.set_prepared_viewer_count(viewer_count);
    draft.title.set_prepared_copy_count(copy_count);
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
  const auto run_command = [&, this](const ApiCall& call, PreparationChange change, Completion<> done) {
    const auto shared_done = std::make_shared<Completion<>>(std::move(done));
    commands.RunCommand(call, [&, this, change, shared_done](const ApiCall& numbered, uint64_t command) {
      calls_.AddTask(
          ReportCompletion(ChangePreparation(context, marker_sender, numbered.GetParameter("name"), change, command),
                           std::move(*shared_done)));
    });
  };
  JsonApi& api = context.headend.api;
  api.AddRoute("GET", kPattern, Role::kAdmin, [&context, &planner](const ApiCall& call) {
    context.store.Refresh(ReplyWithStatus(context, planner, call));
  });
  api.AddRoute("PUT", {kPattern, {"viewers", "replicas"}, {kCommandParameter}}, Role::kAdmin,
               [&context, &planner, run_command](const ApiCall& call) {
                 const auto change = ParseChange(call);
                 if (!change) return call.Fail(ForwardError(change));
                 run_command(call, *change, ReplyWithStatus(context, planner, call));
               });
  api.AddRoute("DELETE", {kPattern, {}, {kCommandParameter}}, Role::kAdmin, [run_command](const ApiCall& call) {
    run_command(call, {0, 0}, [call](const Result<>& result) {
      result ? call.Reply(Json::object()) : call.Fail(ForwardError(result));
    });
  });
}

}  // namespace stripecast
