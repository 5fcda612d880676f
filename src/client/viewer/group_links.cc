#include "client/viewer/group_links.h"

#include <bit>

#include "protocol/group_config.h"
#include "rpc/rpc_limits.h"

namespace stripecast {
namespace {

// For a subscription or a probe. The group needs 0.6 s to suspect a node, so a pause of 4 s closes no connection.
constexpr Duration kAnswerTimeout = 4s;
// For a message that has reached its node's kernel while the whole group is slow. A new connection would be read no
// sooner, and its handshake would take the CPU time that the nodes need to catch up.
constexpr Duration kSlowGroupAnswerTimeout = 20s;
// The backoff is this much longer while the stream can do without the slot.
constexpr int kUnneededBackoffFactor = 3;
// In a burst of starts, the handshakes that no first frame needs follow those that one does. The delay is below the
// silence timeout, so the failover from a silent node finds every connection open. See journal/resume-bursts.md.
constexpr Duration kDeferralDelay = 350ms;

// Keeps a channel open, and ignores its frames, until its peer closes it.
struct ClosingChannel final : Channel::Handler {
  explicit ClosingChannel(std::unique_ptr<Channel> open_channel) : channel(std::move(open_channel)) {
    channel->SetHandler(*this, kRpcLimits);
  }
  void OnFrame(ByteSpan /*message*/, Buffer /*payload*/) override {}
  void OnClosed(const Error& /*error*/) override { channel.reset(); }

