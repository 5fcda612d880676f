#include "node/membership/membership.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <map>
#include <vector>

#include "node/membership/disk_monitor.h"
#include "node/membership/membership_files.h"
#include "node/membership/registration.h"
#include "node/membership/slot_election.h"
#include "protocol/address.h"
#include "protocol/group_config.h"
#include "protocol/group_probe.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// Peers need kSilenceIntervalCount intervals to notice that the previous process of a restarted node has ended.
constexpr uint32_t kMaxFencedIntervalCount = 25;
constexpr Duration kFormerHolderTimeout = 2s;
// Outlasts a transaction of etcd and the next poll.
constexpr Duration kReservationDuration = 10s;

struct Contact {
  std::string address;
  TimePoint time;
};

proto::NodeProperties MakeProperties(const NodeContext& context, const std::string& viewer_address,
                                     const std::string& http_address) {
  const NodeOptions& options = context.options;
  const auto& viewer_host =
      options.viewer_advertise_host.empty() ? options.advertise_host : options.viewer_advertise_host;
  proto::NodeProperties properties;
  properties.set_name(options.name);
  const std::string address = AdvertiseAddress(context.rpc_server.GetAddress(), options.advertise_host);
  const std::string default_domain = options.machine.empty() ? GetAddressHost(address) : options.machine;
  properties.set_failure_domain(options.failure_domain.empty() ? default_domain : options.failure_domain);
  properties.set_machine(options.machine);
  properties.set_disk(options.disk);
  properties.set_machine_link_mbit(options.machine_link_mbit);
  properties.set_internal_address(address);
  properties.set_viewer_address(AdvertiseAddress(viewer_address, viewer_host));
  properties.set_http_address(AdvertiseAddress(http_address, options.advertise_host));
  properties.set_public_url(options.public_url);
  properties.set_link_mbit(options.link_mbit);
  properties.set_disk_mib_s(options.disk_mib_s);
  properties.set_disk_iops(options.disk_iops);
  properties.set_cache_mib(options.cache_mib);
  properties.set_process_id(options.process_id);
  properties.set_data_directory(options.data_directory);
  properties.set_mount_point(options.mount_point);
  return properties;
}

class MembershipImpl final : public Membership {
 public:
  MembershipImpl(NodeContext context, proto::NodeProperties properties, proto::GroupConfig config,
                 Callback<Error> on_fatal_error)
      : context_(context),
        loop_(context.runtime.loop),
        properties_(std::move(properties)),
        on_fatal_error_(std::move(on_fatal_error)),
        writer_(loop_, context.disk),
        heartbeat_timer_(loop_.CreateTimer([this] { RunHeartbeatInterval(); })) {
    if (const auto slot = FindSlot(config, GetNodeId())) stored_assignment_ = config.slots(static_cast<int>(*slot));
    InstallConfig(std::move(config));
    UpdateFence();
  }

  void Start(std::function<proto::NodeStatus()> get_status) override {
    get_status_ = std::move(get_status);
    disk_monitor_.emplace(context_, GetNodeId(), [this] { PublishChanges(false); });
    registration_.emplace(context_, std::bind_front(&MembershipImpl::MakeRegistration, this), [this](Error error) {
      // The group may need the disk of a member, which its peers fence if it is a copy.
      if (error.code != ErrorCode::kAlreadyExists || IsSpare()) on_fatal_error_(std::move(error));
    });
    context_.rpc_server.AddMethod<proto::PeerHeartbeat>(
        Role::kServer, lifetime_.Bind([this](const proto::PeerHeartbeat& heartbeat, const RpcResponder&) {
          HandleHeartbeat(heartbeat);
        }));
    context_.rpc_server.AddMethod<proto::PollNode>(Role::kServer,
                                                   lifetime_.Bind(std::bind_front(&MembershipImpl::HandlePoll, this)));
    context_.rpc_server.AddMethod<proto::ReserveSpare>(
        Role::kServer, lifetime_.Bind(std::bind_front(&MembershipImpl::HandleReservation, this)));
    context_.rpc_server.AddMethod<proto::GetGroupHealth>(
        Role::kAdmin, lifetime_.Bind([this](const proto::GetGroupHealth&, const RpcResponder& responder) {
          responder.Reply(GetGroupHealth());
        }));
    context_.rpc_server.AddMethod<proto::RelayGroupProbe>(
        Role::kServer, lifetime_.Bind([this](const proto::RelayGroupProbe& request, RpcResponder responder) {
          probes_.AddTask(
              RespondWithResult(std::move(responder), ProbeGroupHealth(context_.rpc_client, request.config())));
        }));
    SendHeartbeats();
    heartbeat_timer_->StartAfter(kHeartbeatInterval);
  }

