#include "headend/streams/position_exporter.h"

#include <bit>

#include "headend/cluster/restored_nodes.h"
#include "headend/streams/stream_id.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kPassTimeout = 1h;
// After the latest PrepareRemoval.
constexpr Duration kFreezeTimeout = 30s;
constexpr Duration kFailureReportDuration = 10s;
constexpr Duration kConfirmationRetryDelay = 500ms;

// A mark's number is its link_revocation_unix_ms, and limit_ballot is the highest cancelled one. Merges keep the
// maximum of each.
bool IsMarkActive(const proto::StreamRecord& mark) {
  return std::cmp_greater(mark.link_revocation_unix_ms(), mark.limit_ballot());
}

}  // namespace

PositionExporter::PositionExporter(StreamContext context, PositionQuorum& quorum, std::function<bool()> is_idle)
    : context_(context),
      quorum_(quorum),
      group_(quorum.fence().group()),
      is_idle_(std::move(is_idle)),
      freeze_timer_(context.loop.CreateTimer([this] { ConfirmGroupRemains(); })),
      mark_timer_(context.loop.CreateTimer([this] { CheckRemovalMark(); })) {
  // The previous owner may have removed the group, and the catalog may lag behind the change of owner.
  mark_timer_->StartAfter({});
  if (!context.cluster.FindGroup(group_)->config.is_draining()) return;
  is_frozen_ = may_be_removed_ = true;
  freeze_timer_->StartAfter({});
}

Result<> PositionExporter::PrepareRemoval() {
  std::vector<GroupIndex> groups;
  for (const auto& [index, view] : context_.cluster.GetGroups()) {
    // One group at a time, since each could be the successor of the other.
    if (index < group_ && view.config.is_draining()) {
      return MakeError(ErrorCode::kFailedPrecondition, "group {} is also draining; remove it first", index);
    }
    groups.push_back(index);
  }
  const GroupView* successor = FindSuccessorGroup(context_.cluster.GetGroups(), group_);
  if (successor == nullptr) {
    return MakeError(ErrorCode::kFailedPrecondition, "no other group can take the positions of group {}", group_);
  }
  if (std::exchange(known_groups_, groups) != groups) {
    AbandonPass();
    full_pass_start_time_.reset();
  }

  // Imported records get no hints, so every node of such a group must take them. A new holder copies them by itself.
  if (!has_final_copy_ && GetQuorumPolicy(successor->config).UsesPositionHints() && successor->GetFaultySlots() != 0) {
    AbandonPass();
    return MakeError(ErrorCode::kUnavailable,
                     "the positions of group {} need every node of group {}, but {} is faulty; start or replace it",
                     group_, successor->config.group(),
                     successor->config.slots(std::countr_zero(successor->GetFaultySlots())).node_name());
  }

  const TimePoint now = context_.loop.Now();
  if (!full_pass_start_time_) {
    StartPass(successor->config, kPositionRetention, [this, now] { full_pass_start_time_ = now; });
  } else if (!is_idle_()) {
    return MakeError(ErrorCode::kUnavailable, "group {} still has admitted streams", group_);
  } else {
    is_frozen_ = true;
    confirmation_lifetime_.Reset();
    mark_lifetime_.Reset();
    mark_timer_->Cancel();
    freeze_timer_->StartAfter(kFreezeTimeout);
    may_be_removed_ |= has_final_copy_;
    if (has_final_copy_) return {};
    StartPass(successor->config, now - *full_pass_start_time_ + kClockSkewMargin, [this] { StoreRemovalMark(); });
  }
  // A pass retries its sources until kPassTimeout, so it would hide their outage.
  for (const GroupView* view : {context_.cluster.FindGroup(group_), successor}) {
    if (!view->IsReadable()) {
      return MakeError(ErrorCode::kUnavailable,
                       "the copy of the positions of group {} may not end while {} slots of group {} are faulty",
                       group_, std::popcount(view->GetFaultySlots()), view->config.group());
    }
  }
  if (context_.cluster.FindGroup(group_)->GetFaultySlots() != 0 && source_check_.running_count() == 0) {
    source_check_.AddTask(CheckSourceIsCurrent());
  }
  if (last_failure_ && now - last_failure_->first < kFailureReportDuration) {
    return MakeError(ErrorCode::kUnavailable, "cannot copy the positions of group {} to group {}: {}", group_,
                     successor->config.group(), last_failure_->second.message);
  }
  return MakeError(ErrorCode::kUnavailable, "the positions of group {} {} {}; retry", group_, kPositionCopyPhrase,
                   successor->config.group());
}