  std::unique_ptr<Channel> channel;
};

}  // namespace

Buffer GroupLinks::Link::AllocatePayload(ByteSpan bytes, size_t length) {
  proto::NodeMessage message;
  Buffer destination;
  if (!owner.is_closed_ && ParseMessage(bytes, message))
    destination = owner.observer_.AllocateSlice(slot, message.slice(), length);
  return destination.empty() ? Buffer::Allocate(length) : destination;
}

void GroupLinks::Link::OnFrame(ByteSpan bytes, Buffer payload) {
  if (owner.is_closed_) return;
  proto::NodeMessage message;
  if (!ParseMessage(bytes, message)) return OnClosed({ErrorCode::kInternal, "malformed message"});
  const TimePoint now = channel->last_receive_time();
  is_queued = false;
  payload_byte_count += payload.size();
  if (state == LinkState::kConnecting) {
    state = LinkState::kAnswering;
    owner.handshake_time_ = std::min(owner.handshake_time_, now - connect_time);
  }

  if (message.has_notice()) {
    is_group_late = message.notice().is_group_late();
    if (probe_time && --unanswered_probe_count == 0) probe_time.reset();
    owner.StartTimer();
  }
  if (message.has_subscribed()) {
    state = LinkState::kSubscribed;
    backoff = {};
    owner.failed_slots_ &= ~GetSlotBit(slot);
    owner.HandleView(*this, message.subscribed().view());
  } else if (message.has_view()) {
    owner.HandleView(*this, message.view());
  } else if (message.has_not_ready()) {
    owner.failed_slots_ |= GetSlotBit(slot);
    failure_reason = message.not_ready().message();
  } else if (message.has_redirect()) {
    is_redirected = true;
    return owner.observer_.OnNodeMessage(slot, message, payload);
  } else if (message.has_rejection()) {
    owner.Disconnect(slot, message.rejection().message());
  } else {
    return owner.observer_.OnNodeMessage(slot, message, payload);
  }
  owner.StartTimer();
  owner.observer_.OnHealthChanged();
  if (!owner.is_closed_) owner.observer_.OnNodeMessage(slot, message, payload);
}

void GroupLinks::Link::CloseChannel() {
  // A subscription that arrived late would evict that of the next connection.
  if (channel && state != LinkState::kSubscribed) channel->EnableResetOnClose();
  if (channel) payload_byte_count += channel->partial_payload_length();
  channel.reset();
  probe_time.reset();
  is_queued = false;
}

void GroupLinks::Link::OnClosed(const Error& error) {
  if (owner.is_closed_) return channel.reset();
  owner.Disconnect(slot, error.message);
  if (!std::exchange(is_redirected, false)) owner.observer_.OnHealthChanged();
}

GroupLinks::GroupLinks(Runtime runtime, Observer& observer)
    : runtime_(runtime),
      observer_(observer),
      handshake_time_(kAnswerTimeout),
      timer_(runtime.loop, [this] { OnTimerExpired(); }) {}

void GroupLinks::Connect(const proto::GroupConfig& config, SlotMask unavailable_slots, SlotMask deferred_slots,
                         Duration connect_delay) {
  scheme_ = GetErasureScheme(config);
  links_.clear();
  failed_slots_ = suspected_slots_ = deferred_slots_ = 0;
  // Any slot may have to send the first unit in place of an unavailable one.
  if ((unavailable_slots & ~deferred_slots) != 0) deferred_slots = 0;
  const bool is_delayed = connect_delay > Duration::zero();
  connect_delay_end_time_ = runtime_.loop.Now() + connect_delay;
  if (is_delayed) deferred_slots = scheme_.GetAllSlots();
  config_version_ = config.version();
  for (const auto& assignment : config.slots()) {
    Link& link = links_.emplace_back(*this, group_size());
    link.address = assignment.viewer_address();
    if (HasSlot(unavailable_slots, link.slot)) {
      Disconnect(link.slot, "reported unavailable at admission");
    } else if (!HasSlot(deferred_slots, link.slot)) {
      OpenLink(link, /*is_reconnection=*/false);
    }
  }
  deferred_slots_ = deferred_slots & ~unavailable_slots;
  deferral_end_time_ = runtime_.loop.Now() + (is_delayed ? connect_delay : kDeferralDelay);
  StartTimer();
}

void GroupLinks::OpenDeferredLinks(SlotMask slots) {
  if ((slots & deferred_slots_) == 0 || is_closed_) return;
  const bool has_no_answer = handshake_time_ == kAnswerTimeout;
  for (Link& link : links_) {
    if (HasSlot(slots & deferred_slots_, link.slot)) OpenLink(link, /*is_reconnection=*/has_no_answer);
  }
  deferred_slots_ &= ~slots;
  StartTimer();
}

void GroupLinks::UpdateConfig(const proto::GroupConfig& config) {
  if (config.version() < config_version_ || std::cmp_not_equal(config.slots_size(), links_.size())) return;
  const bool is_newer = std::exchange(config_version_, config.version()) < config.version();
  for (Link& link : links_) {
    const std::string& address = config.slots(static_cast<int>(link.slot)).viewer_address();
    // Within one version, nodes may disagree on the address of a peer that restarted or whose disk was copied.
    const bool is_outvoted = 2 * std::popcount(link.dissenting_slots) >= config.slots_size();
    const int dissent_count = std::popcount(GetSubscribedSlots() & link.dissenting_slots);
    const bool is_confirmed =
        link.state == LinkState::kSubscribed || std::popcount(GetSubscribedSlots()) > 2 * dissent_count;
    if (address == link.address || (!is_newer && !is_outvoted && is_confirmed)) continue;
    link.dissenting_slots = 0;
    link.address = address;
    link.backoff = {};
    Disconnect(link.slot, "the slot has a new holder");
  }
}

void GroupLinks::Disconnect(SlotIndex slot, std::string reason) {
  deferred_slots_ &= ~GetSlotBit(slot);
  OpenDeferredLinks();
  Link& link = links_[slot];
  link.CloseChannel();
  link.state = LinkState::kClosed;
  link.close_time = runtime_.loop.Now();
  link.failure_reason = std::move(reason);
  failed_slots_ |= GetSlotBit(slot);
  UpdateSuspectedSlots();
  StartTimer();
}

void GroupLinks::Reconnect(SlotIndex slot) {
  Link& link = links_[slot];
  if (is_closed_ || link.state != LinkState::kSubscribed) return;
  link.channel->EnableResetOnClose();
  OpenLink(link, /*is_reconnection=*/true);
  StartTimer();
}

void GroupLinks::SetSuspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  StartTimer();
}

