#include "headend/accounts/position_copier.h"

#include "headend/streams/move_origin.h"

namespace stripecast {
namespace {

constexpr Duration kBatchInterval = 250ms;
// The reads share the owner's queue with resumes, which wait behind at most this many. It allows 30,000 streams.
constexpr size_t kMaxCopyCount = 256;
constexpr Duration kRetryInterval = 1s;

}  // namespace

PositionCopier::PositionCopier(StreamContext context, StreamRegistry& registry, PositionQuorum& quorum)
    : context_(context),
      registry_(registry),
      quorum_(quorum),
      timer_(context.loop.CreateTimer([this] { StartCopies(); })) {
  timer_->StartAfter(kBatchInterval);
}

void PositionCopier::TrackStream(StreamId id) {
  if (scheduled_ids_.insert(id).second) schedule_.emplace_back(context_.loop.Now() + kCopyInterval, id);
}

void PositionCopier::StartCopies() {
  timer_->StartAfter(kBatchInterval);
  if (!IsGroupAvailable(context_.cluster, quorum_.fence().group())) return;
  while (!due_ids_.empty() && copies_.running_count() < kMaxCopyCount)
    copies_.AddTask(CopyStream(due_ids_.extract(due_ids_.begin()).value()));
  while (!schedule_.empty() && schedule_.front().first <= context_.loop.Now() &&
         copies_.running_count() < kMaxCopyCount) {
    const StreamId id = schedule_.front().second;
    schedule_.pop_front();
    scheduled_ids_.erase(id);
    copies_.AddTask(CopyStream(id));
  }
  if (context_.loop.Now() >= retry_time_) QueueRetries();
  while (!retry_ids_.empty() && copies_.running_count() < kMaxCopyCount)
    copies_.AddTask(CopyStream(retry_ids_.extract(retry_ids_.begin()).value()));
}

void PositionCopier::QueueRetries() {
  retry_time_ = context_.loop.Now() + kRetryInterval;
  retry_ids_.merge(std::exchange(failed_ids_, {}));
  const auto is_awaited = std::bind_front(MayGroupReturn, std::cref(context_.cluster));
  if (std::ranges::all_of(awaited_groups_, is_awaited)) return;
  awaited_groups_.clear();
  retry_ids_.merge(std::exchange(blocked_ids_, {}));
}

void PositionCopier::ScheduleRetry(StreamId id, const std::vector<GroupIndex>& groups) {
  const auto is_awaited = std::bind_front(MayGroupReturn, std::cref(context_.cluster));
  std::ranges::copy_if(groups, std::inserter(awaited_groups_, awaited_groups_.end()), is_awaited);
  (std::ranges::any_of(groups, is_awaited) ? blocked_ids_ : failed_ids_).insert(id);
}

Task<> PositionCopier::CopyStream(StreamId id) {
  const GroupIndex group = quorum_.fence().group();
  auto record = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  if (record && (record->may_be_stale() || HasReservation(*record, group))) {
    TrackStream(id);
  } else if (record && (record->ticket().resume_epoch() == 0 || record->ticket().group() != group)) {
    co_return {};
  } else if (record) {
    // A power loss must not undo the release once the copy is final.
    record = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, *record);
  }
  if (!record) ScheduleCopy(id);
  if (!record || record->may_be_stale()) co_return {};
  if (!ListUnfencedOrigins(context_.cluster, *record).empty() && fencing_ids_.insert(id).second)
    fences_.AddTask(EndOrigins(*record));
  const bool is_final = IsFinalState(context_.cluster, *record);
  registry_.QueueCopy(*record, lifetime_.Bind(std::bind_front(&PositionCopier::FinishCopy, this, *record, is_final)));
  co_return {};
}

void PositionCopier::FinishCopy(const proto::StreamRecord& record, bool is_final, bool is_replicated) {
  if (!is_replicated) return ScheduleRetry(GetStreamId(record), registry_.ListHolders(record.ticket()));
  if (!is_final) return;
  proto::StreamRecord mark;
  mark.mutable_ticket()->set_stream_id(record.ticket().stream_id());
  mark.set_released_epoch(record.ticket().resume_epoch());  // A release goes to every node.
  mark.set_final_copy_epoch(record.ticket().resume_epoch());
  mark.set_has_revoked_copy(record.is_revoked());
  quorum_.WriteRecord(mark);
}

Task<> PositionCopier::EndOrigins(proto::StreamRecord record) {
  const StreamId id = GetStreamId(record);
  const std::vector<GroupIndex> origins = ListUnfencedOrigins(context_.cluster, record);
  if (fences_.running_count() < kMaxCopyCount) co_await FenceOrigins(context_, registry_.router(), record);
  if (ListUnfencedOrigins(context_.cluster, record) != origins) {
    co_await CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, record);
    ScheduleCopy(id);
  } else {
    // Each origin is fenced as soon as possible, whatever the others' state.
    for (const GroupIndex origin : origins) ScheduleRetry(id, {origin});
  }
  fencing_ids_.erase(id);
  co_return {};
}

}  // namespace stripecast
