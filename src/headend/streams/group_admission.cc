#include "headend/streams/group_admission.h"

#include <limits>

#include "headend/streams/stream_id.h"
#include "protocol/ticket_renditions.h"

namespace stripecast {
namespace {

// The stream by which the capacity of an idle group is stated.
constexpr double kTypicalBitsPerSecond = 4e6;
constexpr Duration kCopyReserveDuration = 2 * kRefusalRetryDelay;

}  // namespace

GroupAdmission::GroupAdmission(StreamContext context, PositionQuorum& quorum)
    : context_(context),
      group_(quorum.fence().group()),
      quorum_(quorum),
      table_(GetResources().group_size),
      tracker_(context, quorum, table_) {}

GroupResources GroupAdmission::GetResources() const {
  const GroupView& view = *context_.cluster.FindGroup(group_);
  GroupResources resources{.group_size = static_cast<uint32_t>(view.config.slots_size()),
                           .link_mbit = std::numeric_limits<double>::max(),
                           .disk_mib_s = std::numeric_limits<double>::max(),
                           .reserves_rebuild = view.may_rebuild,
                           .utilization = context_.options.utilization};
  for (const SlotView& slot : view.slots) {
    resources.link_mbit = std::min(resources.link_mbit, slot.properties.link_mbit());
    resources.disk_mib_s = std::min(resources.disk_mib_s, slot.properties.disk_mib_s());
  }
  return resources;
}

void GroupAdmission::ReserveStream(proto::StreamRecord record, bool is_last_replica, RecordCompletion done) {
  proto::Ticket ticket = SelectGroup(record.ticket(), group_);
  const ReplicaId replica_id{ticket.replica_id()};
  const proto::TitleRecord* title = context_.catalog.FindByReplica(replica_id);
  const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, replica_id);
  const proto::RenditionInfo* rendition = FindRendition(context_.catalog, ticket);
  if (replica == nullptr || rendition == nullptr || replica->state() != proto::REPLICA_STATE_SERVING ||
      replica->info().group() != group_) {
    return done(MakeError(ErrorCode::kUnavailable, "replica {} takes no new streams", FormatId(replica_id)));
  }
  ticket.set_mirror_level(context_.options.IsBaseline() ? 0 : replica->info().mirror_level());
  if (record.ticket().group() == group_) record.mutable_ticket()->set_mirror_level(ticket.mirror_level());
  SetUpdateTime(context_.loop.GetWallTime(), record);

  // A copy gets only idle capacity, so the group keeps some for as long as viewers ask for a title that is being
  // copied.
  if (std::ranges::any_of(title->replicas(), [](const auto& copy) { return IsCopying(copy) && !IsMove(copy); })) {
    copy_reserve_end_time_ = context_.loop.Now() + kCopyReserveDuration;
  }
  GroupResources resources = GetResources();
  resources.reserves_rebuild |= context_.loop.Now() < copy_reserve_end_time_;
  if (resources.link_mbit == 0) {
    return done(MakeError(ErrorCode::kUnavailable, "no node of group {} has registered its link_mbit yet", group_));
  }
  if (!CanSendUnit(resources, rendition->max_unit_length())) {
    return done(MakeError(ErrorCode::kResourceExhausted,
                          "\"{}\" has a unit of {} bytes, too large for link_mbit = {} and disk_mib_s = {} in group {}",
                          title->name(), rendition->max_unit_length(), resources.link_mbit, resources.disk_mib_s,
                          group_));
  }
  const GroupView& view = *context_.cluster.FindGroup(group_);
  if (!overload_limit_.AllowsStream(view.slots, table_.size(), context_.loop.Now())) {
    return done(
        MakeError(ErrorCode::kResourceExhausted, "the nodes of group {} are short of CPU time; retry later", group_));
  }
  const Reservation reservation = MakeReservation(record, ticket, *rendition);
  if (HasStartupBacklog(view) || NeedsRecoveryCapacity(view, ComputeLoadShare(resources, table_.load())) ||
      !table_.HasCapacity(reservation, resources)) {
    ExpireRefusals();
    if (is_last_replica) refusals_.push_back({context_.loop.Now(), replica_id, reservation.profile.bits_per_second});
    return done(MakeError(ErrorCode::kResourceExhausted, "no capacity for another stream of \"{}\"; retry later",
                          title->name()));
  }

  if (ticket.stream_id() == 0) record.mutable_ticket()->set_stream_id(std::to_underlying(GenerateStreamId()));
  const StreamId id = GetStreamId(record);
  table_.PutReservation(id, reservation);
  StoreRecord(std::move(record), [this, id, epoch = reservation.resume_epoch,
                                  done = std::move(done)](Result<proto::StreamRecord> stored) mutable {
    if (!stored) tracker_.ReleaseStream(id, epoch);
    done(std::move(stored));
  });
}

