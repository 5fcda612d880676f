#include "headend/streams/stream_router.h"

#include <algorithm>
#include <bit>

#include "auth/ticket_renditions.h"
#include "headend/admission/replica_choice.h"
#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"
#include "protocol/catalog.pb.h"

namespace stripecast {
namespace {

constexpr Duration kOperationTimeout = 5s;
constexpr Duration kReplicaTimeout = 1s;
// Loads of other owners' groups are up to a second old. Jitter keeps that second's admissions from all choosing one of
// several groups with about equal loads.
constexpr double kLoadJitter = 0.05;
// A change of owner, and the first reports after a start, take less time.
constexpr Duration kMinOutageDuration = 3s;
// After a loss of etcd, each group that is up has registered again by then.
constexpr Duration kMaxRestoreDuration = 10s;
constexpr Duration kOutageSampleInterval = 500ms;
constexpr Duration kSynchronizationTimeout = 6s;
constexpr Duration kSynchronizationRetryDelay = 100ms;
// The owner that chooses the replicas reads a change of the catalog within these attempts.
constexpr int kMaxReplicaChangeCount = 4;
constexpr Duration kReplicaChangeInterval = 250ms;
// A ticket whose resume epoch is later than its reservation by more than this continues an earlier viewer's.
constexpr Duration kMaxReservationDuration = 5s;

// `title` must have a current version.
bool LacksRendition(const proto::TitleRecord& title) {
  return std::ranges::any_of(RankRenditions(*FindCurrentVersion(title)),
                             [&title](uint32_t rendition) { return ListServingReplicas(title, rendition).empty(); });
}

bool IsCurrentVersion(const CatalogView& catalog, const proto::Ticket& ticket) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  return title != nullptr && FindCurrentVersion(*title) != nullptr &&
         title->current_version() == ticket.title_version();
}

// Returns whether `granted` lacks a rendition of the new reservation `reserved` that has moved to another replica.
bool LacksMovedRendition(const CatalogView& catalog, const proto::Ticket& reserved, const proto::Ticket& granted) {
  const bool is_new =
      Duration(reserved.resume_epoch()) - Duration(reserved.admission_unix_us()) < kMaxReservationDuration;
  if (!reserved.is_adaptive() || !is_new || !IsCurrentVersion(catalog, reserved)) return false;
  const proto::TitleRecord& title = *catalog.FindById(TitleId{reserved.title_id()});
  return std::ranges::any_of(reserved.lower_renditions(), [&](const proto::CoveredRendition& covered) {
    return !SelectRendition(granted, covered.rendition()) &&
           !IsReplicaServing(catalog, ReplicaId{covered.replica_id()}) &&
           !ListServingReplicas(title, covered.rendition()).empty();
  });
}

}  // namespace

bool IsReplicaServing(const CatalogView& catalog, ReplicaId id) {
  const proto::TitleRecord* title = catalog.FindByReplica(id);
  const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, id);
  return replica != nullptr && IsServing(*replica);
}

bool AreReplicasServing(const CatalogView& catalog, const proto::Ticket& ticket, GroupIndex group) {
  const auto is_usable = [&](const auto& covered) {
    return covered.group() != group || IsReplicaServing(catalog, ReplicaId{covered.replica_id()});
  };
  return is_usable(ticket) && std::ranges::all_of(ticket.lower_renditions(), is_usable);
}

bool IsReplacedSince(const CatalogView& catalog, const proto::Ticket& ticket, const Error& error) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  return error.code == ErrorCode::kNotFound && title != nullptr && title->current_version() > ticket.title_version();
}

uint64_t GetNextEpoch(uint64_t epoch, WallTime now) {
  return std::max<uint64_t>(epoch + 1, now.time_since_epoch().count());
}

struct StreamRouter::ReplicaSearch {
  std::vector<proto::Ticket> candidates;
  uint32_t requested_rendition = 0;  // That of the very first candidate.
  proto::StreamRecord record;        // With the ticket of the current candidate.
  std::optional<Error> refusal;      // The answer for an earlier one.
  EpochGuard guard;
  RecordCompletion done;
  proto::Ticket requested_ticket;
  bool may_downgrade = false;
};

StreamRouter::StreamRouter(StreamContext context, const PeerMonitor& peers, const GroupClaims& claims,
                           proto::Topology topology, Executor execute_locally)
    : context_(context),
      peers_(peers),
      claims_(claims),
      topology_(topology),
      execute_locally_(std::move(execute_locally)),
      outage_timer_(context.loop.CreateTimer([this] { CountOutageDurations(); })) {
  outage_timer_->StartAfter(kOutageSampleInterval);
}