void GroupLinks::Close(bool flushes_output) {
  is_closed_ = true;
  timer_.StartAt(TimePoint::max());
  for (Link& link : links_) {
    if (flushes_output && link.channel) {
      runtime_.deleter.DeleteAfter(kAnswerTimeout, std::make_shared<ClosingChannel>(std::move(link.channel)));
    }
    link.channel.reset();
  }
}

void GroupLinks::Send(SlotIndex slot, const proto::ViewerMessage& message) {
  if (links_[slot].channel) links_[slot].channel->Send(message);
}

void GroupLinks::Probe(SlotIndex slot, proto::ViewerMessage report) {
  if (is_closed_ || is_suspended_) return;
  OpenDeferredLinks(GetSlotBit(slot));
  Link& link = links_[slot];
  const TimePoint now = runtime_.loop.Now();
  // TCP would retransmit a lost SYN only after 1 s and 3 s.
  if (link.state <= LinkState::kConnecting && now >= link.connect_time + (2 * handshake_time_) + link.backoff.delay() &&
      !IsQueuedInSlowGroup(link)) {
    OpenLink(link, /*is_reconnection=*/true);
  }
  if (!link.channel || link.probe_time) return;
  link.probe_time = now;
  link.unanswered_probe_count = 1;
  link.is_fenced = false;
  report.set_is_probe(true);
  link.channel->Send(report);
  StartTimer();
}

void GroupLinks::Fence(SlotIndex slot, proto::ViewerMessage report) {
  Link& link = links_[slot];
  if (link.probe_time) {
    ++link.unanswered_probe_count;
    report.set_is_probe(true);
    link.channel->Send(report);
  } else {
    Probe(slot, std::move(report));
  }
  link.is_fenced = true;
  StartTimer();
}

std::string GroupLinks::GetFaultReason(SlotIndex slot) const {
  return HasSlot(failed_slots_, slot) ? links_[slot].failure_reason : "suspected by its group";
}

LinkActivity GroupLinks::GetActivity(SlotIndex slot) const {
  const Link& link = links_[slot];
  const size_t partial_length = link.channel ? link.channel->partial_payload_length() : 0;
  // Repeating an attempt to connect does not end the node's silence.
  const TimePoint open_time = link.channel ? link.first_connect_time : link.close_time;
  return {.last_receive_time =
              link.state >= LinkState::kAnswering && link.channel ? link.channel->last_receive_time() : open_time,
          .payload_byte_count = link.payload_byte_count + partial_length,
          .partial_slice_length = partial_length,
          .connection_byte_count = link.payload_byte_count + partial_length - link.initial_byte_count,
          .has_answered = link.state >= LinkState::kAnswering && !link.probe_time,
          .is_group_late = link.is_group_late};
}

void GroupLinks::OpenLink(Link& link, bool is_reconnection) {
  link.CloseChannel();
  if (link.state != LinkState::kConnecting) link.first_connect_time = runtime_.loop.Now();
  link.state = LinkState::kConnecting;
  link.initial_byte_count = link.payload_byte_count;
  link.connect_time = runtime_.loop.Now();
  link.backoff.RecordAttempt(runtime_.loop.GenerateRandom());
  link.channel = std::make_unique<Channel>(runtime_.loop, runtime_.transport.Connect(link.address));
  link.channel->SetHandler(link, kRpcLimits);
  link.channel->Send(observer_.MakeFirstMessage(is_reconnection));
}

void GroupLinks::HandleView(Link& link, const proto::GroupView& view) {
  link.suspected_slots = view.suspected_slots();
  link.active_key_id = view.active_key_id();
  UpdateSuspectedSlots();
  if (view.config().version() < config_version_ || std::cmp_not_equal(view.config().slots_size(), links_.size()))
    return;
  for (Link& other : links_) {
    other.dissenting_slots &= ~GetSlotBit(link.slot);
    if (view.config().slots(static_cast<int>(other.slot)).viewer_address() != other.address) {
      other.dissenting_slots |= GetSlotBit(link.slot);
    }
  }
  UpdateConfig(view.config());
}

