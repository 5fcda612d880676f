#include "node/push/subscription.h"

#include "protocol/viewer_config.h"
#include "protocol/viewing_meter.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// A viewer writes to each of its nodes at least every 10 s. Pushes stop when its messages do.
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kActivationRetryInterval = 1s;
// Keeps the viewer from reconnecting while the manifest loads.
constexpr Duration kLoadingNoticeInterval = 200ms;
constexpr Duration kDeferral = 1s;
// While CPU time is short, a viewer's probes and their answers must cost less than the reports of one that plays.
constexpr Duration kBackloggedDeferral = 4s;
// A position report is parsed within it, without an allocation.
constexpr size_t kArenaBlockLength = 1024;
constexpr size_t kMaxOutputBacklog = size_t{32} << 20;
// The packets that open and close a connection, and the headers of the first reply.
constexpr size_t kConnectionOverheadBytes = 4 * kControlPacketLength;

proto::ViewingSample::Kind GetSampleKind(proto::Schedule::State state) {
  if (state == proto::Schedule::STARTING) return proto::ViewingSample::SEEKING;
  return state == proto::Schedule::PLAYING ? proto::ViewingSample::PLAYING : proto::ViewingSample::HALTED;
}

}  // namespace

Subscription::Subscription(const DeliveryContext& context, Owner& owner, uint64_t id,
                           std::unique_ptr<InputScheduler::ScheduledConnection> connection)
    : context_(context),
      owner_(owner),
      id_(id),
      connection_(*connection),
      owned_channel_(std::make_unique<Channel>(context.node.runtime.loop, std::move(connection))),
      idle_timer_(context.node.runtime.loop.CreateTimer([this] { OnIdleTimerExpired(); })),
      activation_timer_(context.node.runtime.loop.CreateTimer([this] { OnActivationTimerExpired(); })) {
  channel_.SetHandler(*this, {.max_message_length = 8192});
  idle_timer_->StartAfter(kHandshakeTimeout);
}

void Subscription::Notify(const proto::NodeMessage& message, bool is_probe) {
  if (!pusher_) return;
  pusher_->ScheduleRead();
  if (is_probe) pusher_->RecordProbe(message.ByteSizeLong());
  channel_.Send(message);
}

void Subscription::Reject(const Error& error) {
  proto::NodeMessage message;
  EncodeError(error, *message.mutable_rejection());
  if (auto redirect = error.code == ErrorCode::kStaleTicket ? context_.positions.FindRedirect(ticket_) : std::nullopt)
    *message.mutable_redirect() = std::move(*redirect);
  channel_.Send(message);
  End();
}

void Subscription::AddToForecast(ExcessForecast& forecast) const {
  if (!pusher_ || pusher_->schedule().generation() == 0) return;
  forecast.AddStream(pusher_->replica().manifest, pusher_->replica().bytes_per_second, pusher_->schedule().next_unit());
}

void Subscription::OnFrame(ByteSpan bytes, Buffer /*payload*/) {
  const TimePoint now = channel_.last_receive_time();
  receive_time_ = now - connection_.TakeDelay();
  context_.data_path.egress().RecordControlPacket(now);
  if (const auto charged = budget_ ? budget_->ChargeMessage(now) : Result<>(); !charged) return Reject(charged.error());
  if (channel_.queued_byte_count() > kMaxOutputBacklog)
    return Reject({ErrorCode::kResourceExhausted, "the viewer reads no replies"});
  alignas(std::max_align_t) std::array<char, kArenaBlockLength> arena_block;  // NOLINT(*-member-init)
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  auto& message = *google::protobuf::Arena::CreateMessage<proto::ViewerMessage>(&arena);
  if (!ParseMessage(bytes, message)) return Reject({ErrorCode::kInvalidArgument, "malformed message"});
  RestartIdleTimer(now);
  if (message.is_probe() && is_authenticated_) SendNotice();
  if (pusher_) return ApplyMessage(message);

  deferred_message_ = message;
  if (is_authenticated_) return;
  if (!message.subscribe().gateway_token().empty()) {
    connection_.Unschedule();
    owner_.AdoptGateway(std::move(owned_channel_), message.subscribe());
    return End();
  }
  if (const auto valid = Authenticate(deferred_message_.subscribe()); !valid) return Reject(valid.error());
  channel_.MarkAuthenticated();
  RestartIdleTimer(now);
  TryActivate();
}

void Subscription::OnClosed(const Error& /*error*/) { End(); }

Result<> Subscription::Authenticate(const proto::Subscribe& request) {
  if (auto valid = CheckProtocolVersion(request.protocol_version()); !valid) return valid;
  auto ticket = VerifyTicket(context_.node.keys, request.ticket(), context_.node.runtime.loop.GetWallTime());
  if (!ticket) return ForwardError(ticket);
  const TimePoint now = channel_.last_receive_time();
  budget_ = context_.session_budgets.GetBudget({StreamId{ticket->stream_id()}, ticket->resume_epoch()}, now);
  if (auto charged = budget_->ChargeSubscription(request.needs_timeline() || request.needs_media_description(), now);
      !charged)
    return charged;
  ticket_ = std::move(*ticket);
  request_ = request;
  is_authenticated_ = true;
  return {};
}