void StreamRouter::CountOutageDurations() {
  outage_timer_->StartAfter(kOutageSampleInterval);
  incomplete_duration_ = context_.catalog.CheckComplete() ? Duration() : incomplete_duration_ + kOutageSampleInterval;
  auto previous_durations = std::exchange(outage_durations_, {});
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.IsReadable()) outage_durations_[index] = previous_durations[index] + kOutageSampleInterval;
  }
}

bool StreamRouter::IsLastingError(GroupIndex group, const Error& error) const {
  if (error.code == ErrorCode::kResourceExhausted)
    return !error.refusal || (error.refusal->resource != Resource::kStartRate && !error.refusal->is_of_burst);
  const auto outage = outage_durations_.find(group);
  return outage != outage_durations_.end() && outage->second >= kMinOutageDuration;
}

bool StreamRouter::IsCatalogBeingRestored() const {
  if (context_.catalog.CheckComplete()) return false;
  const auto is_missing = [this](const auto& entry) {
    return !entry.is_removed() && context_.cluster.FindGroup(entry.group()) == nullptr;
  };
  const bool is_group_down =
      !outage_durations_.empty() || std::ranges::any_of(context_.cluster.GetCatalogStamp().groups(), is_missing);
  return incomplete_duration_ < kMaxRestoreDuration || !is_group_down;
}

void StreamRouter::ConfirmCatalog(Completion<> done) {
  context_.catalog.Refresh(lifetime_.Bind([this, done = std::move(done)](const Result<>& refreshed) mutable {
    if (!refreshed) return done(refreshed);
    if (!context_.cluster.IsLoaded()) return done(MakeError(ErrorCode::kUnavailable, "the head-end is starting"));
    for (const auto& [index, group] : context_.cluster.GetGroups()) {
      if (context_.catalog.IsGroupRestored(group.config.group_id())) continue;
      return done(MakeError(ErrorCode::kUnavailable, "the catalog has not read the markers of group {} yet", index));
    }
    done(context_.catalog.CheckComplete());
  }));
}

void StreamRouter::ConfirmGroup(GroupIndex group, Completion<> done) {
  if (IsGroupKnown(context_.cluster, group)) return done({});
  ConfirmCatalog(std::move(done));
}

void StreamRouter::SendOperation(GroupIndex group, proto::StreamOperation operation, RecordCompletion done) {
  ConfirmGroup(group, [this, group, operation = std::move(operation),
                       done = std::move(done)](const Result<>& confirmed) mutable {
    if (!confirmed) return done(ForwardError(confirmed));
    SendToOwner(group, std::move(operation), std::move(done));
  });
}

void StreamRouter::SendToOwner(GroupIndex group, proto::StreamOperation operation, RecordCompletion done) {
  const GroupView* view = ResolveGroup(context_.cluster, group);
  if (view == nullptr || view->config.owner().rpc_address().empty()) {
    return done(MakeError(ErrorCode::kUnavailable, "group {} has no known owner", group));
  }
  operation.set_group(view->config.group());
  if (view->is_owned || claims_.IsHeld(operation.group()))
    return execute_locally_(std::move(operation), std::move(done));
  const bool has_alternative = operation.kind() == proto::StreamOperation::SYNCHRONIZE ||
                               (operation.kind() == proto::StreamOperation::RESERVE && !operation.is_last_replica());
  std::string address = claims_.GetHolderAddress(view->config);
  if (peers_.IsUnreachable(address)) {
    const int slot_count = view->config.slots_size();
    auto slot = static_cast<int>(context_.loop.GenerateRandom() % slot_count);
    for (int step = 1; step < slot_count && HasSlot(view->suspected_slots, slot); ++step)
      slot = (slot + 1) % slot_count;
    address = view->config.slots(slot).internal_address();
  }
  context_.rpc_client.Call<proto::StreamRecord>(
      address, operation, has_alternative ? kReplicaTimeout : kOperationTimeout, lifetime_.Bind(std::move(done)));
}

double StreamRouter::GetLoadScore(GroupIndex group) const {
  const GroupView* view = context_.cluster.FindGroup(group);
  if (view == nullptr || !view->admission.is_admitting() || !view->IsReadable()) return 2;
  return view->admission.utilization() + (kLoadJitter * static_cast<double>(context_.loop.GenerateRandom()) * 0x1p-64);
}

