#include "headend/admission/group_admission.h"

#include <bit>
#include <cmath>
#include <limits>

#include "headend/accounts/shard_entry.h"
#include "headend/admission/mirror_pricing.h"
#include "protocol/capacity.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

// The stream by which the capacity of an idle group is stated.
constexpr double kTypicalBitsPerSecond = 4e6;
constexpr double kMinDemand = 1;  // In bits per second. Less is a rounding error.
constexpr Duration kCopyReserveDuration = 2s;
// More frequent resumes of one stream delay no other.
constexpr Duration kMinResumeInterval = 5s;
constexpr Duration kCpuUpdateInterval = 250ms;
// After an outage, nodes need this long to report the backlog of the stalled viewers. Above this load, those
// viewers would wait for the capacity that new ones take.
constexpr Duration kOutageHoldDuration = 3s;
constexpr double kMinOutageHoldLoad = 0.5;

// Returns whether admitted viewers have long been waiting for a healthy node of `group`. In a full group, they get only
// the capacity that ending streams release, so new viewers must not take it.
bool HasStartupBacklog(const GroupView& group) {
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    if (group.slots[slot].status.delivery().has_startup_backlog() && !HasSlot(group.GetFaultySlots(), slot))
      return true;
  }
  return false;
}

std::unexpected<Error> MakeRefusalError(const Refusal& refusal, std::string_view reason) {
  return std::unexpected(Error{ErrorCode::kResourceExhausted,
                               fmt::format("{} (resource={})", reason, GetResourceName(refusal.resource)), refusal});
}

}  // namespace

SlotMask GetFailedSlots(const GroupView& group) {
  return group.suspected_slots | group.unrebuilt_slots | (group.awaits_reports ? 0 : group.silent_slots);
}

GroupAdmission::GroupAdmission(StreamContext context, PositionQuorum& quorum, Callback<StreamId> on_change)
    : context_(context),
      group_(quorum.fence().group()),
      quorum_(quorum),
      table_(GetGroupLayout(context.cluster.FindGroup(group_)->config)),
      tracker_(context, quorum, table_, std::move(on_change)),
      forecast_(table_, std::bind_front(&GroupAdmission::FetchManifest, this)),
      cpu_timer_(context.loop.CreateTimer([this] { UpdateCpuCapacity(); })) {
  UpdateCpuCapacity();
}

void GroupAdmission::UpdateCpuCapacity() {
  cpu_timer_->StartAfter(kCpuUpdateInterval);
  cpu_capacity_ = EstimateCpuCapacity(context_.cluster.GetGroups(), group_);
  const GroupView& view = *context_.cluster.FindGroup(group_);
  if (!view.CanTolerate(GetFailedSlots(view))) outage_hold_end_time_ = context_.loop.Now() + kOutageHoldDuration;
  recovery_pacer_.Update(HasStartupBacklog(view), context_.loop.Now());
  double origin_mbit = 0;
  for (SlotIndex slot = 0; slot < view.slots.size(); ++slot) {
    if (!HasSlot(view.GetFaultySlots(), slot)) origin_mbit += view.slots[slot].status.delivery().origin_mbit();
  }
  table_.UpdateOrigin(kCpuUpdateInterval, 1e6 * origin_mbit,
                      context_.options.cdn_origin_share * ComputeBudget(GetResources()));
}

