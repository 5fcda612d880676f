#include "node/gateway/gateway_connection.h"

#include <ranges>

#include "auth/credentials.h"
#include "protocol/gateway_lease.h"
#include "protocol/viewer_config.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

constexpr ChannelLimits kLimits{.max_message_length = 16 << 20, .max_output_backlog = size_t{32} << 20};
// A gateway renews its lease twice a second.
constexpr Duration kIdleTimeout = 30s;

}  // namespace

Result<> VerifyGatewayToken(const KeyRing& keys, std::string_view token) {
  const Result<Role> role = VerifyToken(keys, token);
  return role ? CheckRole(*role, Role::kBackend) : ForwardError(role);
}

GatewayConnection::GatewayConnection(const Context& context, std::unique_ptr<Channel> channel, std::string token)
    : context_(context),
      delivery_(context.requests.delivery),
      loop_(delivery_.node.runtime.loop),
      channel_(std::move(channel)),
      token_(std::move(token)),
      slot_(delivery_.membership.GetSlot()),
      transfers_(context.requests, context.markers, *channel_),
      flush_timer_(loop_.CreateTimer([this] { Flush(); })),
      idle_timer_(loop_.CreateTimer([this] { context_.destroy_connection(*this); })) {
  channel_->SetHandler(*this, kLimits);
  channel_->MarkAuthenticated();
  idle_timer_->StartAfter(kIdleTimeout);
}

GatewayConnection::~GatewayConnection() {
  while (!watches_.empty()) RemoveWatch(watches_.begin()->first);
}

void GatewayConnection::Reject(const Error& error) {
  proto::GatewayReply reply;
  EncodeError(error, *reply.mutable_rejection());
  channel_->Send(reply);
  context_.destroy_connection(*this);
}

void GatewayConnection::OnFrame(ByteSpan bytes, Buffer /*payload*/) {
  proto::GatewayMessage message;
  if (!ParseMessage(bytes, message)) return Reject({ErrorCode::kInvalidArgument, "malformed message"});
  if (!slot_ || slot_ != delivery_.membership.GetSlot())
    return Reject({ErrorCode::kUnavailable, "this node holds no slot, or another one than before"});
  delivery_.data_path.egress().RecordControlPacket(channel_->last_receive_time());
  idle_timer_->StartAfter(kIdleTimeout);
  if (!message.token().empty()) token_ = message.token();
  for (; !barriers_.empty() && barriers_.front().first <= message.barrier_id(); barriers_.pop_front())
    barriers_.front().second();
  for (const proto::WatchUpdate& update : message.watches()) HandleUpdate(update);
  for (const proto::TransferRequest& request : message.transfers()) transfers_.StartTransfer(request);
  for (const uint64_t id : message.cancelled_transfer_ids()) transfers_.CancelTransfer(id);
  if (const Result<> granted = message.lease_id() != 0 ? GrantLease(message.lease_id()) : Result<>(); !granted)
    Reject(granted.error());
}

Result<> GatewayConnection::GrantLease(uint64_t id) {
  if (auto checked = VerifyGatewayToken(delivery_.node.keys, token_); !checked) return checked;
  // The copy from the peers reports no single record.
  const bool has_records = delivery_.positions.HasCopiedRecords() && !delivery_.positions.HasRestoredLog();
  if (!std::exchange(has_announced_records_, has_records) && has_records) {
    for (const auto& [watch_id, watch] : watches_) UpdateFence(watch_id);
  }
  proto::Lease& lease = *outbox_.mutable_lease();
  lease.set_id(id);
  lease.set_slot(*slot_);
  lease.set_has_records(has_records);
  lease.set_is_group_late(delivery_.load_monitor.group_load().is_late);
  lease.mutable_view()->set_active_key_id(delivery_.node.keys.active_key_id);
  lease.mutable_view()->set_suspected_slots(delivery_.membership.GetSuspectedSlots());
  const proto::GroupConfig config = MakeViewerConfig(delivery_.membership.GetGroupConfig(), /*has_public_urls=*/true);
  if (const std::string bytes = config.SerializeAsString(); std::exchange(announced_config_, bytes) != bytes)
    *lease.mutable_view()->mutable_config() = config;
  lease_end_time_ = loop_.Now() + kGatewayLeaseDuration;
  Flush();
  return {};
}

