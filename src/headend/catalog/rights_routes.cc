#include "headend/catalog/rights_routes.h"

#include "base/quote.h"
#include "headend/catalog/pending_windows.h"
#include "headend/catalog/refresh.pb.h"
#include "protocol/catalog_stamp.h"
#include "protocol/title_name.h"
#include "protocol/unix_time.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr const char* kPattern = "/v1/titles/{name}/rights";
constexpr const char* kFromField = "available_from_unix_s";
constexpr const char* kUntilField = "available_until_unix_s";
constexpr Duration kRefreshTimeout = 1s;

// Both fields are required, because a backend that lacks a value often omits its field, which must not open the title.
Result<int64_t> GetBound(const ApiCall& call, const std::string& field) {
  const auto unix_s = call.GetField<int64_t>(field);
  const Result<> checked = unix_s.value_or(0) == 0 ? Result<>() : CheckUnixTime(field, *unix_s, 1s);
  return checked ? unix_s : ForwardError(checked);
}

}  // namespace

RightsRoutes::RightsRoutes(const CatalogContext& context, RollbackDetector& detector, MarkerSender& marker_sender,
                           CommandOrder& commands, TitleStreams& streams)
    : context_(context), detector_(detector), marker_sender_(marker_sender), streams_(streams) {
  JsonApi& api = context.headend.api;
  api.AddRoute("GET", kPattern, Role::kAny, [this](const ApiCall& call) {
    calls_.AddTask(ReplyWithWindow(call, CallAsync(&CatalogStore::Refresh, context_.store)));
  });
  api.AddRoute("PUT", {kPattern, {kFromField, kUntilField}, {kCommandParameter}}, Role::kIngest,
               [this, &commands](const ApiCall& call) {
                 commands.RunCommand(call, [this](const ApiCall& numbered, uint64_t command) {
                   calls_.AddTask(ReplyWithWindow(numbered, SetWindow(numbered, command)));
                 });
               });
  api.AddRoute("DELETE", {"/v1/titles/{name}/streams", {}, {kCommandParameter}}, Role::kBackend,
               [this, &commands](const ApiCall& call) {
                 commands.RunCommand(call, [this](const ApiCall& numbered, uint64_t command) {
                   calls_.AddTask(ReplyWithWindow(numbered, RevokeStreams(numbered.GetParameter("name"), command)));
                 });
               });
}

Task<> RightsRoutes::ReplyWithWindow(ApiCall call, Task<> preparation) {
  const std::string name = call.GetParameter("name");
  Result<> result = co_await preparation;
  if (result) result = ValidateTitleName(name);
  if (result) result = context_.CheckComplete();
  if (result) result = co_await RestorePendingWindow(name);
  const proto::TitleRecord* title = context_.store.FindByName(name);
  if (result)
    result = title == nullptr ? context_.store.ExplainMissingTitle(name) : context_.store.CheckTitleIsCurrent(*title);
  if (!result) {
    call.Fail(ForwardError(result));
    co_return {};
  }
  const bool is_deleted = GetNamedVersion(*title) == 0 && title->last_version() != 0;
  Json response = {{"name", title->name()},
                   {kFromField, title->rights().available_from_unix_s()},
                   {kUntilField, title->rights().available_until_unix_s()},
                   {"is_saved", GetNamedVersion(*title) != 0},
                   {"is_deleted", is_deleted},
                   {"deletion", nullptr}};
  // A backup compares these with its copy before it drops that.
  if (is_deleted)
    response["deletion"] = {{"title_id", FormatId(TitleId{title->title_id()})},
                            {"last_version", title->last_version()}};
  call.Reply(std::move(response));
  co_return {};
}

Task<> RightsRoutes::SetWindow(ApiCall call, uint64_t command) {
  const auto from_unix_s = GetBound(call, kFromField);
  if (!from_unix_s) co_return ForwardError(from_unix_s);
  const auto until_unix_s = GetBound(call, kUntilField);
  if (!until_unix_s) co_return ForwardError(until_unix_s);
  if (*until_unix_s != 0 && *until_unix_s <= *from_unix_s) {
    co_return MakeError(ErrorCode::kInvalidArgument, R"(the field "{}" is {}, which is not after "{}", {})",
                        kUntilField, *until_unix_s, kFromField, *from_unix_s);
  }
  const RightsEdit edit = [command, from = *from_unix_s, until = *until_unix_s](proto::TitleRecord& title) {
    proto::TitleRights& rights = *title.mutable_rights();
    const bool is_repetition = rights.available_from_unix_s() == from && rights.available_until_unix_s() == until;
    rights.set_available_from_unix_s(from);
    rights.set_available_until_unix_s(until);
    Result<> ordered = CheckCommandOrder(command, rights.command(), is_repetition);
    rights.set_command(command);
    return ordered;
  };
  co_return co_await ChangeRights(call.GetParameter("name"), command, /*is_window=*/true, edit);
}

