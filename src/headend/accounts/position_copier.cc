#include "headend/accounts/position_copier.h"

namespace stripecast {
namespace {

constexpr Duration kBatchInterval = 250ms;
// The reads share the owner's queue with resumes, which wait behind at most this many. It allows 30,000 streams.
constexpr size_t kMaxCopyCount = 256;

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
  if (!record) {
    ScheduleCopy(id);
  } else if (!record->may_be_stale()) {
    registry_.QueueCopy(*record);
  }
  co_return {};
}

}  // namespace stripecast
