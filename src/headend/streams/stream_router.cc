#include "headend/streams/stream_router.h"

#include <algorithm>
#include <bit>

#include "auth/ticket_renditions.h"
#include "headend/admission/replica_choice.h"
#include "headend/admission/track_choice.h"
#include "headend/streams/stream_id.h"
#include "protocol/catalog.pb.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

constexpr Duration kOperationTimeout = 5s;
constexpr Duration kReplicaTimeout = 1s;
// A request asks for no further copy after this time, so that it ends within kOperationTimeout.
constexpr Duration kMaxCopyWait = 2s;
// Loads of other owners' groups are up to a second old. Jitter keeps that second's admissions from all choosing one of
// several groups with about equal loads.
constexpr double kLoadJitter = 0.05;
constexpr size_t kPreferredGroupCount = 3;
// A change of owner, and the first reports after a start, take less time.
constexpr Duration kMinOutageDuration = 3s;
// After a loss of etcd, each group that is up has registered again by then.
constexpr Duration kMaxRestoreDuration = 10s;
constexpr Duration kSampleInterval = 500ms;
// The streams that a group sheds move away. Its utilization is then low, and its nodes have too little work to measure
// whether the shortfall has ended, so it is tried after the other groups for this long.
constexpr Duration kShortfallPenaltyDuration = 60s;

bool IsShedding(const GroupView& group) {
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    if (group.slots[slot].status.delivery().has_shed_admission_unix_us() && !HasSlot(group.GetFaultySlots(), slot))
      return true;
  }
  return false;
}

// `title` must have a current version.
bool LacksRendition(const proto::TitleRecord& title) {
  return std::ranges::any_of(ListCurrentParts(*FindCurrentVersion(title)),
                             [&title](uint32_t part) { return ListServingReplicas(title, part).empty(); });
}

void KeepRendition(uint32_t rendition, std::vector<proto::Ticket>& candidates) {
  std::erase_if(candidates, [rendition](const proto::Ticket& candidate) { return candidate.rendition() != rendition; });
}

// A player may request anything that its playlists name.
bool CoversAll(const proto::Ticket& ticket, const proto::Ticket& origin) {
  const auto is_covered = [&](const proto::CoveredRendition& lower) {
    return !IsAdaptive(origin) || SelectRendition(ticket, lower.rendition()).has_value();
  };
  return ticket.track_mask() == origin.track_mask() && std::ranges::all_of(origin.lower_renditions(), is_covered);
}

bool IsCurrentVersion(const CatalogView& catalog, const proto::Ticket& ticket) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  return title != nullptr && FindCurrentVersion(*title) != nullptr &&
         title->current_version() == ticket.title_version();
}

bool IsReplicaServing(const CatalogView& catalog, ReplicaId id) {
  const proto::TitleRecord* title = catalog.FindByReplica(id);
  const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, id);
  return replica != nullptr && TakesStreams(*replica);
}

}  // namespace

bool AreReplicasServing(const CatalogView& catalog, const proto::Ticket& ticket) {
  const auto is_usable = [&](const auto& covered) {
    return IsReplicaServing(catalog, ReplicaId{covered.replica_id()});
  };
  const auto is_serving = [](const proto::ReplicaRecord* replica) {
    return replica != nullptr && TakesStreams(*replica);
  };
  return is_usable(ticket) && std::ranges::all_of(ticket.lower_renditions(), is_usable) &&
         std::ranges::all_of(ListTrackReplicas(*catalog.FindByReplica(ReplicaId{ticket.replica_id()}), ticket),
                             is_serving);
}

bool HasOtherReadableCopy(const ClusterView& cluster, const proto::TitleRecord& title, GroupIndex group) {
  return std::ranges::any_of(title.replicas(), [&](const proto::ReplicaRecord& replica) {
    const GroupView* view = cluster.FindGroup(replica.info().group());
    return IsServing(replica) && replica.info().group() != group && view != nullptr && view->IsReadable();
  });
}

bool IsVersionReplaced(const CatalogView& catalog, const proto::Ticket& ticket) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  return title != nullptr && title->current_version() > ticket.title_version();
}

bool IsReplacedSince(const CatalogView& catalog, const proto::Ticket& ticket, const Error& error) {
  return error.code == ErrorCode::kNotFound && IsVersionReplaced(catalog, ticket);
}

