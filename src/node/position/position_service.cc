#include "node/position/position_service.h"

#include <deque>

#include "node/position/position_replica.h"

namespace stripecast {
namespace {

// Longer than the owner's polling interval.
constexpr Duration kCloseRetention = 2s;

class PositionServiceImpl final : public PositionService {
 public:
  PositionServiceImpl(NodeContext context, Membership& membership, Completion<> on_opened)
      : loop_(context.runtime.loop),
        membership_(membership),
        replica_(context, membership, [this](StreamId id) { EvictFencedViewers(id); }),
        log_(replica_.store().log()) {
    context.rpc_server.AddMethod<proto::PollViewers>(Role::kServer,
                                                     std::bind_front(&PositionServiceImpl::HandlePoll, this));
    replica_.Open(std::move(on_opened));
  }

  [[nodiscard]] bool HasCopiedRecords() const override {
    return log_.catch_up_mark().group_id() == membership_.GetGroupConfig().group_id();
  }

  Result<> AttachViewer(const proto::Ticket& ticket) override {
    const StreamId id{ticket.stream_id()};
    if (auto checked = CheckEpoch(id, ticket.resume_epoch()); !checked) return checked;
    attachments_.emplace(id, ticket.resume_epoch());
    if (!log_.records().contains(id)) LoadArchivedRecord(id);
    return {};
  }

  void DetachViewer(const proto::Ticket& ticket) override {
    attachments_.extract({StreamId{ticket.stream_id()}, ticket.resume_epoch()});
  }

  void RecordPosition(const proto::Ticket& ticket, const PositionReport& report, Completion<> on_durable) override {
    const StreamId id{ticket.stream_id()};
    const Result<> checked = CheckEpoch(id, ticket.resume_epoch());
    proto::StreamRecord record;
    *record.mutable_ticket() = ticket;
    record.mutable_ticket()->clear_expiry_unix_s();
    record.mutable_ticket()->set_mirror_level(std::max(ticket.mirror_level(), report.mirror_level));
    record.set_generation(report.generation);
    record.set_sequence(report.sequence + 1);  // The owner writes sequence 0.
    record.set_position_us(report.media_time.count());
    record.set_is_paused(report.is_paused);
    if (report.is_closed) record.set_released_epoch(ticket.resume_epoch());
    SetUpdateTime(loop_.GetWallTime(), record);
    log_.MergeRecord(record);
    if (report.is_closed && checked) {
      ExpireCloses();
      closes_.push_back({id, ticket.resume_epoch(), loop_.Now()});
    }
    EvictFencedViewers(id);

    if (!on_durable) return;
    if (!checked) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(on_durable))), checked);
    log_.Sync(std::move(on_durable));
  }

  void SetEvictionHandler(Callback<StreamId, uint64_t, Error> handler) override { evict_ = std::move(handler); }

 private:
  struct Close {
    StreamId id{};
    uint64_t resume_epoch = 0;
    TimePoint time;
  };

  [[nodiscard]] Result<> CheckEpoch(StreamId id, uint64_t resume_epoch) const {
    const proto::StreamRecord* record = log_.FindRecord(id);
    return record == nullptr ? Result<>() : CheckTicketEpoch(*record, resume_epoch);
  }

  // A ticket can outlive the residency of the record that fences it.
  void LoadArchivedRecord(StreamId id) {
    replica_.store().ReadRecords({id}, [this, id](const Result<proto::StreamPage>& page) {
      if (!page) return;
      for (const proto::StreamRecord& record : page->records()) log_.MergeRecord(record);
      EvictFencedViewers(id);
    });
  }

  void EvictFencedViewers(StreamId id) {
    for (auto entry = attachments_.lower_bound({id, 0}); entry != attachments_.end() && entry->first == id; ++entry) {
      const Result<> checked = CheckEpoch(id, entry->second);
      if (checked) continue;
      loop_.Post(lifetime_.Bind([this, id, epoch = entry->second, checked] { evict_(id, epoch, checked.error()); }));
    }
  }

  void ExpireCloses() {
    while (!closes_.empty() && loop_.Now() - closes_.front().time > kCloseRetention) closes_.pop_front();
  }

  void HandlePoll(const proto::PollViewers& request, const RpcResponder& responder) {
    const Result<> checked = replica_.CheckOwner(request.fence());
    if (!checked) return responder.Fail(ForwardError(checked));
    proto::ViewerList viewers;
    for (const auto& [id, resume_epoch] : attachments_) {
      const proto::StreamRecord* record = log_.FindRecord(id);
      if (record == nullptr) record = &proto::StreamRecord::default_instance();
      viewers.add_stream_ids(std::to_underlying(id));
      viewers.mutable_states()->push_back(
          static_cast<char>((2 * record->ticket().mirror_level()) + (record->is_paused() ? 1 : 0)));
    }
    ExpireCloses();
    for (const Close& close : closes_) {
      viewers.add_closed_stream_ids(std::to_underlying(close.id));
      viewers.add_closed_epochs(close.resume_epoch);
    }
    responder.Reply(viewers);
  }

  EventLoop& loop_;
  const Membership& membership_;
  PositionReplica replica_;
  PositionLog& log_;
  std::multiset<std::pair<StreamId, uint64_t>> attachments_;  // The stream and resume epoch of each connection.
  std::deque<Close> closes_;
  Callback<StreamId, uint64_t, Error> evict_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<PositionService> PositionService::Open(NodeContext context, Membership& membership, Completion<> done) {
  return std::make_unique<PositionServiceImpl>(context, membership, std::move(done));
}

}  // namespace stripecast
