#include "headend/admission/reservation_tracker.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <limits>

#include "auth/ticket_renditions.h"
#include "headend/admission/mirror_pricing.h"
#include "headend/admission/replica_choice.h"
#include "headend/admission/track_choice.h"
#include "io/loop_tasks.h"
#include "protocol/group_config.h"
#include "protocol/viewer_state.h"

namespace stripecast {
namespace {

// Each node is polled once in a round, at an even spacing. A close goes to all nodes, so the next poll reports it.
constexpr Duration kPollRound = 1s;
// Covers the table's clock resolution of one round, and the time that a reconnect takes.
constexpr Duration kExpirySlack = 2s;
constexpr Duration kLeaseDuration = kClaimTimeout - 1s;
constexpr Duration kRecoveryRetryDelay = 100ms;
constexpr Duration kCopySearchRetryDelay = 1s;
// A later search finds only the records of a node that has missed the write of final_copy_epoch.
constexpr Duration kCopySearchInterval = 10min;

AudioProfile GetAudioProfile(const proto::TitleRecord& title, const proto::Ticket& ticket) {
  const proto::ReplicaRecord* replica =
      ticket.audio_replica_id() == 0 ? nullptr : FindReplica(title, ReplicaId{ticket.audio_replica_id()});
  if (replica == nullptr || !IsPlayable(*replica)) return {};
  const proto::TitleInfo& version = *FindVersion(title, ticket.title_version());
  const proto::TrackInfo& audio = version.tracks(static_cast<int>(replica->info().track()));
  const proto::TrackInfo& video = version.tracks(static_cast<int>(FindMainTrack(version, ticket).value()));
  return {.bits_per_second = GetMeanBitrate(audio.storage()),
          .is_relayed = !IsAdaptive(ticket) && audio.boundary_hash() != video.boundary_hash(),
          .units_per_second = GetUnitRate(audio.storage())};
}

}  // namespace

const proto::RenditionInfo* FindRendition(const CatalogView& catalog, const proto::Ticket& ticket) {
  const proto::TitleRecord* title = catalog.FindById(TitleId{ticket.title_id()});
  const proto::TitleInfo* version = title == nullptr ? nullptr : FindVersion(*title, ticket.title_version());
  if (version != nullptr && HasTracks(*version)) {
    const std::optional<uint32_t> track = FindMainTrack(*version, ticket);
    return track ? &GetStorageInfo(*version, *track) : nullptr;
  }
  if (version == nullptr || std::cmp_greater_equal(ticket.rendition(), version->renditions_size())) return nullptr;
  return &version->renditions(static_cast<int>(ticket.rendition()));
}

Reservation MakeReservation(const CatalogView& catalog, const proto::StreamRecord& record, GroupLayout layout) {
  const proto::Ticket& ticket = record.ticket();
  const proto::TitleRecord& title = *catalog.FindById(TitleId{ticket.title_id()});
  const proto::RenditionInfo& rendition = *FindRendition(catalog, ticket);
  std::vector<ReplicaId> covered_replicas;
  for (const proto::CoveredRendition& covered : ticket.lower_renditions())
    covered_replicas.push_back(ReplicaId{covered.replica_id()});
  for (const proto::ReplicaRecord* replica : ListTrackReplicas(title, ticket)) {
    if (replica != nullptr && replica->info().replica_id() != ticket.replica_id())
      covered_replicas.push_back(GetReplicaId(*replica));
  }
  Reservation reservation{
      .resume_epoch = ticket.resume_epoch(),
      .replica = {.id = ReplicaId{ticket.replica_id()},
                  .map = {layout.scheme(), ticket.seed(), rendition.unit_count()},
                  .duration = Duration(rendition.duration_us()),
                  .bits_per_second = GetMeanBitrate(rendition),
                  .max_unit_length = rendition.max_unit_length(),
                  .partial_saving = rendition.partial_saving()},
      .profile = {.bits_per_second = std::max<double>(GetMeanBitrate(rendition), ticket.reserved_bits_per_second()),
                  .stripe_bits_per_second_deviation = rendition.stripe_bits_per_second_deviation(),
                  .mirror_level = ticket.mirror_level(),
                  .viewer_xor = ticket.has_prefix_xor() ? ViewerXor::kPrefixAndQ : ViewerXor::kNone,
                  .partial_saving = ticket.topology() == proto::TOPOLOGY_CHAIN ? rendition.partial_saving() : 0,
                  .audio = GetAudioProfile(title, ticket),
                  .units_per_second = GetUnitRate(rendition)},
      .phase = GetUpdateTime(record) - Duration(record.position_us()),
      .covered_replicas = std::move(covered_replicas),
      .pauses_without_connection = PausesWithoutConnection(record),
      .is_cached = ticket.delivery() == proto::Ticket::GATEWAY && ticket.link_id() != 0,
      .is_cdn = ticket.delivery() == proto::Ticket::CDN,
      .is_download = ticket.delivery() == proto::Ticket::DOWNLOAD,
      .admission_unix_us = ticket.admission_unix_us(),
      .end_unix_s = ticket.end_unix_s(),
      .requests_units = RequestsUnits(ticket)};
  if (reservation.requests_units)
    reservation.priced_tracks = ListPricedTracks(title, ticket, reservation.replica.bits_per_second, layout);
  MirrorPricing(catalog, layout).UpdatePrice(reservation);
  return reservation;
}

ReservationTracker::ReservationTracker(StreamContext context, PositionQuorum& quorum, ReservationTable& table,
                                       Callback<StreamId> on_change)
    : context_(context),
      quorum_(quorum),
      table_(table),
      on_change_(std::move(on_change)),
      group_(quorum.fence().group()),
      scheme_(GetErasureScheme(context.cluster.FindGroup(group_)->config)),
      recovery_timer_(context.loop.CreateTimer([this] { StartRecovery(); })),
      poll_timer_(context.loop.CreateTimer([this] { PollNextNode(); })) {
  StartRecovery();
}

bool ReservationTracker::HasLease() const {
  const auto is_recent = [this](const auto& entry) { return context_.loop.Now() - entry.second < kLeaseDuration; };
  return std::cmp_greater(std::ranges::count_if(poll_times_, is_recent),
                          scheme_.group_size() - QuorumPolicy(scheme_).GetReadQuorum());
}

void ReservationTracker::StartRecovery() {
  recovery_lifetime_.Reset();
  const uint64_t group_id = context_.cluster.FindGroup(group_)->config.group_id();
  if (!context_.catalog.IsGroupRestored(group_id)) return recovery_timer_->StartAfter(kRecoveryRetryDelay);
  quorum_.ReadReservedRecords(std::bind_front(&ReservationTracker::RecoverStreams, this));
}

void ReservationTracker::RecoverStreams(const Result<StreamRecordMap>& candidates) {
  if (!candidates) return recovery_timer_->StartAfter(kRecoveryRetryDelay);
  const auto count_stream = [this](const Result<>& reconciled) {
    if (!reconciled) return recovery_timer_->StartAfter(kRecoveryRetryDelay);
    if (--unrecovered_count_ > 0) return;
    spdlog::info("recovered {} reservations of group {}", table_.size(), group_);
    is_recovered_ = true;
    copy_search_ = FindMissingCopies();
    PollNextNode();
  };
  unrecovered_count_ = 1;
  for (const auto& [id, record] : *candidates) {
    if (table_.FindReservation(id) != nullptr) continue;  // An earlier attempt has recovered it.
    ++unrecovered_count_;
    ReconcileStream(id, recovery_lifetime_.Bind(count_stream));
  }
  count_stream({});
}

void ReservationTracker::ReconcileStream(StreamId id, Completion<> done) {
  quorum_.ReadRecord(id, [this, id, done = std::move(done)](const Result<proto::StreamRecord>& record) mutable {
    if (!record) return done(ForwardError(record));
    if (record->has_ticket() && table_.FindReservation(id) == nullptr) {
      // A stream whose title this head-end has not yet read plays on and is adopted by a later round.
      if (!HasReservation(*record, group_)) {
        quorum_.WriteRecord(*record);
      } else if (FindRendition(context_.catalog, record->ticket()) != nullptr) {
        // The writer's clock may have been ahead.
        proto::StreamRecord current_record = *record;
        SetUpdateTime(std::min(GetUpdateTime(*record), context_.loop.GetWallTime()), current_record);
        Reservation reservation = MakeReservation(context_.catalog, current_record, table_.layout());
        MirrorPricing(context_.catalog, table_.layout()).RecoverPrice(reservation);
        table_.PutReservation(id, reservation);
        table_.RecordConnection(id, record->is_paused());
      }
      on_change_(id);
    }
    done({});
  });
}

// A stream that stops before the recovery has no reservation whose end this owner could notice.
Task<> ReservationTracker::FindMissingCopies() {
  proto::FindStreams request;
  request.set_matches_missing_copies(true);
  while (true) {
    auto read = co_await SearchGroup(context_, context_.cluster.FindGroup(group_)->config, request);
    const bool is_complete = read && read->is_current;
    if (is_complete) {
      for (const auto& [id, record] : read->records) on_change_(id);
    }
    read = QuorumRead();
    const Duration delay = is_complete ? kCopySearchInterval : kCopySearchRetryDelay;
    co_await SleepFor(context_.loop, delay);
  }
}

void ReservationTracker::ReleaseStream(StreamId id, uint64_t resume_epoch) {
  const Reservation* reservation = table_.FindReservation(id);
  if (reservation == nullptr || reservation->resume_epoch > resume_epoch) return;
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(std::to_underlying(id));
  record.set_released_epoch(reservation->resume_epoch);
  quorum_.WriteRecord(record);
  MergeStreamRecord(record, unsynced_releases_[id]);
  table_.RecordClose(id, context_.loop.GetWallTime());
  table_.EraseReservation(id);
  on_change_(id);
}

void ReservationTracker::PollNextNode() {
  poll_timer_->StartAfter(kPollRound / scheme_.group_size());
  if (next_slot_ == scheme_.group_size()) FinishPollRound();
  const SlotIndex slot = next_slot_++;
  proto::PollViewers request;
  *request.mutable_fence() = quorum_.fence();
  request.set_start_epoch(quorum_.ReadStartClock());
  const proto::SlotAssignment& node = context_.cluster.FindGroup(group_)->config.slots(static_cast<int>(slot));
  context_.rpc_client.Call<proto::ViewerList>(
      node.internal_address(), request, kPollRound,
      lifetime_.Bind([this, slot, time = context_.loop.Now()](const Result<proto::ViewerList>& viewers) {
        if (!viewers) return;
        poll_times_[slot] = time;
        answered_slots_ |= GetSlotBit(slot);
        HandleViewers(*viewers);
      }));
}

void ReservationTracker::HandleViewers(const proto::ViewerList& viewers) {
  for (int index = 0; index < viewers.stream_ids_size(); ++index) {
    const StreamId id{viewers.stream_ids(index)};
    const ViewerState state = ViewerState::Decode(viewers.states().at(index));
    if (state.is_paused && table_.FindReservation(id) != nullptr && !table_.IsPaused(id)) on_change_(id);
    const Reservation* reservation = table_.RecordConnection(id, state.is_paused);
    if (reservation == nullptr) {
      unknown_ids_.insert(id);
      continue;
    }
    if (state.mirror_level > reservation->profile.mirror_level) RaiseMirrorLevel(id, *reservation, state.mirror_level);
    if (index < viewers.playheads_ms_size() && viewers.playheads_ms(index) > 0) {
      table_.SetPhase(id, context_.loop.GetWallTime() - std::chrono::milliseconds(viewers.playheads_ms(index)));
      on_change_(id);
    }
  }
  for (const uint64_t id : viewers.changed_stream_ids()) on_change_(StreamId{id});
  for (int index = 0; index < viewers.closed_stream_ids_size(); ++index) {
    ReleaseStream(StreamId{viewers.closed_stream_ids(index)}, viewers.closed_epochs(index));
  }
}

// The level comes from the viewer, so it counts only if the replica has those layers.
void ReservationTracker::RaiseMirrorLevel(StreamId id, const Reservation& reservation, uint32_t mirror_level) {
  const proto::TitleRecord* title = context_.catalog.FindByReplica(reservation.replica.id);
  if (title == nullptr) return;
  const proto::ReplicaRecord* replica = FindReplica(*title, reservation.replica.id);
  if (mirror_level <= std::max(replica->info().mirror_level(), replica->retained_mirror_level())) {
    table_.RepriceReservation(id, [&](Reservation& repriced) { repriced.profile.mirror_level = mirror_level; });
  }
}

void ReservationTracker::RepriceRequestingStreams() {
  MirrorPricing pricing(context_.catalog, table_.layout());
  for (const StreamId id : table_.ListStreams(std::bind_front(&MirrorPricing::IsOutdated, &pricing)))
    table_.RepriceReservation(id, std::bind_front(&MirrorPricing::UpdatePrice, &pricing));
}

void ReservationTracker::FinishPollRound() {
  next_slot_ = 0;
  RepriceRequestingStreams();
  for (const StreamId id : std::exchange(unknown_ids_, {})) ReconcileStream(id, [](const Result<>&) {});
  // Counting rounds instead of time excludes a pause of this process, and any time in which no resume could succeed.
  if (!QuorumPolicy(scheme_).IsReadQuorum(std::exchange(answered_slots_, 0))) return;
  SyncReleases();
  const AdmissionOptions& options = context_.options;
  const std::set<StreamId> unpaused_ids = std::exchange(unpaused_ids_, {});
  for (const StreamId id :
       table_.AdvanceClock(kPollRound, options.reconnect_grace + kExpirySlack, options.max_pause + kExpirySlack)) {
    if (table_.FindReservation(id)->pauses_without_connection && !table_.IsPaused(id) && !unpaused_ids.contains(id)) {
      pause_reads_.AddTask(ReadPauseState(id));
    } else {
      ReleaseStream(id, std::numeric_limits<uint64_t>::max());
    }
  }
  for (const StreamId id : table_.ListDisconnectedPauses(options.reconnect_grace))
    pause_reads_.AddTask(ReadPauseState(id));
}

void ReservationTracker::SyncReleases() {
  for (auto& [id, record] : std::exchange(unsynced_releases_, {})) {
    quorum_.WriteRecord(record, lifetime_.Bind([this, record](const Result<proto::StreamRecord>& written) {
      if (!written) MergeStreamRecord(record, unsynced_releases_[GetStreamId(record)]);
    }));
  }
}

Task<> ReservationTracker::ReadPauseState(StreamId id) {
  auto record = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, id);
  if (!record) co_return {};
  if (record->is_paused() && HasReservation(*record, group_)) {
    table_.RecordConnection(id, /*is_paused=*/true);
  } else {
    table_.EndPause(id);
    unpaused_ids_.insert(id);
  }
  co_return {};
}

}  // namespace stripecast
