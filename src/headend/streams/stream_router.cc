#include "headend/streams/stream_router.h"

#include <algorithm>
#include <bit>

#include "headend/streams/replica_choice.h"
#include "headend/streams/stream_id.h"
#include "protocol/ticket_renditions.h"

namespace stripecast {
namespace {

constexpr Duration kOperationTimeout = 5s;
constexpr Duration kReplicaTimeout = 1s;
// Loads of other owners' groups are up to a second old. Jitter keeps that second's admissions from all choosing one of
// several groups with about equal loads.
constexpr double kLoadJitter = 0.05;

bool IsCurrentVersion(const CatalogView& catalog, const proto::Ticket& ticket) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  return title != nullptr && FindCurrentVersion(*title) != nullptr &&
         title->current_version() == ticket.title_version();
}

}  // namespace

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
};

StreamRouter::StreamRouter(StreamContext context, proto::Topology topology, Executor execute_locally)
    : context_(context), topology_(topology), execute_locally_(std::move(execute_locally)) {}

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
  if (view->is_owned) return execute_locally_(std::move(operation), std::move(done));
  const bool has_alternative = operation.kind() == proto::StreamOperation::SYNCHRONIZE ||
                               (operation.kind() == proto::StreamOperation::RESERVE && !operation.is_last_replica());
  context_.rpc_client.Call<proto::StreamRecord>(view->config.owner().rpc_address(), operation,
                                                has_alternative ? kReplicaTimeout : kOperationTimeout,
                                                lifetime_.Bind(std::move(done)));
}

double StreamRouter::GetLoadScore(GroupIndex group) const {
  const GroupView* view = context_.cluster.FindGroup(group);
  if (view == nullptr || !view->admission.is_admitting() || std::popcount(view->GetFaultySlots()) > 1) return 2;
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
  ticket.set_topology(topology_);
  ticket.set_has_prefix_xor(ticket.has_prefix_xor() && !context_.options.IsBaseline());
  ticket.set_has_look_ahead(ticket.has_prefix_xor() && context_.options.look_ahead);
  ticket.set_admission_unix_us(context_.loop.GetWallTime().time_since_epoch() / 1us);

  auto candidates = ListCandidateTickets(*title, ticket, std::bind_front(&StreamRouter::GetLoadScore, this));
  if (!may_downgrade) {
    std::erase_if(candidates,
                  [&](const proto::Ticket& candidate) { return candidate.rendition() != ticket.rendition(); });
  }
  if (candidates.empty())
    return done(MakeError(ErrorCode::kUnavailable, "\"{}\" has no serving replica", title->name()));
  const uint32_t requested_rendition = candidates.front().rendition();
  TryCandidates(std::make_unique<ReplicaSearch>(std::move(candidates), requested_rendition, std::move(record),
                                                std::nullopt, std::move(guard), std::move(done)));
}

void StreamRouter::TryCandidates(std::unique_ptr<ReplicaSearch> search) {
  proto::Ticket& ticket = *search->record.mutable_ticket();
  const uint64_t epoch = GetNextEpoch(ticket.resume_epoch(), context_.loop.GetWallTime());
  ticket = std::move(search->candidates.front());
  search->candidates.erase(search->candidates.begin());
  ticket.set_resume_epoch(epoch);
  if (ticket.start_epoch() == 0) ticket.set_start_epoch(epoch);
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

void StreamRouter::HandleReservationError(std::unique_ptr<ReplicaSearch> search, const Error& error) {
  if (error.code == ErrorCode::kPermissionDenied) return search->done(std::unexpected(error));
  const GroupIndex group = search->record.ticket().group();
  if (error.code == ErrorCode::kResourceExhausted) {
    search->refusal = error;
  } else {
    std::erase_if(search->candidates, [group](const proto::Ticket& candidate) { return candidate.group() == group; });
  }
  if (search->candidates.empty()) return search->done(std::unexpected(search->refusal.value_or(error)));
  TryCandidates(std::move(search));
}

void StreamRouter::SynchronizeGroups(const proto::StreamRecord& record, RecordCompletion done) {
  struct Progress {
    Result<proto::StreamRecord> result;
    size_t pending_count = 0;
    RecordCompletion done;
  };
  const std::set<GroupIndex> groups = ListSecondaryGroups(record.ticket());
  if (groups.empty()) return done(record);
  const auto progress = std::make_shared<Progress>(record, groups.size(), std::move(done));
  proto::StreamOperation operation;
  operation.set_kind(proto::StreamOperation::SYNCHRONIZE);
  *operation.mutable_record() = record;
  for (const GroupIndex group : groups) {
    SendOperation(group, operation, [progress, group](const Result<proto::StreamRecord>& stored) {
      Result<proto::StreamRecord>& result = progress->result;
      if (result && !stored && result->is_revoked()) result = stored;
      if (result && !(stored && HasReservation(*stored, group))) {
        auto& renditions = *result->mutable_ticket()->mutable_lower_renditions();
        renditions.erase(std::remove_if(renditions.begin(), renditions.end(),
                                        [group](const auto& covered) { return covered.group() == group; }),
                         renditions.end());
      }
      if (--progress->pending_count == 0) progress->done(std::move(result));
    });
  }
}

}  // namespace stripecast