uint64_t GetNextEpoch(uint64_t epoch, WallTime now) {
  return std::max<uint64_t>(epoch + 1, now.time_since_epoch().count());
}

StreamRouter::StreamRouter(StreamContext context, const PeerMonitor& peers, const GroupClaims& claims,
                           proto::Topology topology, Executor execute_locally)
    : context_(context),
      peers_(peers),
      claims_(claims),
      topology_(topology),
      execute_locally_(std::move(execute_locally)),
      sample_timer_(context.loop.CreateTimer([this] { SampleGroupHealth(); })) {
  sample_timer_->StartAfter(kSampleInterval);
}

void StreamRouter::SampleGroupHealth() {
  sample_timer_->StartAfter(kSampleInterval);
  incomplete_duration_ = context_.catalog.CheckComplete() ? Duration() : incomplete_duration_ + kSampleInterval;
  auto previous_durations = std::exchange(outage_durations_, {});
  const TimePoint now = context_.loop.Now();
  std::erase_if(penalty_end_times_, [now](const auto& entry) { return entry.second <= now; });
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (IsShedding(group)) penalty_end_times_[index] = now + kShortfallPenaltyDuration;
    if (!group.IsReadable()) outage_durations_[index] = previous_durations[index] + kSampleInterval;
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

Task<> StreamRouter::ConfirmCatalog() {
  const Result<> refreshed = co_await CallAsync(&CatalogView::Refresh, context_.catalog);
  if (!refreshed) co_return refreshed;
  if (!context_.cluster.IsLoaded()) co_return MakeError(ErrorCode::kUnavailable, "the head-end is starting");
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (context_.catalog.IsGroupRestored(group.config.group_id())) continue;
    co_return MakeError(ErrorCode::kUnavailable, "the catalog has not read the markers of group {} yet", index);
  }
  co_return context_.catalog.CheckComplete();
}

Task<> StreamRouter::ConfirmGroup(GroupIndex group) {
  if (IsGroupKnown(context_.cluster, group)) co_return {};
  co_return co_await ConfirmCatalog();
}

Task<proto::StreamRecord> StreamRouter::SendOperation(GroupIndex group, Operation operation) {
  const Result<> confirmed = co_await ConfirmGroup(group);
  if (!confirmed) co_return ForwardError(confirmed);
  const GroupView* view = ResolveGroup(context_.cluster, group);
  if (view == nullptr || view->config.owner().rpc_address().empty())
    co_return MakeError(ErrorCode::kUnavailable, "group {} has no known owner", group);
  operation.set_group(view->config.group());
  if (view->is_owned || claims_.IsHeld(operation.group()))
    co_return co_await CallAsync<proto::StreamRecord>(execute_locally_, std::move(operation));
  const bool has_alternative = operation.has_reserve() && !operation.reserve().is_last_replica();
  std::string address = claims_.GetHolderAddress(view->config);
  if (peers_.IsUnreachable(address)) {
    const int slot_count = view->config.slots_size();
    auto slot = static_cast<int>(context_.loop.GenerateRandom() % slot_count);
    for (int step = 1; step < slot_count && HasSlot(view->suspected_slots, slot); ++step)
      slot = (slot + 1) % slot_count;
    address = view->config.slots(slot).internal_address();
  }
  const auto call_owner = [&](RecordCompletion done) {
    context_.rpc_client.Call<proto::StreamRecord>(
        address, operation, has_alternative ? kReplicaTimeout : kOperationTimeout, std::move(done));
  };
  co_return co_await CallAsync<proto::StreamRecord>(call_owner);
}

double StreamRouter::GetLoadScore(GroupIndex group) const {
  const GroupView* view = context_.cluster.FindGroup(group);
  if (view == nullptr || !view->admission.is_admitting() || !view->IsReadable()) return 3;
  const double jitter = kLoadJitter * static_cast<double>(context_.loop.GenerateRandom()) * 0x1p-64;
  return view->admission.utilization() + jitter + (penalty_end_times_.contains(group) ? 1 : 0);
}