void PositionExporter::StartPass(const proto::GroupConfig& successor, Duration max_age, Callback<> on_copied) {
  if (std::exchange(is_copying_, true)) return;
  proto::ImportStreams request;
  *request.mutable_source() = context_.cluster.FindGroup(group_)->config;
  request.set_max_age_ms(max_age / 1ms);
  const QuorumPolicy quorums = GetQuorumPolicy(successor);
  CallWriteQuorum(context_.rpc_client, successor, request, kPassTimeout,
                  pass_lifetime_.Bind([this, on_copied = std::move(on_copied)](const Result<>& copied) mutable {
                    is_copying_ = false;
                    if (!copied) last_failure_.emplace(context_.loop.Now(), copied.error());
                    if (copied) on_copied();
                  }),
                  quorums.UsesPositionHints() ? successor.slots_size() : quorums.GetPositionWriteQuorum());
}

// It has the form of a revocation, which stays in the nodes' memory and which no list shows.
proto::StreamRecord PositionExporter::MakeRemovalMark() const {
  const uint64_t group_id = context_.cluster.FindGroup(group_)->config.group_id();
  proto::StreamRecord mark;
  mark.mutable_ticket()->set_stream_id(std::to_underlying(DeriveRecordId(fmt::format("removal {}", group_id))));
  mark.set_link_revocation_unix_ms(context_.loop.GetWallTime().time_since_epoch() / 1ms);
  return mark;
}

void PositionExporter::StoreRemovalMark() {
  is_copying_ = true;
  const auto finish = [this](const Result<proto::StreamRecord>& written) {
    is_copying_ = false;
    has_final_copy_ = written.has_value();
    if (!written) last_failure_.emplace(context_.loop.Now(), written.error());
  };
  const auto write_mark = [this, finish](const Result<proto::StreamRecord>& stored) {
    if (!stored) return finish(stored);
    proto::StreamRecord mark = MakeRemovalMark();
    mark.set_link_revocation_unix_ms(std::max(mark.link_revocation_unix_ms(), stored->link_revocation_unix_ms() + 1));
    quorum_.WriteRecord(mark, pass_lifetime_.Bind(finish));
  };
  quorum_.ReadRecord(GetStreamId(MakeRemovalMark()), pass_lifetime_.Bind(write_mark));
}

void PositionExporter::CancelRemovalMark() {
  quorum_.ReadRecord(GetStreamId(MakeRemovalMark()), mark_lifetime_.Bind([this](Result<proto::StreamRecord> mark) {
    if (!mark) return mark_timer_->StartAfter(kConfirmationRetryDelay);
    if (!IsMarkActive(*mark)) return;
    mark->clear_may_be_stale();
    mark->set_limit_ballot(mark->link_revocation_unix_ms());
    quorum_.WriteRecord(*mark);
  }));
}

// After this read, no earlier holder can complete the write of a mark.
void PositionExporter::CheckRemovalMark() {
  quorum_.ReadRecord(GetStreamId(MakeRemovalMark()),
                     mark_lifetime_.Bind([this](const Result<proto::StreamRecord>& mark) {
                       if (!mark || mark->may_be_stale()) return mark_timer_->StartAfter(kConfirmationRetryDelay);
                       if (IsMarkActive(*mark)) {
                         may_be_removed_ = true;
                         return freeze_timer_->StartAfter({});
                       }
                       confirmation_lifetime_.Reset();
                       freeze_timer_->Cancel();
                       is_frozen_ = may_be_removed_ = false;
                     }));
}

Task<> PositionExporter::CheckSourceIsCurrent() {
  proto::FindStreams request;
  request.add_stream_ids(std::to_underlying(GetStreamId(MakeRemovalMark())));
  const proto::GroupConfig config = context_.cluster.FindGroup(group_)->config;
  const auto read = co_await SearchGroup(context_, config, request);
  Result<> current = read ? Result<>() : ForwardError(read);
  if (read && !read->is_current) {
    current = MakeError(ErrorCode::kUnavailable, "the latest records of group {} may be on an unavailable node; {}",
                        group_, DescribeStaleReadRemedy(context_.cluster, group_));
  }
  if (!current) last_failure_.emplace(context_.loop.Now(), current.error());
  co_return {};
}

void PositionExporter::AbandonPass() {
  pass_lifetime_.Reset();
  is_copying_ = false;
  has_final_copy_ = false;
}

void PositionExporter::ConfirmGroupRemains() {
  auto unfreeze = confirmation_lifetime_.Bind([this](const Result<>& settled) {
    const uint64_t group_id = context_.cluster.FindGroup(group_)->config.group_id();
    if (may_be_removed_ && !(settled && context_.catalog.IsGroupRestored(group_id))) {
      return freeze_timer_->StartAfter(kConfirmationRetryDelay);
    }
    AbandonPass();
    // Without `may_be_removed_`, this holder has let no removal go to etcd, and has found none of an earlier one.
    if (is_frozen_ || may_be_removed_) CancelRemovalMark();
    is_frozen_ = may_be_removed_ = false;
  });
  may_be_removed_ ? context_.catalog.SettleUpdates(std::move(unfreeze)) : unfreeze(Result<>());
}

}  // namespace stripecast