GroupResources GroupAdmission::GetResources() const {
  const GroupView& view = *context_.cluster.FindGroup(group_);
  GroupResources resources{.scheme = GetErasureScheme(view.config),
                           .link_mbit = std::numeric_limits<double>::max(),
                           .disk_mib_s = std::numeric_limits<double>::max(),
                           .reserves_rebuild = view.may_rebuild,
                           .utilization = context_.options.utilization,
                           .cache_bytes = context_.options.IsBaseline() ? 0 : std::numeric_limits<double>::max(),
                           .cpu_mbit = cpu_capacity_.node_mbit,
                           .cpu_stream_mbit = cpu_capacity_.stream_mbit,
                           .discard_rate = table_.discard_rate(),
                           .reserved_faults = table_.layout().reserved_fault_count(),
                           .gateway_count = context_.cluster.GetGatewayCount()};
  for (const auto& [index, rate] : context_.catalog.GetFeedRates(group_)) {
    const GroupView* target = context_.cluster.FindGroup(index);
    if (target != nullptr && target->IsReadable()) resources.feed_rate += static_cast<double>(rate);
  }
  for (const SlotView& slot : view.slots) {
    resources.link_mbit = std::min(resources.link_mbit, slot.properties.link_mbit());
    resources.disk_mib_s = std::min(resources.disk_mib_s, slot.properties.disk_mib_s());
    resources.disk_iops =
        std::min(resources.disk_iops, GetDiskIops(slot.properties.disk_mib_s(), slot.properties.disk_iops()));
    resources.cache_bytes = std::min(resources.cache_bytes, slot.properties.cache_mib() * 0x1p20);
  }
  for (SlotIndex slot = 0; slot < view.slots.size(); ++slot) {
    if (HasSlot(view.GetFaultySlots(), slot)) continue;
    resources.excess_rate = std::max(resources.excess_rate, 1e6 * view.slots[slot].status.delivery().excess_mbit());
  }
  return resources.WithReadsOf(table_.load());
}

void GroupAdmission::ReserveStream(proto::StreamRecord record, bool is_last_replica, RecordCompletion done) {
  proto::Ticket& ticket = *record.mutable_ticket();
  const ReplicaId replica_id{ticket.replica_id()};
  const proto::TitleRecord* title = context_.catalog.FindByReplica(replica_id);
  const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, replica_id);
  const proto::RenditionInfo* rendition = FindRendition(context_.catalog, ticket);
  if (replica == nullptr || rendition == nullptr || !TakesStreams(*replica) || replica->info().group() != group_) {
    return done(MakeError(ErrorCode::kUnavailable, "replica {} takes no new streams", FormatId(replica_id)));
  }
  if (const GroupView* source = context_.cluster.FindGroup(replica->write().feed().source_group());
      IsPartial(*replica) && (source == nullptr || !source->IsReadable())) {
    return done(
        MakeError(ErrorCode::kUnavailable, "the source of partial replica {} is not readable", FormatId(replica_id)));
  }
  ticket.set_mirror_level(context_.options.IsBaseline() ? 0 : replica->info().mirror_level());
  SetUpdateTime(context_.loop.GetWallTime(), record);

  // A copy gets only idle capacity, so the group keeps some for as long as viewers ask for a title that is being
  // copied. A partial copy has its feed instead.
  if (std::ranges::any_of(title->replicas(),
                          [](const auto& copy) { return IsCopying(copy) && !IsMove(copy) && !IsPartial(copy); })) {
    copy_reserve_end_time_ = context_.loop.Now() + kCopyReserveDuration;
  }
  GroupResources resources = GetResources();
  resources.reserves_rebuild |= context_.loop.Now() < copy_reserve_end_time_;
  if (resources.link_mbit == 0) {
    return done(MakeError(ErrorCode::kUnavailable, "no node of group {} has registered its link_mbit yet", group_));
  }
  const GroupView& view = *context_.cluster.FindGroup(group_);
  if (const SlotMask failed_slots = GetFailedSlots(view); !view.CanTolerate(failed_slots)) {
    return done(MakeError(ErrorCode::kUnavailable,
                          "group {} has {} faulty slots and admits no stream; start their nodes", group_,
                          std::popcount(failed_slots)));
  }
  if (!CanSendUnit(resources, rendition->max_unit_length(), /*has_long_units=*/!rendition->allows_look_ahead())) {
    return done(MakeRefusalError({GetSlowestResource(resources), RefusalLog::kMaxRetryDelay},
                                 fmt::format("\"{}\" has a unit of {} bytes, too large for link_mbit = {}, disk_mib_s "
                                             "= {} and disk_iops = {} in group {}",
                                             title->name(), rendition->max_unit_length(), resources.link_mbit,
                                             resources.disk_mib_s, resources.disk_iops, group_)));
  }
  const Reservation reservation = MakeReservation(context_.catalog, record, table_.layout());
  const Reservation* const held = FindReservation(GetStreamId(record));
  const std::optional<Reservation> previous = held == nullptr ? std::nullopt : std::optional(*held);
  // The holder of a stopping ticket only stores a position, which needs no capacity, and a download uses spare
  // capacity.
  if (const auto resource = record.viewer().is_stopping() || reservation.is_download
                                ? std::nullopt
                                : TryReserveStream(record, reservation, resources)) {
    if (forecast_.IsAwaitingManifest()) {
      return done(MakeError(ErrorCode::kUnavailable, "group {} is reading the manifests of its titles; retry", group_));
    }
    const Refusal refusal = MakeRefusal(*resource, replica_id, resources);
    if (is_last_replica) {
      refusals_.AddRefusal(refusal, replica_id, std::llround(reservation.profile.bits_per_second), context_.loop.Now());
    }
    return done(
        MakeRefusalError(refusal, fmt::format("no capacity for another stream of \"{}\"; retry later", title->name())));
  }

  if (ticket.stream_id() == 0) ticket.set_stream_id(std::to_underlying(GenerateStreamId(ticket)));
  const StreamId id = GetStreamId(record);
  table_.PutReservation(id, reservation);
  StoreRecord(std::move(record), [this, id, previous, epoch = reservation.resume_epoch,
                                  done = std::move(done)](Result<proto::StreamRecord> stored) mutable {
    const Reservation* const current = FindReservation(id);
    if (!stored && previous && current != nullptr && current->resume_epoch == epoch) {
      Reservation restored = *previous;
      restored.resume_epoch = epoch;  // Some nodes may have it.
      table_.PutReservation(id, restored);
    } else if (!stored) {
      tracker_.ReleaseStream(id, epoch);
    }
    done(std::move(stored));
  });
}

