#include "headend/streams/position_quorum.h"

#include "protocol/quorum.h"
#include "protocol/rpc.pb.h"

namespace stripecast {
namespace {

constexpr Duration kBatchDelay = 1ms;
constexpr Duration kNodeTimeout = 2s;
// A viewer's periodic report is on one node fewer than a quorum if it has not yet noticed a fault. A read that has its
// quorum therefore waits this long for the remaining nodes.
constexpr Duration kStragglerTimeout = 40ms;

// Counts the answers to one request, and completes once.
class QuorumCounter {
 public:
  QuorumCounter(const proto::GroupConfig& config, uint32_t quorum, Completion<> done)
      : group_(config.group()), quorum_(quorum), pending_count_(config.slots_size()), done_(std::move(done)) {}

  [[nodiscard]] bool HasQuorum() const { return success_count_ >= quorum_; }
  [[nodiscard]] bool HasAllAnswers() const { return pending_count_ == 0; }

  // Fails the request when a quorum has become impossible.
  template <typename T>
  void RecordAnswer(const Result<T>& answer) {
    --pending_count_;
    if (answer) ++success_count_;
    if (answer || success_count_ + pending_count_ >= quorum_) return;
    Complete(MakeError(ErrorCode::kUnavailable, "fewer than {} nodes of group {} are available: {}", quorum_, group_,
                       answer.error().message));
  }

  void Complete(Result<> result) {
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

 private:
  GroupIndex group_;
  uint32_t quorum_;
  uint32_t pending_count_;
  uint32_t success_count_ = 0;
  Completion<> done_;
};

}  // namespace

void CallWriteQuorum(RpcClient& client, const proto::GroupConfig& config, const google::protobuf::MessageLite& request,
                     Duration timeout, Completion<> done) {
  const auto counter = std::make_shared<QuorumCounter>(config, GetWriteQuorum(config.slots_size()), std::move(done));
  for (const proto::SlotAssignment& slot : config.slots()) {
    client.Call<proto::Empty>(slot.internal_address(), request, timeout, [counter](const Result<proto::Empty>& answer) {
      counter->RecordAnswer(answer);
      if (counter->HasQuorum()) counter->Complete({});
    });
  }
}

PositionQuorum::PositionQuorum(StreamContext context, GroupIndex group)
    : context_(context), flush_timer_(context.loop.CreateTimer([this] {
        FlushWrites();
        FlushReads();
      })) {
  fence_.set_group(group);
  fence_.set_term(context.cluster.FindGroup(group)->config.owner().term());
}

void PositionQuorum::ReadRecord(StreamId id, RecordCompletion done) {
  reads_.emplace_back(id, std::move(done));
  ScheduleFlush();
}

void PositionQuorum::ReadReservedRecords(Completion<StreamRecordMap> done) {
  proto::ReadStreams request;
  request.set_includes_reserved(true);
  CallReadQuorum(std::move(request), std::move(done));
}

void PositionQuorum::WriteRecord(const proto::StreamRecord& record, RecordCompletion done) {
  proto::StreamRecord& written = *writes_.add_records() = record;
  SetUpdateTime(context_.loop.GetWallTime(), written);
  if (done) write_completions_.emplace_back(written, std::move(done));
  ScheduleFlush();
}

void PositionQuorum::ScheduleFlush() {
  if (!flush_timer_->IsRunning()) flush_timer_->StartAfter(kBatchDelay);
}

void PositionQuorum::FlushWrites() {
  if (writes_.records().empty()) return;
  *writes_.mutable_fence() = fence_;
  writes_.set_needs_sync(!write_completions_.empty());
  CallWriteQuorum(context_.rpc_client, context_.cluster.FindGroup(fence_.group())->config, writes_, kNodeTimeout,
                  lifetime_.Bind([completions = std::exchange(write_completions_, {})](const Result<>& result) mutable {
                    for (auto& [record, done] : completions) {
                      done(result ? Result<proto::StreamRecord>(std::move(record)) : ForwardError(result));
                    }
                  }));
  writes_.Clear();
}

void PositionQuorum::FlushReads() {
  if (reads_.empty()) return;
  proto::ReadStreams request;
  for (const auto& [id, done] : reads_) request.add_stream_ids(std::to_underlying(id));
  CallReadQuorum(std::move(request), [reads = std::exchange(reads_, {})](Result<StreamRecordMap> records) mutable {
    for (auto& [id, done] : reads) done(records ? Result<proto::StreamRecord>((*records)[id]) : ForwardError(records));
  });
}

void PositionQuorum::CallReadQuorum(proto::ReadStreams request, Completion<StreamRecordMap> done) {
  *request.mutable_fence() = fence_;
  const proto::GroupConfig& config = context_.cluster.FindGroup(fence_.group())->config;
  const auto records = std::make_shared<StreamRecordMap>();
  const auto counter =
      std::make_shared<QuorumCounter>(config, GetReadQuorum(config.slots_size()),
                                      lifetime_.Bind([records, done = std::move(done)](const Result<>& result) mutable {
                                        if (!result) return done(ForwardError(result));
                                        done(std::exchange(*records, {}));
                                      }));
  const std::shared_ptr<Timer> straggler_timer = context_.loop.CreateTimer([counter] { counter->Complete({}); });
  const auto handle_page = [records, counter, straggler_timer](const Result<proto::StreamPage>& page) {
    if (page) {
      for (const auto& record : page->records()) MergeStreamRecord(record, (*records)[GetStreamId(record)]);
    }
    counter->RecordAnswer(page);
    if (!counter->HasQuorum()) return;
    if (counter->HasAllAnswers()) return counter->Complete({});
    if (!straggler_timer->IsRunning()) straggler_timer->StartAfter(kStragglerTimeout);
  };
  for (const proto::SlotAssignment& slot : config.slots()) {
    context_.rpc_client.Call<proto::StreamPage>(slot.internal_address(), request, kNodeTimeout, handle_page);
  }
}

}  // namespace stripecast