void Subscription::TryActivate() {
  const std::optional<SlotIndex> slot = context_.membership.GetSlot();
  if (!slot || context_.membership.GetGroupConfig().group() != ticket_.group()) {
    return Reject({ErrorCode::kUnavailable, fmt::format("this node holds no slot of group {}", ticket_.group())});
  }
  if (!attachment_id_) {
    const auto attached = context_.positions.AttachViewer(ticket_);
    if (!attached) return HandleActivationError(attached.error());
    attachment_id_ = *attached;
    if (const auto claimed = owner_.ClaimStream(*this); !claimed) return Reject(claimed.error());
  }
  is_loading_ = true;
  activation_timer_->StartAfter(kLoadingNoticeInterval);
  context_.store.LoadReplica(ReplicaId{ticket_.replica_id()},
                             lifetime_.Bind([this, own_slot = *slot](Result<ReplicaHandle> replica) {
                               LoadAudio(std::move(replica), own_slot);
                             }));
}

void Subscription::LoadAudio(Result<ReplicaHandle> replica, SlotIndex own_slot) {
  const bool needs_audio = replica && ticket_.audio_replica_id() != 0;
  auto check_fence = [this, own_slot, replica = std::move(replica)](Result<ReplicaHandle> audio) {
    context_.positions.CheckArchivedFence(
        ticket_, lifetime_.Bind([this, own_slot, replica, audio = std::move(audio)](const Result<>& checked) {
          is_loading_ = false;
          if (!checked) return HandleActivationError(checked.error());
          if (const Result<> leased = context_.positions.CheckLease(); !leased)
            return HandleActivationError(leased.error());
          if (!replica || !audio) return HandleActivationError((replica ? audio : replica).error());
          Activate(*replica, *audio, own_slot);
        }));
  };
  if (!needs_audio) return check_fence(ReplicaHandle());
  context_.store.LoadReplica(ReplicaId{ticket_.audio_replica_id()}, lifetime_.Bind(std::move(check_fence)));
}

void Subscription::HandleActivationError(const Error& error) {
  if (error.code != ErrorCode::kUnavailable) return Reject(error);
  proto::NodeMessage message;
  const bool is_lost =
      context_.store.IsLost(ReplicaId{ticket_.replica_id()}, std::nullopt) ||
      (ticket_.audio_replica_id() != 0 && context_.store.IsLost(ReplicaId{ticket_.audio_replica_id()}, std::nullopt));
  EncodeError({is_lost ? ErrorCode::kDataLoss : error.code, error.message}, *message.mutable_not_ready());
  channel_.Send(message);
  activation_timer_->StartAfter(kActivationRetryInterval);
}

void Subscription::OnActivationTimerExpired() {
  if (!is_loading_) return TryActivate();
  SendNotice();
  activation_timer_->StartAfter(kLoadingNoticeInterval);
}

void Subscription::SendNotice() {
  proto::NodeMessage message;
  const bool is_group_late = context_.load_monitor.group_load().is_late;
  message.mutable_notice()->set_is_group_late(is_group_late);
  if (pusher_ && is_group_late && pusher_->IsDeferred()) message.mutable_notice()->set_deferral_ms(kDeferral / 1ms);
  if (pusher_ && is_group_late && context_.input_scheduler.IsBacklogged())
    message.mutable_notice()->set_deferral_ms(kBackloggedDeferral / 1ms);
  channel_.Send(message);
  context_.data_path.egress().RecordControlPacket(context_.node.runtime.loop.Now());
}

void Subscription::Activate(const ReplicaHandle& replica, const ReplicaHandle& audio, SlotIndex own_slot) {
  if (request_.needs_media_description() &&
      !context_.session_budgets.TryAcquireDescription(replica->manifest.media_description.size(),
                                                      context_.data_path.egress().max_bytes_per_second(),
                                                      context_.node.runtime.loop.Now())) {
    SendNotice();
    return activation_timer_->StartAfter(kLoadingNoticeInterval);
  }
  activation_timer_.reset();
  context_.positions.RecordUse(*attachment_id_, ticket_);
  proto::NodeMessage message;
  proto::Subscribed& subscribed = *message.mutable_subscribed();
  if (request_.needs_timeline()) replica->manifest.timeline.ToProto(*subscribed.mutable_timeline());
  if (request_.needs_timeline() && audio) subscribed.set_audio_init_segment(audio->manifest.timeline.init_segment());
  if (request_.needs_media_description()) {
    subscribed.set_media_description(replica->manifest.media_description);
  }
  if (subscribed.ByteSizeLong() > 0)
    budget_->ChargeDescription(subscribed.ByteSizeLong(), context_.node.runtime.loop.Now());
  // An address that peers have learned from heartbeats does not raise the version, so the viewer's may be outdated.
  *subscribed.mutable_view()->mutable_config() = MakeViewerConfig(context_.membership.GetGroupConfig());
  subscribed.mutable_view()->set_active_key_id(context_.node.keys.active_key_id);
  subscribed.mutable_view()->set_suspected_slots(context_.membership.GetSuspectedSlots());
  const proto::ViewerPosition& position = deferred_message_.position();
  subscribed.set_min_position_generation(
      context_.positions.GetMinGeneration(*attachment_id_, position.generation(), position.sequence()));
  channel_.Send(message);
  context_.data_path.egress().RecordControlPacket(context_.node.runtime.loop.Now(),
                                                  kConnectionOverheadBytes + message.ByteSizeLong());

  pusher_ =
      std::make_unique<StreamPusher>(context_, ticket_, replica, audio, own_slot, channel_, connection_, *budget_);
  connection_.SetQueueHandler([this] { pusher_->ScheduleRead(); });
  ApplyMessage(std::exchange(deferred_message_, {}));
}