Task<> RightsRoutes::RevokeStreams(std::string name, uint64_t command) {
  const RightsEdit edit = [this, command](proto::TitleRecord& title) -> Result<> {
    // A deleted title may still have viewers.
    if (title.last_version() == 0) return context_.store.ExplainMissingTitle(title.name());
    proto::TitleRights& rights = *title.mutable_rights();
    // A repetition has the same epoch, so it does not revoke the streams that have started since the first attempt.
    rights.set_revocation_epoch(std::max(rights.revocation_epoch(), MakeRevocationEpoch(command)));
    Result<> ordered = CheckCommandOrder(command, rights.command());
    rights.set_command(command);
    return ordered;
  };
  co_return co_await ChangeRights(std::move(name), command, /*is_window=*/false, edit);
}

Task<> RightsRoutes::ChangeRights(std::string name, uint64_t command, bool is_window, RightsEdit edit) {
  if (auto valid = ValidateTitleName(name); !valid) co_return valid;
  // That entry keeps the numbers of all commands for titles rising through a loss of etcd.
  const CatalogStore::StateEdit record_command = [this, name, command, is_window,
                                                  edit](CatalogStore::StateDraft& draft) {
    MergeStampEntry(*draft.state.mutable_stamp(), MakeStampEntry({proto::StampEntry::PREPARATION_REQUEST}, command));
    return is_window ? RecordPendingWindow(name, edit, draft.state) : Result<>();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, record_command);
  if (!result) co_return result;
  const CatalogStore::TitleEdit edit_title = [edit](CatalogStore::Draft& draft) { return edit(draft.title); };
  result = co_await CallAsync(&CatalogStore::UpdateNamedTitle, context_.store, name, /*prefers_exact_name=*/false,
                              edit_title);
  if (!result) co_return result;
  const proto::TitleRecord* stored = context_.store.FindByName(name);
  if (stored == nullptr || stored->rights().command() < command)
    co_return MakeError(ErrorCode::kUnavailable, "etcd was rolled back during the change of {}; retry",
                        QuoteText(name));
  const proto::TitleRecord title = *stored;
  // Lookups, listings and a group's next owner use the other head-ends' catalogs. Only the present owners must answer.
  std::vector<Task<>> refreshes;
  for (const proto::HeadendRecord& headend : context_.cluster.GetLiveHeadends()) {
    refreshes.push_back(
        CallRpc(context_.headend.rpc_client, headend.rpc_address(), proto::RefreshCatalogRequest(), kRefreshTimeout));
  }
  if (title.current_version() != 0) {
    result = co_await marker_sender_.StorePreparation(title);
  } else if (is_window) {
    // The edit is repeated because the title may have been deleted since its first run.
    result = co_await detector_.UpdateDurableState(record_command);
  }
  const Result<> enforced = co_await streams_.EnforceRights(title);
  // The stamp has the window of a title that is not saved. Only a copy has its revocation, which a restore may need.
  if (result && (title.current_version() != 0 || !is_window)) result = co_await copier_.CopyRights(title);
  for (const Task<>& refresh : refreshes) co_await refresh;
  co_return result ? enforced : result;
}

proto::TitleRecord RightsRoutes::CopyTitle(const std::string& name) const {
  if (const proto::TitleRecord* stored = context_.store.FindByName(name)) return *stored;
  proto::TitleRecord title;
  title.set_name(name);
  return title;
}

Result<> RightsRoutes::RecordPendingWindow(const std::string& name, const RightsEdit& edit,
                                           proto::CatalogState& state) const {
  if (auto complete = context_.CheckComplete(); !complete) return complete;
  proto::TitleRecord title = CopyTitle(name);
  if (title.current_version() != 0) return {};
  ApplyPendingWindow(state.stamp(), title);
  const Result<> edited = edit(title);
  return edited ? AddPendingWindow(title, state) : edited;
}

Task<> RightsRoutes::RestorePendingWindow(std::string name) {
  proto::TitleRecord title = CopyTitle(name);
  if (!ApplyPendingWindow(context_.store.state().stamp(), title)) co_return {};
  const CatalogStore::TitleEdit keep_draft = [](CatalogStore::Draft&) { return Result<>(); };
  co_return co_await CallAsync(&CatalogStore::UpdateNamedTitle, context_.store, name, /*prefers_exact_name=*/false,
                               keep_draft);
}

void RightsRoutes::ReconcilePendingWindows() {
  copier_.StartStep();
  if (reconciliations_.running_count() != 0) return;
  proto::CatalogState state = context_.store.state();
  for (const proto::StampEntry& entry : state.stamp().entries()) {
    if (IsPendingWindow(entry) && context_.store.FindByName(entry.name()) != nullptr) {
      reconciliations_.AddTask(RestorePendingWindow(entry.name()));
    }
  }
  const auto remove_windows = [this](proto::CatalogState& edited) {
    const auto find_title = [this](std::string_view name) { return context_.store.FindByName(name); };
    const auto needs_copy = [this](const auto& title) { return copier_.FindTargetGroup(title) != nullptr; };
    return context_.CheckComplete() &&
           RemoveObsoleteWindows(find_title, needs_copy, detector_.GetConfirmedSequence(), edited);
  };
  if (!remove_windows(state)) return;
  const CatalogStore::StateEdit edit = [remove_windows](CatalogStore::StateDraft& draft) {
    remove_windows(draft.state);
    return Result<>();
  };
  reconciliations_.AddTask(CallAsync(&CatalogStore::UpdateState, context_.store, edit));
}

}  // namespace stripecast