  [[nodiscard]] NodeId GetNodeId() const override { return NodeId{properties_.node_id()}; }
  [[nodiscard]] bool IsHealthy() const override { return !IsFenced() && !HasFailedDisk(); }
  [[nodiscard]] std::optional<SlotIndex> GetSlot() const override { return IsFenced() ? std::nullopt : slot_; }
  [[nodiscard]] const proto::GroupConfig& GetGroupConfig() const override { return config_; }
  [[nodiscard]] SlotMask GetSuspectedSlots() const override { return detector_.GetSuspectedSlots(); }
  [[nodiscard]] TimePoint GetLastSuspicionTime() const override { return last_suspicion_time_; }
  [[nodiscard]] std::string GetOwnerAddress() const override { return GetSlot() ? config_.owner().rpc_address() : ""; }

  [[nodiscard]] std::vector<std::string> ListFormerHolderAddresses() const override {
    std::vector<std::string> addresses;
    if (!GetSlot()) return addresses;
    for (const proto::FormerHolder& former : config_.slots(static_cast<int>(*slot_)).former_holders()) {
      const auto contact = former_holder_contacts_.find(former.node_id());
      if (contact != former_holder_contacts_.end() && loop_.Now() - contact->second.time < kFormerHolderTimeout) {
        addresses.push_back(contact->second.address);
      }
    }
    return addresses;
  }

  void AddObserver(Callback<> observer) override { observers_.push_back(std::move(observer)); }
  void SetLoad(const proto::NodeLoad& load) override { load_ = load; }
  void SetLogVersion(const proto::PeerLogVersion& version) override { log_version_ = version; }
  void SetLogVersionHandler(Callback<const proto::PeerLogVersion&> handler) override {
    log_version_handler_ = std::move(handler);
  }
  [[nodiscard]] SlotMask GetConnectedSlots() const override { return detector_.GetConnectedSlots(); }
  [[nodiscard]] std::vector<proto::NodeLoad> ListPeerLoads() const override { return detector_.ListPeerLoads(); }

  void SetLagging(bool is_lagging) override {
    if (std::exchange(is_lagging_, is_lagging) == is_lagging) return;
    SendHeartbeats();
    loop_.Post(lifetime_.Bind([this] { PublishChanges(false); }));
  }

 private:
  [[nodiscard]] bool IsSpare() const { return !IsGroupMember(config_, GetNodeId()); }
  [[nodiscard]] bool IsFenced() const { return !rival_address_.empty(); }
  [[nodiscard]] bool HasFailedDisk() const { return disk_monitor_ && disk_monitor_->has_failed(); }

  // Returns whether IsFenced() has changed. A disk that has started at a new address may be a copy, so its former
  // address is the rival until a peer answers or all are silent.
  bool UpdateFence() {
    const bool was_fenced = IsFenced();
    rival_address_ = slot_ ? election_.FindWinningRival(detector_.GetConnectedSlots()) : "";
    if (slot_ && !has_heard_peer_ && detector_.GetSilentSlots() == 0 &&
        stored_assignment_.internal_address() != properties_.internal_address()) {
      rival_address_ = stored_assignment_.internal_address();
    }
    return IsFenced() != was_fenced;
  }

  [[nodiscard]] std::optional<proto::RegisterNode> MakeRegistration() const {
    if (IsFenced()) return std::nullopt;
    proto::RegisterNode request;
    *request.mutable_properties() = properties_;
    request.set_is_elected(slot_ &&
                           std::popcount(detector_.GetConnectedSlots()) + 1 >= GetMajority(config_.slots_size()));
    request.set_has_slot(slot_.has_value());
    request.set_stored_mount_point(stored_assignment_.mount_point());
    *request.mutable_group_health() = GetGroupHealth();
    return request;
  }