std::optional<Resource> GroupAdmission::TryReserveStream(const proto::StreamRecord& record,
                                                         const Reservation& reservation,
                                                         const GroupResources& resources) {
  const TimePoint now = context_.loop.Now();
  if (FindReservation(GetStreamId(record)) == nullptr && returning_viewers_.Blocks(record, now))
    return ComputeLoadShare(resources, table_.load()).resource;
  const std::optional<Resource> resource = TryReplaceStream(GetStreamId(record), reservation, resources);
  returning_viewers_.RecordDecision(record, /*is_admitted=*/!resource, now);
  return resource;
}

std::optional<Resource> GroupAdmission::TryReplaceStream(StreamId id, const Reservation& reservation,
                                                         const GroupResources& resources) {
  if (FindReservation(id) == nullptr) return TryAddStream(reservation, resources);
  const Reservation previous = *FindReservation(id);
  if (previous.replica.id == reservation.replica.id && !previous.is_download &&
      (reservation.is_cdn || !previous.is_cdn) &&
      previous.profile.bits_per_second >= reservation.profile.bits_per_second &&
      previous.profile.mirror_level <= reservation.profile.mirror_level) {
    return std::nullopt;
  }
  const bool is_paused = table_.IsPaused(id);
  table_.EraseReservation(id);
  const std::optional<Resource> resource = TryAddStream(reservation, resources);
  table_.PutReservation(id, previous);
  table_.RecordConnection(id, is_paused);
  return resource;
}

std::optional<Resource> GroupAdmission::TryAddStream(const Reservation& reservation, const GroupResources& resources) {
  const TimePoint now = context_.loop.Now();
  if (HasStartupBacklog(*context_.cluster.FindGroup(group_)) || !recovery_pacer_.CanAdmit(now))
    return ComputeLoadShare(resources, table_.load()).resource;
  if (now < outage_hold_end_time_) {
    if (const LoadShare share = ComputeLoadShare(resources, table_.load()); share.value > kMinOutageHoldLoad)
      return share.resource;
  }
  if (!start_queue_.CanStart(now)) return Resource::kCpu;
  if (!FitsInFeed(reservation)) return Resource::kLink;
  if (const auto resource = forecast_.TryAddStream(reservation, resources, context_.loop.GetWallTime()))
    return resource;
  start_queue_.RecordStart(cpu_capacity_.GetStartInterval(reservation.profile.bits_per_second), now);
  refusals_.RecordAdmission(now);
  recovery_pacer_.RecordAdmission(reservation.profile.bits_per_second / GetGroupRate(resources), now);
  return std::nullopt;
}