void StreamRouter::ReserveStream(proto::StreamRecord record, bool may_downgrade, EpochGuard guard,
                                 RecordCompletion done) {
  proto::Ticket& ticket = *record.mutable_ticket();
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{ticket.title_id()});
  if (!IsCurrentVersion(context_.catalog, ticket)) {
    // The head-end that took the request may have a later catalog.
    return ConfirmCatalog(
        [this, record, may_downgrade, guard, done = std::move(done)](const Result<>& complete) mutable {
          if (IsCurrentVersion(context_.catalog, record.ticket()))
            return ReserveStream(std::move(record), may_downgrade, std::move(guard), std::move(done));
          if (!complete) return done(ForwardError(complete));
          done(MakeError(ErrorCode::kNotFound, "title {} was deleted or replaced",
                         FormatId(TitleId{record.ticket().title_id()})));
        });
  }
  if (ticket.is_adaptive() && LacksRendition(*title) && IsCatalogBeingRestored()) {
    return done(MakeError(ErrorCode::kUnavailable, "a rendition of \"{}\" is being restored to the catalog; retry",
                          title->name()));
  }
  ticket.set_topology(topology_);
  ticket.set_has_prefix_xor(ticket.has_prefix_xor() && !context_.options.IsBaseline());
  ticket.set_admission_unix_us(context_.loop.GetWallTime().time_since_epoch() / 1us);

  auto candidates = ListCandidateTickets(*title, ticket, std::bind_front(&StreamRouter::GetLoadScore, this));
  if (!may_downgrade) {
    std::erase_if(candidates,
                  [&](const proto::Ticket& candidate) { return candidate.rendition() != ticket.rendition(); });
  }
  if (candidates.empty())
    return done(MakeError(ErrorCode::kUnavailable, "\"{}\" has no serving replica", title->name()));
  const uint32_t requested_rendition = candidates.front().rendition();
  proto::Ticket requested_ticket = ticket;
  TryCandidates(std::make_unique<ReplicaSearch>(std::move(candidates), requested_rendition, std::move(record),
                                                std::nullopt, std::move(guard), std::move(done),
                                                std::move(requested_ticket), may_downgrade));
}

void StreamRouter::TryCandidates(std::unique_ptr<ReplicaSearch> search) {
  proto::Ticket& ticket = *search->record.mutable_ticket();
  const uint64_t epoch = GetNextEpoch(ticket.resume_epoch(), context_.loop.GetWallTime());
  ticket = std::move(search->candidates.front());
  search->candidates.erase(search->candidates.begin());
  ticket.set_resume_epoch(epoch);
  if (!search->guard) return SendReservation(std::move(search));
  const EpochGuard guard = search->guard;
  guard(proto::Ticket(ticket), [this, search = std::move(search)](const Result<>& guarded) mutable {
    guarded ? SendReservation(std::move(search)) : search->done(ForwardError(guarded));
  });
}

void StreamRouter::SendReservation(std::unique_ptr<ReplicaSearch> search) {
  proto::StreamOperation operation;
  operation.set_kind(proto::StreamOperation::RESERVE);
  *operation.mutable_record() = search->record;
  const uint32_t rendition = search->record.ticket().rendition();
  operation.set_is_last_replica(rendition == search->requested_rendition &&
                                (search->candidates.empty() || search->candidates.front().rendition() != rendition));
  const GroupIndex group = search->record.ticket().group();
  SendOperation(
      group, std::move(operation), [this, search = std::move(search)](Result<proto::StreamRecord> reserved) mutable {
        reserved ? search->done(std::move(reserved)) : HandleReservationError(std::move(search), reserved.error());
      });
}

void StreamRouter::RestartSearch(std::unique_ptr<ReplicaSearch> search, const Error& error) {
  context_.catalog.Refresh(lifetime_.Bind([this, search = std::move(search), error](const Result<>&) mutable {
    proto::Ticket& ticket = *search->record.mutable_ticket();
    if (AreReplicasServing(context_.catalog, ticket, ticket.group())) {
      return HandleReservationError(std::move(search), {ErrorCode::kUnavailable, error.message});
    }
    search->requested_ticket.set_resume_epoch(ticket.resume_epoch());
    ticket = std::move(search->requested_ticket);
    ReserveStream(std::move(search->record), search->may_downgrade, std::move(search->guard), std::move(search->done));
  }));
}

void StreamRouter::HandleReservationError(std::unique_ptr<ReplicaSearch> search, const Error& error) {
  if (error.code == ErrorCode::kFailedPrecondition) return RestartSearch(std::move(search), error);
  if (error.code == ErrorCode::kPermissionDenied) return search->done(std::unexpected(error));
  const GroupIndex group = search->record.ticket().group();
  if (error.code == ErrorCode::kResourceExhausted) {
    search->refusal = error;
  } else {
    std::erase_if(search->candidates, [group](const proto::Ticket& candidate) { return candidate.group() == group; });
  }
  // A playback keeps its renditions for the whole film, so only a lasting cause may cost it one.
  if (!IsLastingError(group, error)) {
    const uint32_t rendition = search->record.ticket().rendition();
    std::erase_if(search->candidates,
                  [rendition](const auto& candidate) { return candidate.rendition() != rendition; });
  }
  if (search->candidates.empty()) return search->done(std::unexpected(search->refusal.value_or(error)));
  TryCandidates(std::move(search));
}