  [[nodiscard]] proto::GroupHealth GetGroupHealth() const {
    proto::GroupHealth health;
    if (!slot_ || !IsHealthy()) return health;
    SlotMask working_slots = (detector_.GetConnectedSlots() | GetSlotBit(*slot_)) & ~GetSuspectedSlots();
    for (int slot = 0; slot < config_.slots_size(); ++slot) {
      if (config_.slots(slot).needs_rebuild()) working_slots &= ~GetSlotBit(slot);
    }
    health.set_group(config_.group());
    health.set_is_readable(GetErasureScheme(config_).IsReadableFrom(std::popcount(working_slots)));
    return health;
  }

  void HandleReservation(const proto::ReserveSpare& request, const RpcResponder& responder) {
    if (request.node_id() != properties_.node_id() || !IsSpare()) {
      return responder.Fail(MakeError(ErrorCode::kUnavailable, "{} is no longer a spare", properties_.name()));
    }
    if (!request.is_release() || request.group_id() == reserved_group_id_) {
      reserved_group_id_ = request.group_id();
      reservation_end_time_ = loop_.Now() + (request.is_release() ? Duration() : kReservationDuration);
    }
    responder.Reply(proto::Empty());
  }

  [[nodiscard]] bool MayJoinGroup(const proto::GroupConfig& config) const {
    return IsSpare() && IsGroupMember(config, GetNodeId()) &&
           (config.group_id() == reserved_group_id_ || loop_.Now() >= reservation_end_time_);
  }

  // The node may join that group again, in case the head-end's records were the outdated ones.
  void LeaveGroupIfEmpty() {
    const proto::StorageStatus storage = get_status_().storage();
    if (storage.stored_bytes() > 0 || storage.has_catalog_records()) return;
    spdlog::info("leaving the empty group {}, whose formation etcd has lost", config_.group());
    InstallConfig({});
    PublishChanges(true);
  }

  // A node with data leaves a group only through a later configuration of that group, so no head-end can make it drop
  // that data.
  void OfferConfig(const proto::GroupConfig& config) {
    const bool is_accepted = config.group_id() == config_.group_id()
                                 ? config.version() > config_.version() && !WouldRevertConfig(config, config_)
                                 : MayJoinGroup(config);
    if (!is_accepted) return;
    if (config.group_id() == reserved_group_id_) reservation_end_time_ = TimePoint::min();
    const auto previous_slot = slot_;
    InstallConfig(config);
    if (slot_ != previous_slot) {
      spdlog::info("{} slot {} of group {} at version {}", slot_ ? "assigned to" : "removed from",
                   slot_ ? *slot_ : *previous_slot, config_.group(), config_.version());
      SendHeartbeats();
    }
    PublishChanges(true);
  }

  void InstallConfig(proto::GroupConfig config) {
    const proto::GroupConfig previous = std::exchange(config_, std::move(config));
    const auto previous_slot = std::exchange(slot_, FindSlot(config_, GetNodeId()));
    if (slot_) CopyAddresses(properties_, *config_.mutable_slots(static_cast<int>(*slot_)));
    if (previous.group_id() != config_.group_id() || previous.slots_size() != config_.slots_size() ||
        previous_slot != slot_) {
      detector_ = FailureDetector(GetErasureScheme(config_), slot_);
      election_ = SlotElection(properties_.internal_address());
      return;
    }
    for (int slot = 0; slot < config_.slots_size(); ++slot) {
      if (previous.slots(slot).epoch() != config_.slots(slot).epoch()) detector_.ResetSlot(slot);
      // Heartbeats are more recent than the owner's records.
      if (HasSlot(detector_.GetConnectedSlots(), slot))
        CopyAddresses(previous.slots(slot), *config_.mutable_slots(slot));
    }
  }

