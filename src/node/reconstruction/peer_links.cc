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

}  // namespace

PeerLinks::Link::Link(PeerLinks& links, std::unique_ptr<Channel> link_channel)
    : owner(links), channel(std::move(link_channel)) {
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

PeerLinks::PeerLinks(const NodeContext& context, const Membership& membership, Observer& observer)
    : context_(context),
      membership_(membership),
      observer_(observer),
      keepalive_timer_(context.runtime.loop.CreateTimer([this] { CheckLinks(); })) {
  context.rpc_server.AddChannelService(kServiceName,
                                       [this](std::unique_ptr<Channel> channel) { AddLink(std::move(channel)); });
}

Channel& PeerLinks::GetChannel(SlotIndex slot) {
  Link*& link = outgoing_links_[slot];
  if (link == nullptr) {
    const std::string& address = membership_.GetGroupConfig().slots(static_cast<int>(slot)).internal_address();
    link = &AddLink(context_.rpc_client.OpenChannel(address, kServiceName));
    link->slot = slot;
    link->address = address;
  }
  link->last_use_time = context_.runtime.loop.Now();
  return *link->channel;
}

void PeerLinks::Send(SlotIndex slot, proto::ChainMessage& message, Buffer payload) {
  message.set_sender_slot(membership_.GetSlot().value_or(0));
  Channel& channel = GetChannel(slot);
  if (std::string& address = outgoing_links_.at(slot)->sender_address; address.empty()) {
    address = GetSlotAddress(membership_.GetGroupConfig(), message.sender_slot());
    message.set_sender_address(address);
  }
  channel.Send(message, std::move(payload));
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