Task<StreamRouter::Candidates> StreamRouter::ListCandidates(proto::StreamRecord record, bool may_downgrade,
                                                            bool may_be_partial) {
  proto::Ticket& ticket = *record.mutable_ticket();
  const TitleId title_id{ticket.title_id()};
  // The head-end that took the request may have a later catalog.
  Result<> confirmed;
  if (!IsCurrentVersion(context_.catalog, ticket)) confirmed = co_await ConfirmCatalog();
  if (!IsCurrentVersion(context_.catalog, ticket)) {
    if (!confirmed) co_return ForwardError(confirmed);
    co_return MakeError(ErrorCode::kNotFound, "title {} was deleted or replaced", FormatId(title_id));
  }
  const proto::TitleRecord& title = *context_.catalog.FindById(title_id);
  if (IsAdaptive(ticket) && LacksRendition(title) && IsCatalogBeingRestored())
    co_return MakeError(ErrorCode::kUnavailable, "a rendition of \"{}\" is being restored to the catalog; retry",
                        title.name());
  if (const auto checked = CheckTracksRemain(*FindCurrentVersion(title), ticket); !checked)
    co_return ForwardError(checked);
  if (const auto checked = CheckMaxHeight(*FindCurrentVersion(title), ticket); !checked)
    co_return ForwardError(checked);
  ticket.set_topology(topology_);
  ticket.set_has_prefix_xor(ticket.has_prefix_xor() && !context_.options.IsBaseline());
  ticket.set_admission_unix_us(context_.loop.GetWallTime().time_since_epoch() / 1us);
  GroupLoads loads;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const GroupIndex group = replica.info().group();
    if (TakesStreams(replica) && !loads.contains(group)) loads[group] = GetLoadScore(group);
  }
  Candidates candidates{.is_partial = may_be_partial && loads.size() > kPreferredGroupCount};
  for (const auto& [group, load] : loads) candidates.groups.push_back(group);
  if (candidates.is_partial) {
    std::vector<std::pair<GroupIndex, double>> lowest_loads(kPreferredGroupCount);
    const auto get_load = [](const auto& entry) { return entry.second; };
    std::ranges::partial_sort_copy(loads, lowest_loads, {}, get_load, get_load);
    candidates.tickets = ListCandidateTickets(title, record, GroupLoads(lowest_loads.begin(), lowest_loads.end()));
    KeepRendition(ticket.rendition(), candidates.tickets);
    if (!candidates.tickets.empty()) co_return candidates;
    candidates.is_partial = false;
  }
  candidates.tickets = ListCandidateTickets(title, record, loads);
  if (!may_downgrade) KeepRendition(ticket.rendition(), candidates.tickets);
  if (candidates.tickets.empty())
    co_return MakeError(ErrorCode::kUnavailable, "\"{}\" has no serving replica", title.name());
  co_return candidates;
}

Task<proto::StreamRecord> StreamRouter::ReserveOtherGroup(proto::StreamRecord record, EpochGuard guard) {
  const proto::Ticket& origin = record.ticket();
  Error error{ErrorCode::kUnavailable,
              fmt::format("stream {} cannot move from group {}: no other available group has its title version; start "
                          "the group's nodes, and keep more copies with `stripecast titles prepare --replicas`",
                          FormatId(GetStreamId(record)), origin.group())};
  if (!IsCurrentVersion(context_.catalog, origin)) co_return std::unexpected(error);
  const proto::TitleRecord& title = *context_.catalog.FindById(TitleId{origin.title_id()});
  const GroupView* origin_view = context_.cluster.FindGroup(origin.group());
  const bool has_left = record.viewer().move_origin().state() == proto::MoveOrigin::LEFT;
  const bool is_forced = has_left || origin_view == nullptr || !origin_view->IsReadable() || IsShedding(*origin_view);
  const bool has_other_copy = HasOtherReadableCopy(context_.cluster, title, origin.group());
  if (has_other_copy && !IsCatalogBeingRestored()) DropUnmovableTracks(title, is_forced, *record.mutable_ticket());
  const Result<> checked = CheckTracksRemain(*FindCurrentVersion(title), origin);
  if (!checked && has_other_copy && (has_left || IsLastingError(origin.group(), error)))
    co_return ForwardError(checked);
  const auto listed = co_await ListCandidates(record, /*may_downgrade=*/false, /*may_be_partial=*/true);
  if (!listed) co_return std::unexpected(error);
  Operation operation;
  proto::Ticket& ticket = *(*operation.mutable_reserve()->mutable_record() = record).mutable_ticket();
  for (const proto::Ticket& candidate : listed->tickets) {
    const GroupView* view = context_.cluster.FindGroup(candidate.group());
    if (candidate.group() == origin.group() || view == nullptr || !view->IsReadable() || !CoversAll(candidate, origin))
      continue;
    const uint64_t epoch = GetNextEpoch(ticket.resume_epoch(), context_.loop.GetWallTime());
    ticket = candidate;
    ticket.set_resume_epoch(epoch);
    const Result<> guarded = co_await guard(ticket);
    if (!guarded) co_return ForwardError(guarded);
    auto reserved = co_await SendOperation(ticket.group(), operation);
    if (reserved || reserved.error().code == ErrorCode::kPermissionDenied) co_return reserved;
    if (error.code == ErrorCode::kResourceExhausted) continue;
    error = std::move(reserved.error());
    if (error.code != ErrorCode::kResourceExhausted) error.code = ErrorCode::kUnavailable;
  }
  co_return std::unexpected(error);
}