  void PublishChanges(bool has_config_changed) {
    if (UpdateFence()) has_config_changed = true;
    if (has_config_changed && !IsFenced()) SaveConfig();
    if (!detector_.UpdateSuspicion(loop_.Now(), is_lagging_, HasFailedDisk()) && !has_config_changed) return;
    for (auto& observer : observers_) observer();
  }

  // The file names the mount point that it was written under; see RegisterNode.stored_mount_point.
  void SaveConfig() {
    proto::GroupConfig config = config_;
    if (slot_) config.mutable_slots(static_cast<int>(*slot_))->set_mount_point(properties_.mount_point());
    writer_.SaveConfig(config);
  }

  void RunHeartbeatInterval() {
    heartbeat_timer_->StartAfter(kHeartbeatInterval);
    detector_.AdvanceInterval();
    SendHeartbeats();
    PublishChanges(false);
    fenced_interval_count_ = IsFenced() ? fenced_interval_count_ + 1 : 0;
    if (fenced_interval_count_ != kMaxFencedIntervalCount) return;
    on_fatal_error_(
        {ErrorCode::kAlreadyExists,
         fmt::format("the process at {} holds slot {} of group {} with the same node_id {}, so "
                     "data_directory \"{}\" is a copy of its disk; empty the directory to join as a spare",
                     rival_address_, *slot_, config_.group(), FormatId(GetNodeId()), properties_.data_directory())});
  }

  [[nodiscard]] proto::PeerHeartbeat MakeHeartbeat() {
    proto::PeerHeartbeat heartbeat;
    heartbeat.set_node_id(properties_.node_id());
    heartbeat.set_group_id(config_.group_id());
    heartbeat.set_config_version(config_.version());
    heartbeat.set_internal_address(properties_.internal_address());
    heartbeat.set_viewer_address(properties_.viewer_address());
    heartbeat.set_public_url(properties_.public_url());
    heartbeat.set_silent_slots(detector_.GetSilentSlots());
    heartbeat.set_unreachable_slots(detector_.GetRecentlyUnreachableSlots(loop_.Now()));
    heartbeat.set_is_lagging(is_lagging_);
    heartbeat.set_has_failed_disk(HasFailedDisk());
    heartbeat.set_has_heard_peer(has_heard_peer_);
    *heartbeat.mutable_load() = load_;
    if (log_version_.version() != 0) *heartbeat.mutable_log_version() = log_version_;
    heartbeat.set_instance_id(instance_id_);
    heartbeat.set_sequence(++heartbeat_sequence_);
    return heartbeat;
  }

  void SendHeartbeats() {
    if (IsSpare()) return;
    const proto::PeerHeartbeat heartbeat = MakeHeartbeat();
    for (const auto& slot : config_.slots()) {
      if (slot.node_id() != properties_.node_id()) context_.rpc_client.Notify(slot.internal_address(), heartbeat);
    }
  }

  void HandleHeartbeat(const proto::PeerHeartbeat& heartbeat) {
    if (heartbeat.group_id() != config_.group_id() || heartbeat.node_id() == properties_.node_id()) return;
    if (heartbeat.has_config()) OfferConfig(heartbeat.config());

    // An answer fences a replaced node or a copy, and shows a former holder which peers it can reach.
    const auto sender_slot = FindSlot(config_, NodeId{heartbeat.node_id()});
    if (!sender_slot) RecordFormerHolderContact(heartbeat);
    const bool is_outdated = heartbeat.config_version() < config_.version();
    const std::string rival_address = sender_slot ? FindRivalAddress(*sender_slot, heartbeat) : "";
    if (is_outdated || (slot_ && !sender_slot) || (!rival_address.empty() && heartbeat.rival_address().empty())) {
      proto::PeerHeartbeat answer = MakeHeartbeat();
      answer.set_rival_address(rival_address);
      if (is_outdated) *answer.mutable_config() = config_;
      context_.rpc_client.Notify(heartbeat.internal_address(), answer);
    }
    if (!sender_slot || !rival_address.empty() || !AdvanceSequence(*sender_slot, heartbeat)) return;
    has_heard_peer_ = true;
    if (heartbeat.has_log_version() && log_version_handler_) log_version_handler_(heartbeat.log_version());
    // A sender that no peer has ever reached may be a copy that advertises the address of the slot's holder.
    if (heartbeat.has_heard_peer() || heartbeat.silent_slots() == 0) RecordHealth(*sender_slot, heartbeat);
    PublishChanges(CopyAddresses(heartbeat, *config_.mutable_slots(static_cast<int>(*sender_slot))));
  }