// A seek to a random position costs the source one stream with the probability of the missing share.
bool GroupAdmission::FitsInFeed(const Reservation& reservation) const {
  const proto::TitleRecord& title = *context_.catalog.FindByReplica(reservation.replica.id);
  const proto::ReplicaRecord& replica = *FindReplica(title, reservation.replica.id);
  if (!IsPartial(replica)) return true;
  double rate = reservation.profile.bits_per_second * (1 - replica.write().feed().filled_share());
  for (const proto::ReplicaRecord& other : title.replicas()) {
    if (!IsPartial(other)) continue;
    if (const auto usage = table_.replicas().find(GetReplicaId(other)); usage != table_.replicas().end())
      rate += usage->second.bits_per_second * (1 - other.write().feed().filled_share());
  }
  return rate <= static_cast<double>(replica.write().feed().bits_per_second());
}

FeedCapacity GroupAdmission::GetFeedCapacity() const {
  const GroupResources resources = GetResources();
  if (HasStartupBacklog(*context_.cluster.FindGroup(group_))) return {};
  return {ComputeSpareFeedRate(resources, forecast_.ComputeLoad(resources)), GetGroupRate(resources)};
}

Refusal GroupAdmission::MakeRefusal(Resource resource, ReplicaId replica, const GroupResources& resources) {
  const double paced_rate =
      resource == Resource::kStartRate ? GetGroupRate(resources) / ToSeconds(Audience::kFillTime) : 0;
  const Duration mean_delay = refusals_.ComputeRetryDelay(replica, paced_rate, context_.loop.Now());
  return {resource, mean_delay / 2 + Duration(context_.loop.GenerateRandom() % mean_delay.count()),
          /*is_of_burst=*/resource == Resource::kCpu && !start_queue_.CanStart(context_.loop.Now())};
}

Task<Manifest> GroupAdmission::FetchManifest(ReplicaId replica_id) {
  const proto::TitleRecord* title = context_.catalog.FindByReplica(replica_id);
  const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, replica_id);
  const proto::TitleInfo* version = replica == nullptr ? nullptr : FindVersion(*title, replica->version());
  if (version == nullptr) co_return MakeError(ErrorCode::kNotFound, "replica {} was deleted", FormatId(replica_id));
  proto::ReplicaLocation location;
  *location.mutable_replica() = replica->info();
  *location.mutable_group() = context_.cluster.FindGroup(group_)->config;
  ReplicaReader reader(context_.loop, context_.rpc_client, std::move(location));
  for (SlotIndex slot = 0; slot < table_.scheme().group_size(); ++slot) {
    if (HasSlot(context_.cluster.FindGroup(group_)->GetFaultySlots(), slot)) reader.AvoidSlot(slot);
  }
  const auto bytes = co_await reader.FetchManifest(GetStorageInfo(*version, replica->info()).manifest_sha256());
  if (!bytes) co_return ForwardError(bytes);
  co_return Manifest::Parse(bytes->span());
}

StreamId GroupAdmission::GenerateStreamId(const proto::Ticket& ticket) {
  const ShardIndex shard = ChooseStreamShard(ticket, context_.loop.GenerateRandom());
  while (true) {
    const StreamId id = MakeStreamId(group_, shard, context_.loop.GetWallTime(), ++serial_number_);
    if (FindReservation(id) == nullptr) return id;
  }
}

void GroupAdmission::ReissueTicket(proto::StreamRecord record, RecordCompletion done) {
  Reservation reservation = *FindReservation(GetStreamId(record));
  const uint64_t previous_epoch = reservation.resume_epoch;
  // A new viewer may have other tracks. They differ only in audio and subtitles, so it is not refused for that.
  if (FindRendition(context_.catalog, record.ticket()) != nullptr) {
    const Reservation previous = std::exchange(reservation, MakeReservation(context_.catalog, record, table_.layout()));
    MirrorPricing(context_.catalog, table_.layout()).InheritPrice(previous, reservation);
  }
  const WallTime now = context_.loop.GetWallTime();
  reservation.resume_epoch = GetNextEpoch(std::max(previous_epoch, record.ticket().resume_epoch()), now);
  reservation.phase = now - Duration(record.position_us());
  reservation.pauses_without_connection = PausesWithoutConnection(record);
  table_.PutReservation(GetStreamId(record), reservation);
  record.mutable_ticket()->set_resume_epoch(reservation.resume_epoch);
  record.mutable_ticket()->set_mirror_level(reservation.profile.mirror_level);
  StoreRecord(std::move(record), std::move(done));
}