SlotMask GroupLinks::GetSubscribedSlots() const {
  SlotMask slots = 0;
  for (const Link& link : links_) slots |= link.state == LinkState::kSubscribed ? GetSlotBit(link.slot) : 0;
  return slots;
}

std::optional<uint32_t> GroupLinks::FindActiveKey() const {
  for (const Link& link : links_) {
    if (link.active_key_id != 0 &&
        2 * std::ranges::count(links_, link.active_key_id, &Link::active_key_id) > std::ssize(links_))
      return link.active_key_id;
  }
  return std::nullopt;
}

void GroupLinks::UpdateSuspectedSlots() {
  suspected_slots_ = 0;
  for (SlotIndex slot = 0; slot < group_size(); ++slot) {
    int vote_balance = 0;
    for (const Link& link : links_) {
      if (link.state != LinkState::kSubscribed || link.slot == slot) continue;
      vote_balance += HasSlot(link.suspected_slots, slot) ? 1 : -1;
    }
    if (vote_balance > 0) suspected_slots_ |= GetSlotBit(slot);
  }
}

bool GroupLinks::IsQueuedInSlowGroup(const Link& link) const {
  if (!link.channel || HasSlot(suspected_slots_, link.slot)) return false;
  SlotMask silent_slots = GetFaultySlots();
  for (const Link& other : links_) {
    if (other.probe_time || other.state == LinkState::kConnecting) silent_slots |= GetSlotBit(other.slot);
  }
  if (scheme_.CanTolerate(silent_slots) && std::ranges::none_of(links_, &Link::is_group_late)) return false;
  const SendStatistics statistics = link.channel->GetSendStatistics();
  return statistics.delivered_bytes > 0 && statistics.in_flight_bytes == 0;
}

bool GroupLinks::HasQueuedLink() const { return std::ranges::any_of(links_, &Link::is_queued); }

TimePoint GroupLinks::GetActionTime(const Link& link) const {
  const Duration timeout = link.is_queued ? kSlowGroupAnswerTimeout : kAnswerTimeout;
  if (link.state == LinkState::kSubscribed) {
    if (!link.probe_time) return TimePoint::max();
    // An answer may wait behind data, but the data of a suspected or excluded node is of no use.
    if (link.is_fenced || HasSlot(suspected_slots_, link.slot)) return *link.probe_time + kAnswerTimeout;
    return std::max(*link.probe_time, link.channel->last_receive_time()) + timeout;
  }
  if (HasSlot(deferred_slots_, link.slot)) return deferral_end_time_;
  if (link.state == LinkState::kClosed) {
    if (is_suspended_) return TimePoint::max();
    if (runtime_.loop.Now() < connect_delay_end_time_) return connect_delay_end_time_;
    if (!IsGroupReadable()) return link.connect_time + link.backoff.delay();
    if (HasSlot(suspected_slots_, link.slot)) return TimePoint::max();
    return link.close_time + (kUnneededBackoffFactor * link.backoff.delay());
  }
  const bool is_first_failure = link.state == LinkState::kConnecting && !HasSlot(failed_slots_, link.slot);
  return (is_first_failure ? link.first_connect_time : link.channel->last_receive_time()) + timeout;
}

void GroupLinks::StartTimer() {
  if (is_closed_) return;
  TimePoint action_time = TimePoint::max();
  for (const Link& link : links_) action_time = std::min(action_time, GetActionTime(link));
  timer_.StartAt(action_time);
}

void GroupLinks::OnTimerExpired() {
  const TimePoint now = runtime_.loop.Now();
  if (now >= deferral_end_time_) OpenDeferredLinks();
  for (Link& link : links_) {
    if (now < GetActionTime(link)) continue;
    link.is_queued = IsQueuedInSlowGroup(link);
    if (now < GetActionTime(link)) continue;
    if (link.state == LinkState::kClosed) {
      OpenLink(link, /*is_reconnection=*/true);
    } else {
      Disconnect(link.slot, "silent");
    }
  }
  StartTimer();
  observer_.OnHealthChanged();
}

}  // namespace stripecast