  void RecordFormerHolderContact(const proto::PeerHeartbeat& heartbeat) {
    const std::vector<std::string> previous_addresses = ListFormerHolderAddresses();
    former_holder_contacts_[heartbeat.node_id()] = {heartbeat.internal_address(), loop_.Now()};
    if (ListFormerHolderAddresses() == previous_addresses) return;
    for (auto& observer : observers_) observer();
  }

  // Returns an empty string if this node accepts the sender of `heartbeat` as the holder of `slot`.
  [[nodiscard]] std::string FindRivalAddress(SlotIndex slot, const proto::PeerHeartbeat& heartbeat) const {
    const std::string& address = config_.slots(static_cast<int>(slot)).internal_address();
    return address == heartbeat.internal_address() || HasSlot(detector_.GetSilentSlots(), slot) ? "" : address;
  }

  void RecordHealth(SlotIndex sender_slot, const proto::PeerHeartbeat& heartbeat) {
    election_.RecordVote(sender_slot, heartbeat.rival_address());
    // What the sender says about the other slots concerns their former holders.
    SlotMask current_slots = 0;
    for (int slot = 0; slot < config_.slots_size(); ++slot) {
      if (config_.slots(slot).epoch() <= heartbeat.config_version()) current_slots |= GetSlotBit(slot);
    }
    if (slot_ && HasSlot(heartbeat.unreachable_slots() & current_slots, *slot_)) last_suspicion_time_ = loop_.Now();
    detector_.RecordHeartbeat(sender_slot, {.silent_slots = heartbeat.silent_slots() & current_slots,
                                            .is_lagging = heartbeat.is_lagging(),
                                            .has_failed_disk = heartbeat.has_failed_disk(),
                                            .load = heartbeat.load()});
  }

  // Returns false for an overtaken heartbeat: an abandoned connection can deliver its data long after a partition.
  bool AdvanceSequence(SlotIndex slot, const proto::PeerHeartbeat& heartbeat) {
    auto& [instance_id, sequence] = peer_sequences_[slot];
    if (heartbeat.instance_id() == instance_id && heartbeat.sequence() < sequence) return false;
    peer_sequences_[slot] = {heartbeat.instance_id(), heartbeat.sequence()};
    return true;
  }

  void HandlePoll(const proto::PollNode& poll, const RpcResponder& responder) {
    if (poll.node_id() != properties_.node_id()) {
      return responder.Fail(MakeError(ErrorCode::kNotFound, "this is node {}, not {}", FormatId(GetNodeId()),
                                      FormatId(NodeId{poll.node_id()})));
    }
    if (IsFenced()) {
      return responder.Fail(MakeError(ErrorCode::kUnavailable, "the process at {} holds this slot", rival_address_));
    }
    const bool is_record_stale =
        poll.has_recorded_properties_hash() && poll.recorded_properties_hash() != HashNodeProperties(properties_);
    registration_->RecordPoll(poll.needs_registration() || is_record_stale);
    if (!IsSpare() && poll.lost_group_id() == config_.group_id()) LeaveGroupIfEmpty();
    if (poll.has_config()) OfferConfig(poll.config());
    responder.Reply(MakeReport(poll.known_config_hash()));
  }