void GatewayConnection::HandleUpdate(const proto::WatchUpdate& update) {
  if (update.is_removed()) return RemoveWatch(update.watch_id());
  if (!update.ticket().empty()) return StartWatch(update);
  const auto entry = watches_.find(update.watch_id());
  if (entry == watches_.end()) return;
  Watch& watch = entry->second;
  if (watch.deferred_update) {
    if (update.hold_ms() != 0) watch.deferred_update->set_hold_ms(update.hold_ms());
    // A mere sample must not replace a position.
    const bool is_position =
        update.position().id() != 0 || update.position().generation() != 0 || !update.position().has_sample();
    if (update.has_position() && (is_position || !watch.deferred_update->has_position()))
      *watch.deferred_update->mutable_position() = update.position();
    return;
  }
  if (update.hold_ms() != 0 && CheckWatch(watch)) HoldStream(watch, update.hold_ms() * 1ms);
  if (update.has_position()) StorePosition(update.watch_id(), watch, update.position());
}

void GatewayConnection::StartWatch(const proto::WatchUpdate& update) {
  const uint64_t id = update.watch_id();
  RemoveWatch(id);
  Watch& watch = watches_[id];
  watch.deferred_update = std::make_unique<proto::WatchUpdate>(update);
  watch.deferred_update->clear_ticket();
  auto finish = [this, id](const Result<>& checked) {
    const auto entry = watches_.find(id);
    if (entry == watches_.end() || !entry->second.deferred_update) return;
    if (!checked) entry->second.rejection = checked.error();
    const std::unique_ptr<proto::WatchUpdate> deferred_update = std::move(entry->second.deferred_update);
    UpdateFence(id);
    HandleUpdate(*deferred_update);
  };
  auto ticket = VerifyTicket(delivery_.node.keys, update.ticket(), loop_.GetWallTime());
  if (ticket && ticket->group() != delivery_.membership.GetGroupConfig().group())
    ticket = MakeError(ErrorCode::kUnavailable, "this node holds no slot of group {}", ticket->group());
  if (!ticket) return finish(ForwardError(ticket));
  watch.ticket = std::move(*ticket);
  watch.index_entry = context_.watches.emplace(StreamId{watch.ticket.stream_id()}, std::pair(this, id));
  delivery_.positions.CheckArchivedUnitFence(watch.ticket, lifetime_.Bind(std::move(finish)));
}

void GatewayConnection::RemoveWatch(uint64_t id) {
  if (const auto watch = watches_.extract(id); watch && watch.mapped().index_entry)
    context_.watches.erase(*watch.mapped().index_entry);
}

Result<> GatewayConnection::CheckWatch(const Watch& watch) const {
  if (watch.rejection && watch.rejection->code != ErrorCode::kStaleTicket) return std::unexpected(*watch.rejection);
  Result<> checked = delivery_.positions.CheckUnitFence(watch.ticket);
  if (!checked || !watch.rejection) return checked;
  // Only a later admission outdates the archive's verdict.
  const proto::StreamRecord* record = delivery_.positions.FindRecord(StreamId{watch.ticket.stream_id()});
  const bool is_readmitted = record != nullptr && record->ticket().resume_epoch() > watch.ticket.resume_epoch();
  return is_readmitted ? checked : std::unexpected(*watch.rejection);
}

void GatewayConnection::UpdateFence(uint64_t watch_id) {
  Watch& watch = watches_.at(watch_id);
  if (watch.deferred_update) return;
  const Result<> checked = CheckWatch(watch);
  const ErrorCode code = checked ? ErrorCode{} : checked.error().code;
  if (std::exchange(watch.announced_code, code) == code) return;
  proto::WatchNotice notice = MakeNotice(watch_id, proto::WatchNotice::FENCE, checked);
  if (auto redirect = code == ErrorCode::kStaleTicket ? delivery_.positions.FindRedirect(watch.ticket) : std::nullopt)
    *notice.mutable_redirect() = std::move(*redirect);
  SendNotice(std::move(notice));
}