void StreamRouter::SynchronizeGroups(const proto::StreamRecord& record, RecordCompletion done) {
  if (ListSecondaryGroups(record.ticket()).empty()) return done(record);
  synchronizations_.AddTask(RunSynchronization(record, std::move(done)));
}

Task<> StreamRouter::RunSynchronization(proto::StreamRecord record, RecordCompletion done) {
  std::map<GroupIndex, Task<bool>> tasks;
  for (const GroupIndex group : ListSecondaryGroups(record.ticket()))
    tasks.emplace(group, SynchronizeGroup(group, record));
  Result<> result;
  for (const auto& [group, task] : tasks) {
    const Result<bool> has_reservation = co_await task;
    if (!has_reservation) result = ForwardError(has_reservation);
    if (has_reservation.value_or(true)) continue;
    auto& renditions = *record.mutable_ticket()->mutable_lower_renditions();
    const auto is_in_group = [index = group](const auto& covered) { return covered.group() == index; };
    renditions.erase(std::remove_if(renditions.begin(), renditions.end(), is_in_group), renditions.end());
  }
  done(result ? Result<proto::StreamRecord>(std::move(record)) : ForwardError(result));
  co_return {};
}

void StreamRouter::SynchronizeStart(const proto::StreamRecord& record, RecordCompletion done) {
  if (ListSecondaryGroups(record.ticket()).empty()) return done(record);
  synchronizations_.AddTask(RunStartSynchronization(record, std::move(done)));
}

Task<> StreamRouter::RunStartSynchronization(proto::StreamRecord record, RecordCompletion done) {
  Result<proto::StreamRecord> result;
  for (int change_count = 0;; ++change_count) {
    result = co_await CallAsync<proto::StreamRecord>(&StreamRouter::SynchronizeGroups, this, record);
    if (!result || record.sequence() > 0 || change_count == kMaxReplicaChangeCount ||
        !LacksMovedRendition(context_.catalog, record.ticket(), result->ticket())) {
      break;
    }
    if (change_count > 0) co_await SleepFor(context_.loop, kReplicaChangeInterval);
    proto::StreamOperation operation;
    operation.set_kind(proto::StreamOperation::RENEW);
    operation.set_needs_new_replicas(true);
    operation.mutable_record()->mutable_ticket()->set_stream_id(record.ticket().stream_id());
    operation.mutable_record()->mutable_ticket()->set_resume_epoch(record.ticket().resume_epoch());
    const GroupIndex home_group = GetHomeGroup(GetStreamId(record));
    result = co_await CallAsync<proto::StreamRecord>(&StreamRouter::SendOperation, this, home_group, operation);
    if (!result) break;
    record = *result;
  }
  done(std::move(result));
  co_return {};
}

Task<bool> StreamRouter::SynchronizeGroup(GroupIndex group, proto::StreamRecord record) {
  proto::StreamOperation operation;
  operation.set_kind(proto::StreamOperation::SYNCHRONIZE);
  *operation.mutable_record() = record;
  const TimePoint deadline = context_.loop.Now() + kSynchronizationTimeout;
  while (true) {
    const auto stored = co_await CallAsync<proto::StreamRecord>(&StreamRouter::SendOperation, this, group, operation);
    if (stored) co_return HasReservation(*stored, group);
    if (record.is_revoked() || stored.error().code == ErrorCode::kPermissionDenied) co_return ForwardError(stored);
    // An earlier viewer's reservation may cover renditions that this one does not use.
    if (!record.ticket().is_adaptive() || IsLastingError(group, stored.error())) co_return false;
    const bool is_late = context_.loop.Now() >= deadline;
    // A group that has the reservation keeps a retiring replica for it, so only its own answer settles that.
    const bool has_answered = stored.error().code == ErrorCode::kFailedPrecondition;
    const bool is_withdrawn =
        !AreReplicasServing(context_.catalog, record.ticket(), group) && !IsCatalogBeingRestored();
    if ((has_answered || is_late) && is_withdrawn) co_return false;
    if (is_late && has_answered) co_return MakeError(ErrorCode::kUnavailable, "{}", stored.error().message);
    if (is_late) co_return ForwardError(stored);
    co_await SleepFor(context_.loop, kSynchronizationRetryDelay);
  }
}

}  // namespace stripecast