  [[nodiscard]] proto::NodeReport MakeReport(uint64_t known_config_hash) const {
    proto::NodeReport report;
    report.set_node_id(properties_.node_id());
    report.set_instance_id(instance_id_);
    *report.mutable_status() = get_status_();
    report.set_has_failed_disk(HasFailedDisk());
    for (const auto& [id, key] : context_.keys.keys) report.add_key_ids(id);
    report.set_active_key_id(context_.keys.active_key_id);
    report.set_wall_clock_unix_ms(loop_.GetWallTime().time_since_epoch() / 1ms);
    report.set_has_expired_certificate(context_.runtime.transport.HasExpiredCertificate());
    report.set_has_unreadable_disk(HasFailedDisk() && !disk_monitor_->is_readable());
    report.set_is_spare(IsSpare());
    if (config_.group_id() != 0 && config_.slots().empty()) *report.mutable_removed_group() = config_;
    if (report.is_spare()) return report;
    report.set_group(config_.group());
    report.set_group_id(config_.group_id());
    report.set_config_version(config_.version());
    report.set_owner_term(config_.owner().term());
    if (HashGroupConfig(config_) != known_config_hash) *report.mutable_config() = config_;
    for (const Duration duration : detector_.GetSuspicionDurations(loop_.Now()))
      report.add_suspicion_ms(duration / 1ms);
    report.set_is_lagging(is_lagging_);
    report.set_connected_slots(detector_.GetConnectedSlots());
    return report;
  }

  NodeContext context_;
  EventLoop& loop_;
  proto::NodeProperties properties_;
  Callback<Error> on_fatal_error_;
  proto::GroupConfig config_;                // A spare keeps that of its last group, to reject older versions.
  std::optional<SlotIndex> slot_;            // Also while the process is fenced.
  proto::SlotAssignment stored_assignment_;  // Of this node, as the disk had it at the start.
  FailureDetector detector_;
  SlotElection election_{properties_.internal_address()};
  std::string rival_address_;  // Of the process that holds `slot_`; empty if this one does.
  uint32_t fenced_interval_count_ = 0;
  bool has_heard_peer_ = false;
  uint64_t reserved_group_id_ = 0;  // See proto::ReserveSpare.
  TimePoint reservation_end_time_ = TimePoint::min();
  TimePoint last_suspicion_time_ = TimePoint::min();
  proto::NodeLoad load_;
  proto::PeerLogVersion log_version_;
  Callback<const proto::PeerLogVersion&> log_version_handler_;
  bool is_lagging_ = false;
  uint32_t instance_id_ = static_cast<uint32_t>(loop_.GetWallTime().time_since_epoch().count());
  uint64_t heartbeat_sequence_ = 0;
  std::map<SlotIndex, std::pair<uint32_t, uint64_t>> peer_sequences_;  // Of each slot's latest heartbeat.
  std::map<uint64_t, Contact> former_holder_contacts_;  // The latest heartbeat of each node id without a slot.

  GroupConfigWriter writer_;
  std::optional<DiskMonitor> disk_monitor_;
  std::optional<Registration> registration_;
  std::unique_ptr<Timer> heartbeat_timer_;
  std::function<proto::NodeStatus()> get_status_;
  std::vector<Callback<>> observers_;
  Lifetime lifetime_;
  TaskGroup probes_;
};

}  // namespace

void Membership::Open(NodeContext context, std::string viewer_address, std::string http_address,
                      Callback<Error> on_fatal_error, Completion<std::unique_ptr<Membership>> done) {
  proto::NodeProperties properties = MakeProperties(context, viewer_address, http_address);
  for (const auto& address : {properties.internal_address(), properties.viewer_address()}) {
    const auto valid = ValidateServerIdentity(properties.name(), address);
    if (!valid) return PostResult(context.runtime.loop, std::move(done), ForwardError(valid));
  }
  const NodeId new_id{std::max<uint64_t>(context.runtime.loop.GenerateRandom(), 1)};
  LoadIdentity(context.disk, context.keys.cluster_id, new_id,
               [context, properties, on_fatal_error = std::move(on_fatal_error),
                done = std::move(done)](const Result<NodeId>& id) mutable {
                 if (!id) return done(ForwardError(id));
                 properties.set_node_id(std::to_underlying(*id));
                 LoadGroupConfig(context.disk, [context, properties, on_fatal_error = std::move(on_fatal_error),
                                                done = std::move(done)](proto::GroupConfig config) mutable {
                   done(std::make_unique<MembershipImpl>(context, std::move(properties), std::move(config),
                                                         std::move(on_fatal_error)));
                 });
               });
}

}  // namespace stripecast
