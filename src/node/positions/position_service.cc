#include "node/positions/position_service.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>
#include <span>
#include <tuple>

#include "auth/credentials.h"
#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "node/positions/position_replica.h"
#include "protocol/viewer_state.h"
#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

// From the first poll that reports a close. Longer than the owner's polling interval.
constexpr Duration kCloseRetention = 2s;
// Without a poll. The reservation expires in about that time anyway.
constexpr Duration kUnreportedCloseRetention = 30s;
// A revocation of a younger ticket is still in memory, or else in a recent file.
constexpr Duration kMaxYoungTicketAge = 30min;

// A position is the start of a unit, so it may advance by this much more than the time between two reports.
constexpr Duration kMaxProgressLead = 6s;

// The owner writes sequence 0.
uint64_t GetStoredSequence(uint64_t report_sequence) { return report_sequence + 1; }

// Writes `report` into `record`, which has the resume epoch of `ticket`. Returns false if `record` has a later report.
bool ApplyReport(const proto::Ticket& ticket, const PositionReport& report, proto::StreamRecord& record) {
  const uint64_t sequence = GetStoredSequence(report.sequence);
  const uint32_t mirror_level = std::max(ticket.mirror_level(), report.mirror_level);
  if (std::tuple(report.generation, sequence, mirror_level) <=
      std::tuple(record.generation(), record.sequence(), record.ticket().mirror_level())) {
    return false;
  }
  const PositionVersion stored_version = GetPositionVersion(record);
  PositionVersion version =
      report.version.value_or(PositionVersion{ticket.resume_epoch(), report.generation, sequence});
  version.epoch = std::min(version.epoch, ticket.resume_epoch());
  record.mutable_ticket()->set_mirror_level(mirror_level);
  record.set_generation(report.generation);
  record.set_sequence(sequence);
  const bool has_later_position = report.media_time && version >= stored_version;
  if (has_later_position) record.set_position_us(report.media_time->count());
  SetPositionVersion(has_later_position ? version : stored_version, record);
  record.set_is_paused(report.is_paused);
  record.set_download_state(report.download_state);
  return true;
}

// Returns whether a gateway's player has played on from the position in `record` to that of `report`.
bool HasPlayedOn(const proto::StreamRecord& record, const PositionReport& report, WallTime now) {
  const Duration step = *report.media_time - Duration(record.position_us());
  return !record.is_paused() && !report.is_paused && !report.is_closed && step >= 0s &&
         step <= now - GetUpdateTime(record) + kMaxProgressLead &&
         !(report.sample && report.sample->kind() == proto::ViewingSample::SEEKING);
}

char EncodeViewerState(const proto::StreamRecord& record) {
  return ViewerState{record.is_paused(), record.ticket().mirror_level()}.Encode();
}

Result<> CheckSubscriptionTicket(const proto::StreamRecord& record, const proto::Ticket& ticket) {
  return CheckTicketEpoch(record, ticket.resume_epoch());
}

// `ticket` is selected for the requested rendition.
Result<> CheckUnitTicket(const proto::StreamRecord& record, const proto::Ticket& ticket) {
  Result<> checked = CheckTicketEpoch(record, ticket.resume_epoch());
  if (checked || checked.error().code != ErrorCode::kStaleTicket) return checked;
  const std::optional<proto::Ticket> successor = SelectRendition(record.ticket(), ticket.rendition());
  // A track that the successor lacks may be erased, and the ticket's holder learns that only from a renewal.
  const auto is_covered = [&](uint32_t track) { return CoversTrack(record.ticket(), track); };
  const bool is_reserved = successor && successor->replica_id() == ticket.replica_id() &&
                           HasReservation(record, ticket.group()) &&
                           (ticket.track_mask() == record.ticket().track_mask() ||
                            std::ranges::all_of(ListCoveredTracks(ticket), is_covered));
  return is_reserved ? Result<>() : checked;
}