void GatewayConnection::HoldStream(Watch& watch, Duration duration) {
  context_.holds.HoldStream(watch.ticket, duration);
  if (std::exchange(watch.is_serving, true)) return;
  const auto [begin, end] = context_.watches.equal_range(StreamId{watch.ticket.stream_id()});
  for (const auto& [connection, id] : std::ranges::subrange(begin, end) | std::views::values) {
    if (connection != this && std::exchange(connection->watches_.at(id).is_serving, false))
      connection->SendNotice(connection->MakeNotice(id, proto::WatchNotice::SERVED_ELSEWHERE, {}));
  }
}

void GatewayConnection::StorePosition(uint64_t watch_id, const Watch& watch, const proto::PlayerPosition& position) {
  Completion<> on_durable;
  if (position.id() != 0) {
    proto::WatchNotice notice = MakeNotice(watch_id, proto::WatchNotice::POSITION, {});
    notice.set_position_id(position.id());
    on_durable = lifetime_.Bind([this, notice](const Result<>& stored) mutable {
      if (!stored) EncodeError(stored.error(), *notice.mutable_error());
      SendNotice(std::move(notice));
    });
  }
  if (watch.rejection && watch.rejection->code != ErrorCode::kStaleTicket) {
    if (on_durable) on_durable(std::unexpected(*watch.rejection));
    return;
  }
  const PositionReport report{
      .sequence = position.download_sequence(),
      .media_time = position.generation() > 0 || position.has_estimate()
                        ? std::optional(Duration(position.position_us()))
                        : std::nullopt,
      .version = PositionVersion{position.playback_epoch(), position.generation(),
                                 position.has_estimate() ? position.download_sequence() : 0},
      .is_paused = position.is_paused(),
      .is_closed = position.is_stopped(),
      .download_state = position.has_finished_download() ? proto::DOWNLOAD_STATE_FINISHED : proto::DOWNLOAD_STATE_NONE,
      .prefetch_depth = position.prefetch_depth(),
      .sample = position.has_sample() ? std::optional(position.sample()) : std::nullopt};
  delivery_.positions.RecordPlayerReport(watch.ticket, report, std::move(on_durable));
}

proto::WatchNotice GatewayConnection::MakeNotice(uint64_t watch_id, proto::WatchNotice::Kind kind,
                                                 const Result<>& result) const {
  proto::WatchNotice notice;
  notice.set_watch_id(watch_id);
  notice.set_kind(kind);
  if (!result) EncodeError(result.error(), *notice.mutable_error());
  const StreamId id{watches_.at(watch_id).ticket.stream_id()};
  notice.set_hold_ms(context_.holds.GetRemainingTime(id) / 1ms);
  if (const proto::StreamRecord* record = delivery_.positions.FindRecord(id)) {
    const PositionVersion version = GetPositionVersion(*record);
    notice.set_position_epoch(version.epoch);
    notice.set_position_generation(version.generation);
    notice.set_position_sequence(version.sequence);
    notice.set_min_download_sequence(record->sequence());
    notice.set_is_paused(record->is_paused());
    notice.set_prefetch_depth(record->prefetch_depth());
  }
  return notice;
}

void GatewayConnection::SendNotice(proto::WatchNotice notice) {
  *outbox_.add_notices() = std::move(notice);
  if (!flush_timer_->IsRunning()) flush_timer_->StartAfter(0s);
}

void GatewayConnection::AddBarrier(Callback<> on_applied) {
  outbox_.set_barrier_id(++last_barrier_id_);
  barriers_.emplace_back(last_barrier_id_, std::move(on_applied));
  if (!flush_timer_->IsRunning()) flush_timer_->StartAfter(0s);
}

void GatewayConnection::Flush() {
  flush_timer_->Cancel();
  delivery_.data_path.egress().RecordControlPacket(loop_.Now(), kControlPacketLength + outbox_.ByteSizeLong());
  channel_->Send(outbox_);
  outbox_.Clear();
}

}  // namespace stripecast
