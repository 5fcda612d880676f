#include "node/reconstruction/peer_links.h"

#include "erasure/manifest.h"
#include "erasure/stripe_map.h"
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

// TCP divides a saturated link among connections, and loss or reordering limits each to a small window. A fast link
// therefore needs several for each peer, or the viewers' starve them. See journal/encrypted-data-path.md.
size_t GetLinkCountPerPeer(double link_mbit, int group_size) {
  constexpr double kMbitPerLink = 400;
  constexpr double kMaxLinkCount = 32;
  return static_cast<size_t>(std::clamp(link_mbit / std::max(1, group_size - 1) / kMbitPerLink, 1.0, kMaxLinkCount));
}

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

PeerLinks::Link& PeerLinks::GetOutgoingLink(SlotIndex slot, uint64_t chain_id) {
  const size_t link_count = GetLinkCountPerPeer(context_.options.link_mbit, membership_.GetGroupConfig().slots_size());
  Link*& link = outgoing_links_[{slot, chain_id % link_count}];
  if (link == nullptr) {
    const std::string& address = membership_.GetGroupConfig().slots(static_cast<int>(slot)).internal_address();
    link = &AddLink(context_.rpc_client.OpenChannel(address, kServiceName));
    link->slot = slot;
    link->address = address;
  }
  last_use_times_[slot] = context_.runtime.loop.Now();
  return *link;
}

void PeerLinks::Send(SlotIndex slot, proto::ChainMessage& message, Buffer payload) {
  message.set_sender_slot(membership_.GetSlot().value_or(0));
  Link& link = GetOutgoingLink(slot, message.chain_id());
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
    Link& link = GetOutgoingLink(last_probed_slot_, /*chain_id=*/0);
    if (!link.flow.is_idle()) continue;
    link.flow.RecordProbe(padding.size());
    link.channel->Send(proto::ChainMessage(), padding);
  }
}

void PeerLinks::DropStaleLinks() {
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    const auto entry = outgoing_links_.lower_bound({slot, 0});
    if (entry == outgoing_links_.end() || entry->first.first != slot) continue;
    Link* const link = entry->second;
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
  // The outgoing links to one slot end together, so that the resulting failure messages use new connections.
  std::list<Link> closed_links;
  for (auto next = links_.begin(); next != links_.end();) {
    const auto other = next++;
    if (&*other == &link || (!link.address.empty() && !other->address.empty() && other->slot == link.slot)) {
      closed_links.splice(closed_links.end(), links_, other);
    }
  }
  if (link.slot) {
    if (!link.address.empty())
      std::erase_if(outgoing_links_, [&](const auto& entry) { return entry.first.first == link.slot; });
    observer_.OnPeerFailure(*link.slot, {ErrorCode::kUnavailable,
                                         fmt::format("the connection with slot {} failed: {}", *link.slot, cause)});
  }
  // Otherwise the peer could see a connection end much later, and fail the hops of its successor.
  for (Link& closed_link : closed_links) closed_link.channel->EnableResetOnClose();
}

void PeerLinks::CloseIncomingLinks(SlotMask slots) {
  for (auto next = links_.begin(); next != links_.end();) {
    Link& link = *next++;
    if (link.address.empty() && link.slot && HasSlot(slots, *link.slot)) CloseLink(link, "the opposite link timed out");
  }
}

void PeerLinks::CheckLinks() {
  const TimePoint now = context_.runtime.loop.Now();
  const auto is_silent = [](const Link& link) { return link.silent_tick_count > kMaxSilentTickCount; };
  const auto has_expired = [&](const Link& link) {
    return is_silent(link) || (!link.address.empty() && link.slot && now - last_use_times_[*link.slot] > kIdleTimeout);
  };
  for (Link& link : links_) ++link.silent_tick_count;
  SlotMask unreached_slots = 0;
  for (auto link = std::ranges::find_if(links_, has_expired); link != links_.end();
       link = std::ranges::find_if(links_, has_expired)) {
    if (is_silent(*link) && !link->address.empty()) unreached_slots |= link->slot.transform(GetSlotBit).value_or(0);
    CloseLink(*link, is_silent(*link) ? "no keepalive" : "idle");
  }
  for (Link& link : links_) {
    if (!link.channel->IsBlocked()) link.channel->Send(proto::ChainMessage());
  }
  // Those peers may never have accepted the connection, and would wait for hops whose failure it was to report.
  CloseIncomingLinks(unreached_slots);
  if (!links_.empty()) keepalive_timer_->StartAfter(kKeepaliveInterval);
}

}  // namespace stripecast