// A takeover has fenced the earlier tickets of a subscription. Those of unit requests stay valid; see CheckUnitTicket.
bool MayFollowMove(const proto::StreamRecord& record, const proto::Ticket& ticket) {
  const proto::Ticket& successor = record.ticket();
  return record.viewer().has_move_origin() && !record.viewer().has_ticket_epoch() &&
         CheckViewerEpoch(record, ticket.resume_epoch()) && successor.group() != ticket.group() &&
         HasReservation(record, successor.group()) && successor.replica_id() != 0 &&
         (IsAdaptive(ticket) || record.viewer().move_origin().resume_epoch() == ticket.resume_epoch());
}

class PositionServiceImpl final : public PositionService {
 public:
  PositionServiceImpl(NodeContext context, Membership& membership, const proto::CatalogStamp& stamp,
                      Completion<> on_opened)
      : loop_(context.runtime.loop),
        keys_(context.keys),
        membership_(membership),
        replica_(
            context, membership, stamp, [this](StreamId id) { EvictFencedViewers(id); }, [this] { EvictAllViewers(); }),
        log_(replica_.store().log()) {
    context.rpc_server.AddMethod<proto::PollViewers>(Role::kServer,
                                                     std::bind_front(&PositionServiceImpl::HandlePoll, this));
    replica_.Open(std::move(on_opened));
  }

  [[nodiscard]] bool HasCopiedRecords() const override { return replica_.HasCopiedRecords(); }
  [[nodiscard]] std::string DescribeCopyFailure() const override { return replica_.DescribeCopyFailure(); }
  [[nodiscard]] bool HasRestoredLog() const override { return replica_.HasRestoredLog(); }
  [[nodiscard]] TimePoint GetLeaseEndTime() const override { return replica_.GetLeaseEndTime(); }
  [[nodiscard]] Result<> CheckLease() const override {
    if (loop_.Now() < GetLeaseEndTime()) return {};
    return MakeError(
        ErrorCode::kUnavailable,
        "this node is catching up or reaches too few nodes of group {}, so it may have missed a revocation",
        membership_.GetGroupConfig().group());
  }

  Result<AttachmentId> AttachViewer(const proto::Ticket& ticket) override {
    const PositionLog::EntryHandle entry = log_.FindEntry(StreamId{ticket.stream_id()});
    const Result<> checked = entry ? CheckSubscriptionTicket(entry->record, ticket) : Result<>();
    if (!checked) return ForwardError(checked);
    return AddAttachment(ticket, entry ? EncodeViewerState(entry->record) : '\0');
  }

  void CheckArchivedFence(const proto::Ticket& ticket, Completion<> done) override {
    CheckArchivedRecord(ticket, CheckSubscriptionTicket, std::move(done));
  }

  [[nodiscard]] Result<> CheckUnitFence(const proto::Ticket& ticket) const override {
    const PositionLog::EntryHandle entry = log_.FindEntry(StreamId{ticket.stream_id()});
    return entry ? CheckUnitTicket(entry->record, ticket) : Result<>();
  }

  void CheckArchivedUnitFence(const proto::Ticket& ticket, Completion<> done) override {
    CheckArchivedRecord(ticket, CheckUnitTicket, std::move(done));
  }

  AttachmentId AttachRequester(const proto::Ticket& ticket) override {
    const proto::StreamRecord* record = FindRecord(StreamId{ticket.stream_id()});
    return AddAttachment(ticket, ViewerState{.is_paused = record != nullptr && record->is_paused()}.Encode());
  }

  void RecordPhase(AttachmentId id, TimePoint phase) override {
    GetAttachment(id).phase = phase;
    GetAttachment(id).reported_fence.reset();
  }

  void DetachViewer(AttachmentId id) override {
    const auto stream = ids_by_stream_.find(std::exchange(GetAttachment(id), {}).stream_id);
    stream->second.erase(std::ranges::find(stream->second, id));
    if (stream->second.empty()) ids_by_stream_.erase(stream);
    free_ids_.push_back(id);
  }