StreamId GroupAdmission::GenerateStreamId() const {
  while (true) {
    const StreamId id = MakeStreamId(group_, context_.loop.GetWallTime(), context_.loop.GenerateRandom());
    if (FindReservation(id) == nullptr) return id;
  }
}

void GroupAdmission::ReissueTicket(proto::StreamRecord record, RecordCompletion done) {
  Reservation reservation = *FindReservation(GetStreamId(record));
  const WallTime now = context_.loop.GetWallTime();
  reservation.resume_epoch = GetNextEpoch(std::max(reservation.resume_epoch, record.ticket().resume_epoch()), now);
  reservation.phase = now - Duration(record.position_us());
  table_.PutReservation(GetStreamId(record), reservation);
  record.mutable_ticket()->set_resume_epoch(reservation.resume_epoch);
  record.mutable_ticket()->set_mirror_level(reservation.profile.mirror_level);
  StoreRecord(std::move(record), std::move(done));
}

void GroupAdmission::AdoptTicket(proto::StreamRecord record, RecordCompletion done) {
  Reservation reservation = *FindReservation(GetStreamId(record));
  reservation.resume_epoch = std::max(reservation.resume_epoch, record.ticket().resume_epoch());
  table_.PutReservation(GetStreamId(record), reservation);
  StoreRecord(std::move(record), std::move(done));
}

void GroupAdmission::StoreRecord(proto::StreamRecord record, RecordCompletion done) {
  record.clear_generation();
  record.clear_sequence();
  record.clear_is_paused();
  quorum_.WriteRecord(record, std::move(done));
}

void GroupAdmission::ReleaseStream(StreamId id) { tracker_.ReleaseStream(id, std::numeric_limits<uint64_t>::max()); }

void GroupAdmission::ExpireRefusals() {
  while (!refusals_.empty() && context_.loop.Now() - refusals_.front().time > kRefusalRetryDelay) refusals_.pop_front();
}

std::pair<uint32_t, StreamLoad> GroupAdmission::EstimateCapacity() const {
  const GroupResources resources = GetResources();
  StreamLoad mean_load;
  if (table_.size() == 0) {
    mean_load = PriceStream(resources.group_size,
                            {.bits_per_second = kTypicalBitsPerSecond, .viewer_xor = context_.options.GetViewerXor()});
  } else {
    mean_load.Add(table_.load(), 1 / static_cast<double>(table_.size()));
  }
  return {ComputeMaxStreamCount(resources, mean_load), mean_load};
}

proto::AdmissionStatus GroupAdmission::GetStatus() const {
  proto::AdmissionStatus status;
  status.set_admitted_viewers(table_.size());
  status.set_capacity_viewers(EstimateCapacity().first);
  status.set_utilization(ComputeLoadShare(GetResources(), table_.load()));
  status.set_admitted_mbit(table_.load().played_rate / 1e6);
  status.set_is_admitting(true);
  return status;
}

proto::GroupDemand GroupAdmission::GetDemand() {
  ExpireRefusals();
  std::map<ReplicaId, proto::ReplicaDemand> replicas;
  for (const auto& [id, usage] : table_.replicas()) replicas[id].set_admitted_bits_per_second(usage.bits_per_second);
  for (const Refusal& refusal : refusals_) {
    proto::ReplicaDemand& replica = replicas[refusal.replica];
    replica.set_refused_bits_per_second(replica.refused_bits_per_second() + refusal.bits_per_second);
  }
  proto::GroupDemand demand;
  demand.set_group(group_);
  const auto [stream_count, mean_load] = EstimateCapacity();
  demand.set_capacity_bits_per_second(table_.size() == 0 ? ComputeBudget(GetResources())
                                                         : std::max(stream_count, 1U) * mean_load.link_rate);
  for (auto& [id, replica] : replicas) {
    replica.set_replica_id(std::to_underlying(id));
    *demand.add_replicas() = std::move(replica);
  }
  return demand;
}

ReplicaPins GroupAdmission::GetReplicaPins(ReplicaId replica) const {
  const auto usage = table_.replicas().find(replica);
  const size_t covering_count = table_.CountCoveringReservations(replica);
  if (usage == table_.replicas().end()) return {covering_count};
  return {usage->second.reservation_count + covering_count, usage->second.GetPinnedMirrorLevel()};
}

}  // namespace stripecast