void Subscription::ApplyMessage(const proto::ViewerMessage& message) {
  if (message.has_experience()) context_.experience_inbox.AddReport(ticket_, message.experience());
  const proto::Schedule& schedule = message.schedule();
  const bool is_closed = schedule.state() == proto::Schedule::CLOSED;
  // A viewer that closes before it has the timeline sends no position.
  if ((message.has_position() || is_closed) && message.position().unit() < pusher_->timeline().unit_count())
    RecordPosition(message);
  if (is_closed) return End();
  if (const auto applied = pusher_->ApplyMessage(message, receive_time_); !applied) return Reject(applied.error());

  const uint32_t available_level = GetAvailableMirrorLevel();
  if (ticket_.has_prefix_xor() && available_level > schedule.mirror_level()) {
    proto::NodeMessage notification;
    notification.set_available_mirror_level(available_level);
    channel_.Send(notification);
  }
}

uint32_t Subscription::GetAvailableMirrorLevel() {
  if (std::exchange(marker_digest_, context_.store.marker_digest()) != context_.store.marker_digest()) {
    available_mirror_level_ = context_.store.GetMirrorLevel(ReplicaId{ticket_.replica_id()});
  }
  return available_mirror_level_;
}

void Subscription::RecordPosition(const proto::ViewerMessage& message) {
  const proto::Schedule& schedule = message.schedule();
  const proto::ViewerPosition& position = message.position();
  Completion<> on_durable;
  if (position.needs_acknowledgement()) {
    on_durable = lifetime_.Bind([this, generation = position.generation()](const Result<>& result) {
      proto::NodeMessage acknowledgement;
      acknowledgement.set_durable_position_generation(generation);
      if (result) channel_.Send(acknowledgement);
    });
  }
  const uint32_t stored_level = std::max(ticket_.mirror_level(), GetAvailableMirrorLevel());
  const uint32_t used_level =
      schedule.next_unit() < schedule.mirror_change_unit() ? schedule.previous_mirror_level() : schedule.mirror_level();
  const Duration playhead =
      std::clamp(Duration(schedule.playhead_us()), Duration::zero(), pusher_->timeline().duration());
  std::optional<TimePoint> new_phase;
  if (std::exchange(clock_epoch_, schedule.clock_epoch()) != schedule.clock_epoch() &&
      schedule.state() == proto::Schedule::PLAYING) {
    new_phase = receive_time_ - playhead;
  }
  const auto media_time =
      message.has_position() ? std::optional(pusher_->timeline().GetStartTime(position.unit())) : std::nullopt;
  std::optional<proto::ViewingSample> sample;
  if (message.has_position())
    sample = MakeViewingSample(GetSampleKind(schedule.state()), context_.node.runtime.loop.GetWallTime(), playhead);
  context_.positions.RecordPosition(*attachment_id_, ticket_,
                                    {.generation = position.generation(),
                                     .sequence = position.sequence(),
                                     .media_time = media_time,
                                     .is_paused = schedule.state() == proto::Schedule::PAUSED,
                                     .is_closed = schedule.state() == proto::Schedule::CLOSED,
                                     .mirror_level = std::min(used_level, stored_level),
                                     .new_phase = new_phase,
                                     .sample = std::move(sample)},
                                    std::move(on_durable));
}

void Subscription::RestartIdleTimer(TimePoint now) {
  if (!ticket_.has_hard_expiry()) return idle_timer_->StartAt(now + kIdleTimeout);
  const Duration remaining_time = WallTime(ticket_.expiry_unix_s() * 1s) - context_.node.runtime.loop.GetWallTime();
  idle_timer_->StartAt(context_.node.runtime.loop.Now() + std::min<Duration>(kIdleTimeout, remaining_time + 1ms));
}

void Subscription::OnIdleTimerExpired() {
  const bool has_expired = context_.node.runtime.loop.GetWallTime() >= WallTime(ticket_.expiry_unix_s() * 1s);
  // The viewer renews its ticket, which succeeds if the title's window has been extended.
  ticket_.has_hard_expiry() && has_expired ? Reject({ErrorCode::kUnauthenticated, "the ticket has expired"}) : End();
}

void Subscription::End() {
  if (attachment_id_) context_.positions.DetachViewer(*attachment_id_);
  owner_.OnEnded(*this);
}

}  // namespace stripecast