  [[nodiscard]] uint64_t GetMinGeneration(AttachmentId id, uint64_t generation, uint64_t sequence) const override {
    const Attachment& attachment = attachments_[std::to_underlying(id)];
    const PositionLog::EntryHandle entry = log_.FindEntry(attachment.stream_id);
    if (!entry || entry->record.ticket().resume_epoch() != attachment.resume_epoch) return 0;
    const proto::StreamRecord& record = entry->record;
    return std::pair(record.generation(), record.sequence()) > std::pair(generation, GetStoredSequence(sequence))
               ? record.generation() + 1
               : 0;
  }

  void RecordUse(AttachmentId id, const proto::Ticket& ticket) override { MarkUsed(GetAttachment(id), ticket); }

  void RecordPosition(AttachmentId id, const proto::Ticket& ticket, const PositionReport& report,
                      Completion<> on_durable) override {
    Attachment& attachment = GetAttachment(id);
    RecordUse(id, ticket);
    const PositionLog::EntryHandle& entry = OpenEntry(attachment, ticket);
    proto::StreamRecord& record = entry->record;
    const Result<> checked = CheckTicketEpoch(record, ticket.resume_epoch());
    SetUpdateTime(std::max(GetUpdateTime(record), loop_.GetWallTime()), record);
    const uint32_t mirror_level = record.ticket().mirror_level();
    if (checked) RecordSample(entry, report);
    const bool has_sought = record.sequence() > 0 && report.generation > record.generation();
    if (record.ticket().resume_epoch() == ticket.resume_epoch() && ApplyReport(ticket, report, record)) {
      if (report.media_time) RecordArrival(entry);
      if (has_sought) changed_ids_.insert(attachment.stream_id);
      record.ticket().mirror_level() == mirror_level ? log_.MarkPositionChanged(entry) : log_.MarkChanged(entry);
    }
    if (checked && report.media_time) replica_.ConfirmRecord(attachment.stream_id);
    attachment.state = EncodeViewerState(record);
    if (report.new_phase && checked) RecordPhase(id, *report.new_phase);
    if (report.is_closed && checked) RecordClose(attachment);
    replica_.hints().AddRecord(attachment.stream_id, /*is_urgent=*/static_cast<bool>(on_durable));

    if (!on_durable) return;
    if (!checked) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(on_durable))), checked);
    replica_.hints().SyncRecords(std::move(on_durable));
  }

  void RecordPlayerReport(const proto::Ticket& ticket, PositionReport report, Completion<> on_durable) override {
    const StreamId id{ticket.stream_id()};
    Attachment attachment{id, ticket.resume_epoch(), log_.FindEntry(id)};
    const proto::StreamRecord& record = OpenEntry(attachment, ticket)->record;
    Result<> checked = CheckViewerEpoch(record, ticket.resume_epoch());
    if (checked && record.ticket().group() != ticket.group())
      checked = MakeError(ErrorCode::kStaleTicket, "stream {} has moved to group {}; renew its ticket", FormatId(id),
                          record.ticket().group());
    if (checked) {
      if (!report.is_closed) MarkUsed(attachment, ticket);
      ApplyPlayerReport(attachment, std::move(report), /*is_durable=*/static_cast<bool>(on_durable));
      replica_.hints().AddRecord(id, /*is_urgent=*/static_cast<bool>(on_durable));
    }
    if (!on_durable) return;
    checked ? replica_.hints().SyncRecords(std::move(on_durable)) : PostResult(loop_, std::move(on_durable), checked);
  }

  [[nodiscard]] const proto::StreamRecord* FindRecord(StreamId id) const override {
    const PositionLog::EntryHandle entry = log_.FindEntry(id);
    return entry ? &entry->record : nullptr;
  }

  [[nodiscard]] std::optional<proto::Redirect> FindRedirect(const proto::Ticket& ticket) const override {
    const proto::StreamRecord* record = FindRecord(StreamId{ticket.stream_id()});
    if (record == nullptr || !MayFollowMove(*record, ticket)) return std::nullopt;
    const proto::GroupConfig* group = replica_.FindDestinationGroup(record->ticket().group());
    if (group == nullptr) return std::nullopt;
    proto::Ticket successor = record->ticket();
    if (!IsAdaptive(successor)) successor.clear_lower_renditions();
    successor.set_delivery(ticket.delivery());
    successor.set_expiry_unix_s(ticket.expiry_unix_s());
    successor.set_has_hard_expiry(ticket.has_hard_expiry());
    proto::Redirect redirect;
    redirect.set_ticket(SignTicket(keys_, successor));
    *redirect.mutable_group() = *group;
    return redirect;
  }

  void SetFenceObserver(FenceObserver* observer) override {
    fence_observer_ = observer;
    replica_.SetLeaseRecall(observer == nullptr ? PositionReplica::LeaseRecall()
                                                : std::bind_front(&FenceObserver::RecallLeases, observer));
  }

  void SetEvictionHandler(Callback<StreamId, uint64_t, Error> handler) override { evict_ = std::move(handler); }

 private:
  struct Close {
    StreamId id{};
    uint64_t resume_epoch = 0;
    TimePoint expiry_time;
  };

  struct Attachment {
    StreamId stream_id{};  // 0 if the attachment's id is free.
    uint64_t resume_epoch = 0;
    PositionLog::EntryHandle entry;  // It may be null before the first report.
    char state = 0;                  // As of the last report, so that a poll reads no record.
    std::optional<TimePoint> phase;
    std::optional<std::pair<uint64_t, uint64_t>> reported_fence;  // Of the owner that has `phase`.
  };

  Attachment& GetAttachment(AttachmentId id) { return attachments_[std::to_underlying(id)]; }

  [[nodiscard]] std::span<const AttachmentId> ListAttachments(StreamId id) const {
    const auto stream = ids_by_stream_.find(id);
    if (stream == ids_by_stream_.end()) return {};
    return {stream->second.data(), stream->second.size()};
  }

  void MarkUsed(Attachment& attachment, const proto::Ticket& ticket) {
    if (ticket.account().empty()) return;
    const PositionLog::EntryHandle& entry = OpenEntry(attachment, ticket);
    if (entry->record.used_epoch() >= ticket.resume_epoch()) return;
    entry->record.set_used_epoch(ticket.resume_epoch());
    SetUpdateTime(std::max(GetUpdateTime(entry->record), loop_.GetWallTime()), entry->record);
    log_.MarkChanged(entry);
    replica_.hints().AddRecord(StreamId{ticket.stream_id()}, /*is_urgent=*/false);
  }

  // Call it before the record takes the position of `report`.
  void RecordSample(const PositionLog::EntryHandle& entry, const PositionReport& report) {
    proto::StreamRecord& record = entry->record;
    if (!report.sample || !AddViewingSample(*report.sample, Duration(record.position_us()), record)) return;
    SetUpdateTime(std::max(GetUpdateTime(record), loop_.GetWallTime()), record);
    log_.MarkPositionChanged(entry);
  }

  // Notes that the viewer of a moved stream has given this group its position.
  void RecordArrival(const PositionLog::EntryHandle& entry) {
    for (proto::MoveOrigin& origin : *entry->record.mutable_origins()) {
      if (origin.state() != proto::MoveOrigin::SERVING) continue;
      origin.set_state(proto::MoveOrigin::LEFT);
      log_.MarkChanged(entry);
    }
  }

  // `attachment` has an entry.
  void ApplyPlayerReport(Attachment& attachment, PositionReport report, bool is_durable) {
    proto::StreamRecord& record = attachment.entry->record;
    if (report.prefetch_depth > record.prefetch_depth()) {
      record.set_prefetch_depth(report.prefetch_depth);
      log_.MarkChanged(attachment.entry);
    }
    if (report.media_time) {
      // A repeated stop must end the ticket that was issued for it, but no later one.
      const bool is_own_stop = report.is_closed && attachment.resume_epoch == record.ticket().resume_epoch();
      const PositionVersion stored = GetPositionVersion(record);
      const auto order = *report.version <=> stored;
      // A move has brought the position of this report here, but not necessarily its state.
      const bool is_arrival = !record.origins().empty() && record.generation() == 0 && !report.is_closed &&
                              report.version->epoch == stored.epoch && report.version->generation == stored.generation;
      if (is_arrival || std::is_gt(order)) RecordArrival(attachment.entry);
      const bool is_repeated = std::is_lt(order) || (std::is_eq(order) && !is_own_stop);
      if (is_repeated && !(is_arrival && stored.generation > 0)) return;
      if (is_repeated) report.sample.reset();
      if (is_durable && !HasPlayedOn(record, report, loop_.GetWallTime())) changed_ids_.insert(attachment.stream_id);
      report.generation = std::max(record.generation(), report.version->generation);
      report.sequence = report.generation == record.generation() ? record.sequence() : 0;
    }
    RecordSample(attachment.entry, report);
    if (!report.media_time && report.sequence == 0) return;
    if (!ApplyReport(record.ticket(), report, record)) return;
    SetUpdateTime(std::max(GetUpdateTime(record), loop_.GetWallTime()), record);
    log_.MarkPositionChanged(attachment.entry);
    const StreamId id = attachment.stream_id;
    for (const AttachmentId attachment_id : ListAttachments(id))
      GetAttachment(attachment_id).state = EncodeViewerState(record);
    if (!HasReservation(record, record.ticket().group())) return;
    if (report.media_time) replica_.ConfirmRecord(id);
    // Without the owner's write of a later ticket, the record cannot tell whether that ticket followed this stop.
    if (!record.viewer().has_ticket_epoch()) attachment.resume_epoch = record.ticket().resume_epoch();
    if (report.is_closed) RecordClose(attachment);
  }

  AttachmentId AddAttachment(const proto::Ticket& ticket, char state) {
    const StreamId stream_id{ticket.stream_id()};
    const PositionLog::EntryHandle entry = log_.FindEntry(stream_id);
    if (!entry || replica_.store().MayHaveRecentRecord(stream_id)) LoadArchivedRecord(stream_id);
    if (free_ids_.empty()) {
      free_ids_.push_back(static_cast<AttachmentId>(attachments_.size()));
      attachments_.emplace_back();
    }
    const AttachmentId id = free_ids_.back();
    free_ids_.pop_back();
    GetAttachment(id) = {stream_id, ticket.resume_epoch(), entry, state};
    ids_by_stream_[stream_id].push_back(id);
    return id;
  }

  void CheckArchivedRecord(const proto::Ticket& ticket, decltype(&CheckUnitTicket) check_ticket, Completion<> done) {
    const StreamId id{ticket.stream_id()};
    const Duration age = loop_.GetWallTime().time_since_epoch() - Duration(ticket.resume_epoch());
    const bool is_young = std::chrono::abs(age) < kMaxYoungTicketAge && !replica_.store().MayHaveRecentRecord(id);
    if (is_young || log_.FindEntry(id)) return done({});
    replica_.store().ReadRecords(
        {id}, [ticket, check_ticket, done = std::move(done)](const Result<proto::StreamPage>& page) mutable {
          // The owner's polls fence the viewer of a node that cannot read its archive.
          if (!page) return done({});
          proto::StreamRecord merged_record;
          for (const proto::StreamRecord& record : page->records()) MergeStreamRecord(record, merged_record);
          done(check_ticket(merged_record, ticket));
        });
  }

  // Returns the stream's entry in the log, which then has `ticket` or a later one.
  const PositionLog::EntryHandle& OpenEntry(Attachment& attachment, const proto::Ticket& ticket) {
    if (attachment.entry && attachment.entry->record.ticket().resume_epoch() >= ticket.resume_epoch())
      return attachment.entry;
    proto::StreamRecord initial_record;
    *initial_record.mutable_ticket() = ticket;
    initial_record.mutable_ticket()->clear_expiry_unix_s();
    initial_record.mutable_ticket()->clear_has_hard_expiry();
    initial_record.set_is_pointer(ticket.group() != membership_.GetGroupConfig().group());
    initial_record.mutable_viewer()->set_ticket_epoch(0);  // Only an owner's write has the viewer.
    SetPositionVersion({}, initial_record);
    attachment.entry = log_.MergeRecord(initial_record);
    EvictFencedViewers(attachment.stream_id);
    return attachment.entry;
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
    const PositionLog::EntryHandle entry = log_.FindEntry(id);
    if (!entry) return;
    if (fence_observer_ != nullptr) fence_observer_->OnFenceChanged(id);
    for (const AttachmentId attachment_id : ListAttachments(id)) {
      const uint64_t epoch = GetAttachment(attachment_id).resume_epoch;
      const Result<> checked = CheckTicketEpoch(entry->record, epoch);
      if (!checked) loop_.Post(lifetime_.Bind([this, id, epoch, checked] { evict_(id, epoch, checked.error()); }));
    }
  }

  // Each viewer's fence is checked when it attaches again.
  void EvictAllViewers() {
    const Error error{ErrorCode::kUnavailable, "this node was cut off from its group, and is catching up"};
    for (const auto& stream : ids_by_stream_)
      loop_.Post(lifetime_.Bind([this, id = stream.first, error] { evict_(id, UINT64_MAX, error); }));
  }

  void RecordClose(const Attachment& attachment) {
    proto::StreamRecord& record = attachment.entry->record;
    record.set_released_epoch(std::max(record.released_epoch(), attachment.resume_epoch));
    log_.MarkChanged(attachment.entry);
    ExpireCloses();
    closes_.push_back({attachment.stream_id, attachment.resume_epoch, loop_.Now() + kUnreportedCloseRetention});
    EvictFencedViewers(attachment.stream_id);
  }

  void ExpireCloses() {
    while (!closes_.empty() && loop_.Now() > closes_.front().expiry_time) closes_.pop_front();
  }

  void HandlePoll(const proto::PollViewers& request, const RpcResponder& responder) {
    const Result<> checked = replica_.claims().CheckOwner(request.fence());
    if (!checked) return responder.Fail(ForwardError(checked));
    log_.ObserveStartEpoch(request.start_epoch());
    proto::ViewerList viewers;
    const TimePoint now = loop_.Now();
    const std::pair fence(request.fence().term(), request.fence().claim_number());
    for (Attachment& attachment : attachments_) {
      if (attachment.stream_id == StreamId{}) continue;
      viewers.add_stream_ids(std::to_underlying(attachment.stream_id));
      viewers.mutable_states()->push_back(attachment.state);
      const bool is_reported = std::exchange(attachment.reported_fence, fence) == fence;
      viewers.add_playheads_ms(is_reported ? 0 : (now - attachment.phase.value_or(now)) / 1ms);
    }
    for (const StreamId id : std::exchange(changed_ids_, {})) viewers.add_changed_stream_ids(std::to_underlying(id));
    ExpireCloses();
    for (Close& close : closes_) {
      close.expiry_time = std::min(close.expiry_time, now + kCloseRetention);
      viewers.add_closed_stream_ids(std::to_underlying(close.id));
      viewers.add_closed_epochs(close.resume_epoch);
    }
    responder.Reply(viewers);
  }

  EventLoop& loop_;
  const KeyRing& keys_;
  const Membership& membership_;
  PositionReplica replica_;
  PositionLog& log_;
  std::vector<Attachment> attachments_;  // By AttachmentId.
  std::vector<AttachmentId> free_ids_;
  boost::unordered_flat_map<StreamId, boost::container::small_vector<AttachmentId, 2>> ids_by_stream_;
  std::deque<Close> closes_;
  std::set<StreamId> changed_ids_;  // See ViewerList.
  Callback<StreamId, uint64_t, Error> evict_;
  FenceObserver* fence_observer_ = nullptr;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<PositionService> PositionService::Open(NodeContext context, Membership& membership,
                                                       const proto::CatalogStamp& stamp, Completion<> done) {
  return std::make_unique<PositionServiceImpl>(context, membership, stamp, std::move(done));
}

}  // namespace stripecast