Task<proto::StreamRecord> StreamRouter::ReserveStream(proto::StreamRecord record, bool may_downgrade,
                                                      EpochGuard guard) {
  auto listed = co_await ListCandidates(record, may_downgrade, /*may_be_partial=*/true);
  if (!listed) co_return ForwardError(listed);
  std::vector<proto::Ticket> candidates = std::move(listed->tickets);
  const uint32_t highest_rendition = candidates.front().rendition();
  Operation operation;
  proto::Ticket& ticket = *(*operation.mutable_reserve()->mutable_record() = record).mutable_ticket();
  std::optional<Error> refusal;
  std::vector<GroupIndex> link_limited_groups;
  const TimePoint copy_deadline = context_.loop.Now() + kMaxCopyWait;
  while (true) {
    // 1. Try the next candidate, with an epoch above those of the earlier ones.
    const uint64_t epoch = GetNextEpoch(ticket.resume_epoch(), context_.loop.GetWallTime());
    ticket = std::move(candidates.front());
    candidates.erase(candidates.begin());
    ticket.set_resume_epoch(epoch);
    Result<> guarded;
    if (guard) guarded = co_await guard(ticket);
    if (!guarded) co_return ForwardError(guarded);
    operation.mutable_reserve()->set_is_last_replica(
        !listed->is_partial && ticket.rendition() == highest_rendition &&
        (candidates.empty() || candidates.front().rendition() != highest_rendition));
    auto reserved = co_await SendOperation(ticket.group(), operation);
    if (reserved || reserved.error().code == ErrorCode::kPermissionDenied) co_return reserved;

    // 2. If the owner has a later catalog, choose again from that.
    Error& error = reserved.error();
    if (error.code == ErrorCode::kReplicaWithdrawn) {
      co_await CallAsync(&CatalogView::Refresh, context_.catalog);
      record.mutable_ticket()->set_resume_epoch(epoch);
      if (!AreReplicasServing(context_.catalog, ticket))
        co_return co_await ReserveStream(std::move(record), may_downgrade, std::move(guard));
      error.code = ErrorCode::kUnavailable;
    }

    // 3. Consider all groups from now on, and drop the candidates that the error rules out.
    if (listed->is_partial) {
      listed = co_await ListCandidates(record, may_downgrade, /*may_be_partial=*/false);
      if (!listed) co_return ForwardError(listed);
      candidates = std::move(listed->tickets);
    }
    if (error.code == ErrorCode::kResourceExhausted) {
      refusal = error;
      if (error.refusal && error.refusal->resource == Resource::kLink) link_limited_groups.push_back(ticket.group());
    } else {
      std::erase_if(candidates, [&](const proto::Ticket& candidate) { return candidate.group() == ticket.group(); });
    }
    // A playback keeps its renditions for the whole film, so only a lasting cause may cost it one.
    if (!IsLastingError(ticket.group(), error)) KeepRendition(ticket.rendition(), candidates);

    // 4. Before the stream is refused or gets a lower rendition, ask for a copy in another group.
    if (refusal && ticket.rendition() == highest_rendition && context_.loop.Now() < copy_deadline &&
        (candidates.empty() || candidates.front().rendition() != highest_rendition)) {
      const Result<> opened = co_await copy_requester_.RequestCopy(ticket, listed->groups, link_limited_groups);
      link_limited_groups.clear();
      if (opened) listed = co_await ListCandidates(record, may_downgrade, /*may_be_partial=*/false);
      if (!listed) co_return ForwardError(listed);
      if (opened) candidates = std::move(listed->tickets);
    }
    if (candidates.empty()) co_return std::unexpected(refusal.value_or(error));
  }
}

}  // namespace stripecast
