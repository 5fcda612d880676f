#include "gateway/cache/node_link.h"

#include "erasure/manifest.h"
#include "protocol/gateway_lease.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

constexpr ChannelLimits kLimits{.max_message_length = 16 << 20, .max_payload_length = kMaxUnitLength};
// A manifest can be longer than any unit.
constexpr size_t kMaxTransferLength = size_t{512} << 20;
// A new connection does not inherit TCP's retransmission backoff.
constexpr Duration kMaxSilence = 5s;
constexpr Duration kMinProbeTimeout = 300ms;
constexpr Duration kMinProbeInterval = 100ms;
// Bounds the time for which one message blocks the node.
constexpr int kMaxUpdatesPerMessage = 500;

}  // namespace

NodeLink::Transfer::Transfer(NodeLink& link, proto::TransferRequest request, Completion<Buffer> done)
    : link_(link), id_(++link.last_id_), done_(std::move(done)) {
  if (!link_.channel_) {
    link_.runtime_.loop.Post(lifetime_.Bind([this] {
      Complete(MakeError(ErrorCode::kUnavailable, "slot {} at \"{}\" is not connected", link_.slot_, link_.address_));
    }));
    return;
  }
  request.set_id(id_);
  *link_.outbox_.add_transfers() = std::move(request);
  link_.transfers_[id_] = this;
  link_.ScheduleFlush(0s);
}

NodeLink::Transfer::~Transfer() {
  if (link_.transfers_.erase(id_) == 0 || !link_.channel_) return;
  link_.outbox_.add_cancelled_transfer_ids(id_);
  link_.ScheduleFlush(0s);
}

void NodeLink::Transfer::Complete(Result<Buffer> result) {
  link_.transfers_.erase(id_);
  std::exchange(done_, nullptr)(std::move(result));
}

NodeLink::NodeLink(Runtime runtime, const std::string& token, SlotIndex slot, Observer& observer)
    : runtime_(runtime),
      token_(token),
      slot_(slot),
      observer_(observer),
      flush_timer_(runtime.loop.CreateTimer([this] { Flush(); })),
      lease_timer_(runtime.loop.CreateTimer([this] { channel_ ? RenewLease() : Connect(); })) {}

void NodeLink::SetAddress(const std::string& address) {
  if (address.empty() || std::exchange(address_, address) == address) return;
  if (channel_) OnClosed({ErrorCode::kUnavailable, "it has moved"});
  state_ = State::kConnecting;
  Connect();
}

void NodeLink::Connect() {
  channel_ = std::make_unique<Channel>(runtime_.loop, runtime_.transport.Connect(address_));
  channel_->SetHandler(*this, kLimits);
  channel_->EnableResetOnClose();
  proto::ViewerMessage hello;
  hello.mutable_subscribe()->set_protocol_version(kProtocolVersion);
  hello.mutable_subscribe()->set_gateway_token(sent_token_ = token_);
  channel_->Send(hello);
  RenewLease();
}

void NodeLink::RenewLease() {
  if (GetSilence() >= kMaxSilence) return OnClosed({ErrorCode::kUnavailable, "it does not answer"});
  lease_timer_->StartAfter(kGatewayLeaseInterval);
  RequestLease();
}

void NodeLink::RequestLease() {
  probe_time_ = runtime_.loop.Now();
  unanswered_requests_.push_back({++last_id_, probe_time_, runtime_.loop.GetWallTime()});
  outbox_.set_lease_id(last_id_);
  if (sent_token_ != token_) outbox_.set_token(sent_token_ = token_);
  Flush();
}

void NodeLink::Probe() {
  if (channel_ && unanswered_requests_.empty() && runtime_.loop.Now() >= probe_time_ + kMinProbeInterval)
    RequestLease();
}

Duration NodeLink::GetSilence() const {
  if (unanswered_requests_.empty()) return 0s;
  return runtime_.loop.Now() - std::max(unanswered_requests_.front().time, channel_->last_receive_time());
}

Duration NodeLink::GetProbeTimeout() const { return std::max(kMinProbeTimeout, 2 * round_trip_); }

bool NodeLink::IsSilent() const { return GetSilence() >= GetProbeTimeout(); }

bool NodeLink::HasLease(TimePoint now, WallTime wall_time) const {
  return now < lease_.time + kGatewayLeaseDuration && wall_time < lease_.wall_time + kGatewayLeaseDuration;
}