Duration GroupAdmission::ScheduleResume(StreamId id) {
  const Reservation& reservation = *FindReservation(id);
  const TimePoint now = context_.loop.Now();
  const Duration delay = std::min(start_queue_.GetResumeDelay(now), context_.options.reconnect_grace / 2);
  const WallTime issue_time{Duration(reservation.resume_epoch)};  // See GetNextEpoch.
  if (std::chrono::abs(context_.loop.GetWallTime() - issue_time) >= kMinResumeInterval)
    start_queue_.RecordStart(cpu_capacity_.GetResumeInterval(reservation.profile.bits_per_second), now);
  return delay;
}

void GroupAdmission::StoreRecord(proto::StreamRecord record, RecordCompletion done) {
  record.clear_generation();
  record.clear_sequence();
  quorum_.WriteRecord(record, std::move(done));
}

std::pair<uint32_t, StreamLoad> GroupAdmission::EstimateCapacity(const GroupResources& resources,
                                                                 const StreamLoad& load) const {
  StreamLoad mean_load;
  if (table_.CountViewers() == 0) {
    mean_load = ComputeStreamLoad(resources.GetLayout(), {.bits_per_second = kTypicalBitsPerSecond,
                                                          .viewer_xor = context_.options.GetViewerXor()});
  } else {
    mean_load.Add(load, 1 / static_cast<double>(table_.CountViewers()));
  }
  return {ComputeMaxStreamCount(resources, mean_load), mean_load};
}

proto::AdmissionStatus GroupAdmission::GetStatus() const {
  proto::AdmissionStatus status;
  status.set_admitted_viewers(table_.size());
  status.set_idle_viewers(table_.CountIdleStreams(/*duration=*/5s));  // Longer than two rounds of polls.
  const GroupResources resources = GetResources();
  const StreamLoad load = forecast_.ComputeLoad(resources);
  const LoadShare share = ComputeLoadShare(resources, load);
  status.set_capacity_viewers(EstimateCapacity(resources, load).first);
  status.set_utilization(share.value);
  status.set_limiting_resource(std::string(GetResourceName(share.resource)));
  status.set_cpu_mbit(resources.cpu_mbit);
  for (const std::string_view name : kResourceNames) status.add_recent_refusals()->set_resource(std::string(name));
  for (const auto& [resource, counter] : refusals_.counters()) {
    status.mutable_recent_refusals(std::to_underlying(resource))->set_count(counter.GetCount(context_.loop.Now()));
  }
  status.set_admitted_mbit(table_.load().played_rate / 1e6);
  status.set_is_admitting(true);
  return status;
}

proto::GroupDemand GroupAdmission::GetDemand() {
  std::map<ReplicaId, proto::ReplicaDemand> replicas;
  for (const auto& [id, coverage] : table_.coverages()) {
    if (coverage.demand >= kMinDemand) replicas[id].set_admitted_bits_per_second(coverage.demand);
  }
  for (const auto& [id, rate] : refusals_.GetWaitingRates(context_.loop.Now())) {
    replicas[id].set_refused_bits_per_second(static_cast<double>(rate));
  }
  proto::GroupDemand demand;
  demand.set_group(group_);
  demand.set_requested_share(table_.GetRequestedShare());
  demand.set_is_limited_by_backlog(forecast_.IsLimitedByBacklog(context_.loop.GetWallTime()));
  const auto [stream_count, mean_load] = EstimateCapacity(GetResources(), table_.load());
  demand.set_capacity_bits_per_second(table_.CountViewers() == 0 ? ComputeBudget(GetResources())
                                                                 : std::max(stream_count, 1U) * mean_load.link_rate);
  for (auto& [id, replica] : replicas) {
    replica.set_replica_id(std::to_underlying(id));
    *demand.add_replicas() = std::move(replica);
  }
  return demand;
}

ReplicaPins GroupAdmission::GetReplicaPins(ReplicaId replica) const {
  const auto coverage = table_.coverages().find(replica);
  if (coverage == table_.coverages().end()) return {};
  return {coverage->second.reservation_count, coverage->second.GetPinnedMirrorLevel()};
}

}  // namespace stripecast
