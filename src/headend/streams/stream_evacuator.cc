#include "headend/streams/stream_evacuator.h"

#include <spdlog/spdlog.h>

#include "headend/accounts/shard_table.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRoundInterval = 100ms;
// A move costs its destination as much as a start. That group refuses more than it has CPU time for.
constexpr size_t kMaxUrgentMoveCount = 128;
constexpr size_t kMaxDrainMoveCount = 8;
constexpr Duration kRetryDelay = 1s;

// Returns the admission time after which the streams of `group` are not served in time.
int64_t GetAdmissionCutoff(const GroupView& group) {
  if (!group.CanTolerate(GetFailedSlots(group))) return std::numeric_limits<int64_t>::min();
  int64_t cutoff = std::numeric_limits<int64_t>::max();
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    const proto::DeliveryStatus& status = group.slots[slot].status.delivery();
    if (status.has_shed_admission_unix_us() && !HasSlot(group.GetFaultySlots(), slot))
      cutoff = std::min(cutoff, status.shed_admission_unix_us());
  }
  return cutoff;
}

// Returns whether a drain waits for the streams of `replica`. A withdrawn partial replica never completes, so its
// streams also keep its source from being erased.
bool IsDrained(const StreamContext& context, const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  const auto is_draining = [&](const proto::ReplicaRecord& other) {
    const GroupView* group = context.cluster.FindGroup(other.info().group());
    return group != nullptr && group->config.is_draining();
  };
  if (!IsWithdrawn(replica)) return IsRetiring(replica) && is_draining(replica);
  const proto::ReplicaRecord* source = FindReplica(title, ReplicaId{replica.write().feed().source_replica_id()});
  return is_draining(replica) || (source != nullptr && IsRetiring(*source) && is_draining(*source));
}

}  // namespace

Task<> StreamEvacuator::RunRounds() {
  while (true) {
    co_await SleepFor(context_.loop, kRoundInterval);
    std::erase_if(retry_times_, [this](const auto& entry) { return entry.second <= context_.loop.Now(); });
    if (!admission_.IsRecovered() || !IsGroupWritable(context_.cluster, group_)) continue;
    UpdateCutoff();
    for (const Candidate& candidate : ListCandidates()) {
      if (moving_ids_.size() < (candidate.is_urgent ? kMaxUrgentMoveCount : kMaxDrainMoveCount) &&
          moving_ids_.insert(candidate.id).second) {
        moves_.AddTask(MoveStream(candidate));
      }
    }
  }
}

void StreamEvacuator::UpdateCutoff() {
  const int64_t cutoff = GetAdmissionCutoff(*context_.cluster.FindGroup(group_));
  const int64_t previous_cutoff = std::exchange(reported_cutoff_, cutoff);
  if (cutoff > previous_cutoff) move_cutoff_ = cutoff;
  if (cutoff >= previous_cutoff) return;
  move_cutoff_ = std::min(move_cutoff_, cutoff);
  std::vector<int64_t> retained_times;
  admission_.table().VisitReservations([&](StreamId /*id*/, const Reservation& reservation) {
    if (reservation.admission_unix_us <= cutoff) retained_times.push_back(reservation.admission_unix_us);
  });
  const auto shed_count = static_cast<ptrdiff_t>(admission_.table().size() - retained_times.size());
  const ptrdiff_t margin_count = std::min(shed_count, std::ssize(retained_times) / 2);
  if (margin_count == 0) return;
  const auto first_moved = retained_times.end() - margin_count;
  std::ranges::nth_element(retained_times, first_moved);
  move_cutoff_ = std::min(move_cutoff_, *first_moved - 1);
}

std::vector<StreamEvacuator::Candidate> StreamEvacuator::ListCandidates() const {
  const auto is_draining = [](const auto& entry) { return entry.second.config.is_draining(); };
  if (move_cutoff_ == std::numeric_limits<int64_t>::max() &&
      std::ranges::none_of(context_.cluster.GetGroups(), is_draining))
    return {};
  std::map<ReplicaId, bool> movable_replicas;  // The value tells whether it is drained.
  for (const auto& [id, usage] : admission_.table().replicas()) {
    const proto::TitleRecord* title = context_.catalog.FindByReplica(id);
    const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, id);
    if (replica == nullptr || retry_times_.contains(id)) continue;
    const bool is_drained = IsDrained(context_, *title, *replica);
    if ((is_drained || move_cutoff_ != std::numeric_limits<int64_t>::max()) && HasDestination(*title, *replica))
      movable_replicas[id] = is_drained;
  }
  std::vector<Candidate> candidates;
  if (movable_replicas.empty()) return candidates;
  admission_.table().VisitReservations([&](StreamId id, const Reservation& reservation) {
    const auto replica = movable_replicas.find(reservation.replica.id);
    const bool is_urgent = reservation.admission_unix_us > move_cutoff_;
    if (replica != movable_replicas.end() && (is_urgent || replica->second))
      candidates.push_back({id, replica->first, reservation.resume_epoch, reservation.admission_unix_us, is_urgent});
  });
  std::ranges::sort(candidates, std::greater(),
                    [](const Candidate& candidate) { return std::pair(candidate.admission_unix_us, candidate.id); });
  return candidates;
}

bool StreamEvacuator::HasDestination(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) const {
  return replica.version() == title.current_version() && HasOtherReadableCopy(context_.cluster, title, group_);
}

Task<> StreamEvacuator::MoveStream(Candidate candidate) {
  proto::StreamOperation operation;
  operation.set_group(group_);
  operation.set_stream_id(std::to_underlying(candidate.id));
  operation.mutable_move();
  const auto record = co_await CallAsync<proto::StreamRecord>(execute_, std::move(operation));
  moving_ids_.erase(candidate.id);
  if (record && record->ticket().group() != group_) {
    on_moved_(candidate.id);
    co_return {};
  }
  // The viewer plays a removed track, which no other group serves. Without a reservation, its next renewal gets that
  // error, so that it can resume instead of stalling.
  if (!record && record.error().code == ErrorCode::kNotFound && move_cutoff_ == std::numeric_limits<int64_t>::min()) {
    admission_.ReleaseStream(candidate.id, candidate.resume_epoch);
    co_return {};
  }
  if (!record) spdlog::debug("stream {} stays in group {}: {}", FormatId(candidate.id), group_, record.error().message);
  retry_times_[candidate.replica] = context_.loop.Now() + kRetryDelay;
  co_return {};
}

}  // namespace stripecast