void NodeLink::SendUpdate(const proto::WatchUpdate& update, Duration max_delay) {
  if (!is_attached()) return;
  *outbox_.add_watches() = update;
  outbox_.watches_size() < kMaxUpdatesPerMessage ? ScheduleFlush(max_delay) : Flush();
}

void NodeLink::ScheduleFlush(Duration max_delay) {
  if (const TimePoint time = runtime_.loop.Now() + max_delay; time < flush_time_)
    flush_timer_->StartAt(flush_time_ = time);
}

void NodeLink::Flush() {
  flush_timer_->Cancel();
  flush_time_ = TimePoint::max();
  if (channel_) channel_->Send(outbox_);
  outbox_.Clear();
}

Buffer NodeLink::AllocatePayload(ByteSpan message, size_t length) {
  proto::GatewayReply reply;
  const auto entry = ParseMessage(message, reply) ? transfers_.find(reply.part().id()) : transfers_.end();
  if (entry == transfers_.end()) return Buffer::Allocate(length);
  Transfer& transfer = *entry->second;
  if (transfer.data_.empty())
    transfer.data_ = Buffer::Allocate(std::min<size_t>(reply.part().length(), kMaxTransferLength));
  const bool fits = transfer.received_length_ + length <= transfer.data_.size();
  return fits ? transfer.data_.Slice(transfer.received_length_, length) : Buffer::Allocate(length);
}

void NodeLink::OnFrame(ByteSpan message, Buffer payload) {
  proto::GatewayReply reply;
  if (!ParseMessage(message, reply)) return OnClosed({ErrorCode::kInternal, "its message is malformed"});
  if (reply.has_rejection()) return OnClosed(DecodeError(reply.rejection()));
  if (reply.has_part()) return HandlePart(reply.part(), payload.size());
  for (const proto::WatchNotice& notice : reply.notices()) observer_.OnNotice(slot_, notice);
  if (reply.barrier_id() != 0) {
    outbox_.set_barrier_id(reply.barrier_id());
    ScheduleFlush(0s);
  }
  if (reply.has_lease()) HandleLease(reply.lease());
}

void NodeLink::HandlePart(const proto::TransferPart& part, size_t length) {
  const auto entry = transfers_.find(part.id());
  if (entry == transfers_.end()) return;
  Transfer& transfer = *entry->second;
  if (part.has_error()) return transfer.Complete(std::unexpected(DecodeError(part.error())));
  transfer.received_length_ += length;
  if (transfer.received_length_ > transfer.data_.size())
    return OnClosed({ErrorCode::kInternal, "it has sent more than a transfer's length"});
  if (transfer.received_length_ == transfer.data_.size()) transfer.Complete(std::move(transfer.data_));
}

void NodeLink::HandleLease(const proto::Lease& lease) {
  if (lease.slot() != slot_) return OnClosed({ErrorCode::kUnavailable, fmt::format("it holds slot {}", lease.slot())});
  LeaseRequest request;
  for (; !unanswered_requests_.empty() && unanswered_requests_.front().id <= lease.id();
       unanswered_requests_.pop_front()) {
    request = unanswered_requests_.front();
  }
  if (request.id == 0) return;
  // A late answer raises the estimate slowly, since the node may have been paused.
  const Duration round_trip = runtime_.loop.Now() - request.time;
  round_trip_ = is_attached() ? std::min(round_trip, round_trip_ + 20ms) : std::min(round_trip, kGatewayLeaseInterval);
  lease_ = lease.has_records() ? request : LeaseRequest();
  is_group_late_ = lease.is_group_late();
  if (std::exchange(state_, State::kAttached) != State::kAttached) {
    backoff_ = {};
    observer_.OnAttached(slot_);
  }
  observer_.OnLease(lease);
}

void NodeLink::OnClosed(const Error& error) {
  const auto failure = MakeError(ErrorCode::kUnavailable, "the connection to slot {} at \"{}\" has ended: {}", slot_,
                                 address_, error.message);
  channel_.reset();
  state_ = State::kDown;
  outbox_.Clear();
  unanswered_requests_.clear();
  lease_timer_->StartAfter(backoff_.delay());
  backoff_.RecordAttempt(runtime_.loop.GenerateRandom());
  while (!transfers_.empty()) transfers_.begin()->second->Complete(failure);
}

}  // namespace stripecast
