#include "headend/streams/rights_enforcer.h"

#include "base/task_completion.h"
#include "headend/accounts/account_streams.h"
#include "headend/catalog/title_rights.h"
#include "io/loop_tasks.h"
#include "protocol/gateway_lease.h"

namespace stripecast {
namespace {

constexpr Duration kRoundInterval = 1s;
// The operations share the owner's queue with resumes.
constexpr size_t kBatchSize = 256;
// A node that has missed a release learns it with its next peer lease, or else stops serving when its leases end.
constexpr Duration kReleaseRetention = 3 * kGatewayLeaseDuration;

}  // namespace

Task<> ConfirmWindow(StreamContext context, TitleId id) {
  const auto check_window = [&] {
    const proto::TitleRecord* title = context.catalog.FindById(id);
    return title == nullptr ? Result<>() : CheckWindow(*title, context.loop.GetWallTime());
  };
  if (check_window()) co_return {};
  // A refusal ends the viewer, and the window may just have been extended.
  co_await CallAsync(&CatalogView::Refresh, context.catalog);
  co_return check_window();
}

bool IsUnderTitleRevocation(const CatalogView& catalog, const proto::StreamRecord& record) {
  return IsRevokedWithTitle(catalog.FindById(TitleId{record.ticket().title_id()}), GetMinRevocationEpoch(record));
}

bool HasAccessEnded(StreamContext context, const proto::StreamRecord& record) {
  const proto::TitleRecord* title = context.catalog.FindById(TitleId{record.ticket().title_id()});
  const WallTime now = context.loop.GetWallTime();
  return !CheckHardEnd(record.ticket().end_unix_s(), now) || (title != nullptr && !CheckWindow(*title, now)) ||
         IsUnderTitleRevocation(context.catalog, record);
}

void AddWindowEnd(const CatalogView& catalog, proto::StreamRecord& record) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{record.ticket().title_id()});
  if (title == nullptr || title->rights().command() < record.rights_command()) return;
  record.set_rights_command(title->rights().command());
  record.set_window_end_unix_s(title->rights().available_until_unix_s());
}

void RightsEnforcer::EnforceRights(TitleId id, RecordCompletion done) {
  requests_.AddTask(ReportCompletion(RefreshAndEndStreams(id), std::move(done)));
}

Task<> RightsEnforcer::RunRounds() {
  while (true) {
    co_await SleepFor(context_.loop, kRoundInterval);
    if (!admission_.IsRecovered()) continue;
    const auto has_ended = [now = context_.loop.GetWallTime()](const Reservation& reservation) {
      return !CheckHardEnd(reservation.end_unix_s, now);
    };
    for (const StreamId id : admission_.table().ListStreams(has_ended)) ReleaseStream(id);
    while (!recent_releases_.empty() && context_.loop.Now() - recent_releases_.front().time > kReleaseRetention)
      recent_releases_.pop_front();
    std::set<TitleId> ids;
    for (const auto& [replica, usage] : admission_.table().replicas()) {
      const proto::TitleRecord* title = context_.catalog.FindByReplica(replica);
      if (title != nullptr && title->has_rights()) ids.insert(TitleId{title->title_id()});
    }
    for (const TitleId id : ids) co_await EndStreams(id);
  }
}

Task<proto::StreamRecord> RightsEnforcer::RefreshAndEndStreams(TitleId id) {
  Result<> result = co_await CallAsync(&CatalogView::Refresh, context_.catalog);
  if (result) result = co_await EndStreams(id);
  // A later owner may have admitted streams that this one does not know.
  if (result && !admission_.HasLease())
    result = MakeError(ErrorCode::kUnavailable, "too few nodes of group {} answer its owner; retry", group_);
  co_return result ? Result<proto::StreamRecord>() : ForwardError(result);
}

Task<> RightsEnforcer::EndStreams(TitleId id) {
  const proto::TitleRecord* title = context_.catalog.FindById(id);
  if (title == nullptr) co_return {};
  const bool is_closed = !CheckWindow(*title, context_.loop.GetWallTime());
  const uint64_t revocation_epoch = title->rights().revocation_epoch();
  const bool has_new_revocation = revocation_epoch > enforced_epochs_[id];
  if (!is_closed && !has_new_revocation) co_return {};
  std::vector<StreamId> stream_ids = admission_.table().ListStreams(
      [title](const Reservation& reservation) { return FindReplica(*title, reservation.replica.id) != nullptr; });
  for (const Release& release : recent_releases_) {
    if (has_new_revocation && FindReplica(*title, release.replica_id) != nullptr)
      stream_ids.push_back(release.stream_id);
  }

  Result<> result;
  for (size_t index = 0; has_new_revocation && index < stream_ids.size();) {
    TaskGroup batch;
    for (const size_t end = std::min(index + kBatchSize, stream_ids.size()); index < end; ++index)
      batch.AddTask(ReconcileStream(stream_ids[index]));
    const Result<> reconciled = co_await batch.WaitForResult();
    if (!reconciled) result = reconciled;
  }
  if (result) enforced_epochs_[id] = std::max(enforced_epochs_[id], revocation_epoch);
  for (const StreamId stream_id : stream_ids) {
    if (is_closed) ReleaseStream(stream_id);
  }
  co_return result;
}

void RightsEnforcer::ReleaseStream(StreamId id) {
  const Reservation* reservation = admission_.FindReservation(id);
  if (reservation == nullptr) return;
  recent_releases_.push_back({context_.loop.Now(), id, reservation->replica.id});
  admission_.ReleaseStream(id, UINT64_MAX);
}

Task<> RightsEnforcer::ReconcileStream(StreamId id) {
  proto::StreamOperation operation;
  operation.set_group(group_);
  operation.set_stream_id(std::to_underlying(id));
  operation.mutable_reconcile();
  const auto record = co_await CallAsync<proto::StreamRecord>(execute_, std::move(operation));
  // An admission that has not stored its record yet checks the rights afterwards.
  co_return record || record.error().code == ErrorCode::kNotFound ? Result<>() : ForwardError(record);
}

}  // namespace stripecast
