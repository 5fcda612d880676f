#include "node/reconstruction/peer_links.h"

#include "layout/manifest.h"
#include "protocol/slot_target.h"

namespace stripecast {
namespace {

constexpr const char* kServiceName = "chain";
constexpr Duration kKeepaliveInterval = 200ms;
// Silence is counted in timer expiries, so that a pause of this process is not mistaken for a failure of its peers.
constexpr int kMaxSilentTickCount = 4;
// Longer than any reconstruction may take.
constexpr Duration kIdleTimeout = 120s;
constexpr int kProbedPeerCount = 3;

}  // namespace

PeerLinks::Link::Link(PeerLinks& links, std::unique_ptr<Channel> link_channel)
    : owner(links), channel(std::move(link_channel)), flow(links.egress_, *channel, /*is_peer=*/true) {
  channel->SetHandler(*this, {.max_payload_length = kMaxUnitLength});
}

void PeerLinks::Link::OnFrame(ByteSpan bytes, Buffer payload) {
  silent_tick_count = 0;
  if (!address.empty() || bytes.empty()) return;  // A keepalive.
  proto::ChainMessage message;
  if (!ParseMessage(bytes, message) || !owner.membership_.GetSlot() ||
      std::cmp_greater_equal(message.sender_slot(), owner.membership_.GetGroupConfig().slots_size())) {
    return owner.CloseLink(*this, "the message is malformed or for another group");
  }
  if (sender_address.empty()) sender_address = message.sender_address();
  if (sender_address != GetSlotAddress(owner.membership_.GetGroupConfig(), message.sender_slot())) {
    return owner.CloseLink(*this, "the sender does not hold that slot");
  }
  slot = message.sender_slot();
  owner.observer_.OnPeerMessage(message, std::move(payload));
}

PeerLinks::PeerLinks(const NodeContext& context, const Membership& membership, EgressScheduler& egress,
                     Observer& observer)
    : context_(context),
      membership_(membership),
      egress_(egress),
      observer_(observer),
      keepalive_timer_(context.runtime.loop.CreateTimer([this] { CheckLinks(); })) {
  egress.SetProbeHandler([this] { ProbePeers(); });
  context.rpc_server.AddChannelService(kServiceName,
                                       [this](std::unique_ptr<Channel> channel) { AddLink(std::move(channel)); });
}

PeerLinks::Link& PeerLinks::GetOutgoingLink(SlotIndex slot) {
  Link*& link = outgoing_links_[slot];
  if (link == nullptr) {
    const std::string& address = membership_.GetGroupConfig().slots(static_cast<int>(slot)).internal_address();
    link = &AddLink(context_.rpc_client.OpenChannel(address, kServiceName));
    link->slot = slot;
    link->address = address;
  }
  link->last_use_time = context_.runtime.loop.Now();
  return *link;
}

void PeerLinks::Send(SlotIndex slot, proto::ChainMessage& message, Buffer payload) {
  message.set_sender_slot(membership_.GetSlot().value_or(0));
  Link& link = GetOutgoingLink(slot);
  if (std::string& address = link.sender_address; address.empty()) {
    address = GetSlotAddress(membership_.GetGroupConfig(), message.sender_slot());
    message.set_sender_address(address);
  }
  link.channel->Send(message, std::move(payload));
}

void PeerLinks::ProbePeers() {
  const std::optional<SlotIndex> own_slot = membership_.GetSlot();
  const int group_size = membership_.GetGroupConfig().slots_size();
  const Buffer padding = Buffer::AllocateZeroed(egress_.GetProbeLength());
  for (int i = 0, probe_count = 0; own_slot && i < group_size && probe_count < kProbedPeerCount; ++i) {
    last_probed_slot_ = (last_probed_slot_ + 1) % group_size;
    if (last_probed_slot_ == own_slot || HasSlot(membership_.GetSuspectedSlots(), last_probed_slot_)) continue;
    ++probe_count;
    Link& link = GetOutgoingLink(last_probed_slot_);
    if (!link.flow.is_idle()) continue;
    link.flow.RecordProbe(padding.size());
    link.channel->Send(proto::ChainMessage(), padding);
  }
}

void PeerLinks::DropStaleLinks() {
  for (const auto& [slot, link] : std::map(outgoing_links_)) {
    const auto& slots = membership_.GetGroupConfig().slots();
    if (!membership_.GetSlot() || std::cmp_greater_equal(slot, slots.size()) ||
        slots[static_cast<int>(slot)].internal_address() != link->address) {
      CloseLink(*link, "the group's assignments have changed");
    }
  }
}

PeerLinks::Link& PeerLinks::AddLink(std::unique_ptr<Channel> channel) {
  if (!keepalive_timer_->IsRunning()) keepalive_timer_->StartAfter(kKeepaliveInterval);
  return links_.emplace_back(*this, std::move(channel));
}

void PeerLinks::CloseLink(Link& link, std::string_view cause) {
  if (link.slot) {
    if (!link.address.empty()) outgoing_links_.erase(*link.slot);
    observer_.OnPeerFailure(*link.slot, {ErrorCode::kUnavailable,
                                         fmt::format("the connection with slot {} failed: {}", *link.slot, cause)});
  }
  // Otherwise the peer could see this connection end much later, and fail the hops of its successor.
  link.channel->EnableResetOnClose();
  links_.remove_if([&link](const Link& candidate) { return &candidate == &link; });
}

void PeerLinks::CloseIncomingLinks(SlotMask slots) {
  for (auto next = links_.begin(); next != links_.end();) {
    Link& link = *next++;
    if (link.address.empty() && link.slot && HasSlot(slots, *link.slot)) CloseLink(link, "the opposite link timed out");
  }
}

void PeerLinks::CheckLinks() {
  SlotMask unreached_slots = 0;
  for (auto next = links_.begin(); next != links_.end();) {
    Link& link = *next++;
    if (++link.silent_tick_count > kMaxSilentTickCount) {
      if (!link.address.empty()) unreached_slots |= link.slot.transform(GetSlotBit).value_or(0);
      CloseLink(link, "no keepalive");
    } else if (!link.address.empty() && context_.runtime.loop.Now() - link.last_use_time > kIdleTimeout) {
      CloseLink(link, "idle");
    } else if (!link.channel->IsBlocked()) {
      link.channel->Send(proto::ChainMessage());
    }
  }
  // Those peers may never have accepted the connection, and would wait for hops whose failure it was to report.
  CloseIncomingLinks(unreached_slots);
  if (!links_.empty()) keepalive_timer_->StartAfter(kKeepaliveInterval);
}

}  // namespace stripecast
