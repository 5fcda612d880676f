#pragma once

#include <list>
#include <map>
#include <optional>

#include "node/membership/membership.h"
#include "node/scheduling/egress_scheduler.h"
#include "protocol/chain.pb.h"

namespace stripecast {

// The connections that carry partial XORs between the nodes of a group: one in each direction for each pair, or several
// on a fast link, opened on demand. Both ends send keepalives, so a cut between just two nodes is noticed in under a
// second, as is a connection that TCP's retransmission backoff has stopped in one direction. Not thread-safe.
class PeerLinks {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnPeerMessage(const proto::ChainMessage& message, Buffer payload) = 0;
    // Messages to or from `slot` may be lost. The flow to `slot` may be destroyed after this call.
    virtual void OnPeerFailure(SlotIndex slot, const Error& error) = 0;
  };

  PeerLinks(const NodeContext& context, const Membership& membership, EgressScheduler& egress, Observer& observer);

  // Both require that this node holds a slot, and that `slot` is one of its group. The messages of one chain keep their
  // order.
  EgressScheduler::Flow& GetFlow(SlotIndex slot, uint64_t chain_id) { return GetOutgoingLink(slot, chain_id).flow; }
  void Send(SlotIndex slot, proto::ChainMessage& message, Buffer payload = {});

  // Fails the links to nodes that no longer hold their slot, and all links if this node holds none.
  void DropStaleLinks();

 private:
  struct Link final : Channel::Handler {
    Link(PeerLinks& links, std::unique_ptr<Channel> link_channel);
    void OnFrame(ByteSpan bytes, Buffer payload) override;
    void OnClosed(const Error& error) override { owner.CloseLink(*this, error.message); }

    PeerLinks& owner;
    std::unique_ptr<Channel> channel;
    EgressScheduler::Flow flow;
    std::optional<SlotIndex> slot;  // Of an incoming link, known from its first message.
    std::string address;            // Empty for an incoming link.
    std::string sender_address;     // Of the node that opened the link; empty before its first message.
    int silent_tick_count = 0;
  };

  // A slot, and the index of one of the connections to it.
  using LinkKey = std::pair<SlotIndex, size_t>;

  Link& GetOutgoingLink(SlotIndex slot, uint64_t chain_id);
  // Sends a slice of padding to a few peers; see LinkRateEstimator.
  void ProbePeers();
  Link& AddLink(std::unique_ptr<Channel> channel);
  void CloseLink(Link& link, std::string_view cause);
  void CloseIncomingLinks(SlotMask slots);
  void CheckLinks();

  NodeContext context_;
  const Membership& membership_;
  EgressScheduler& egress_;
  Observer& observer_;
  std::list<Link> links_;
  std::map<LinkKey, Link*> outgoing_links_;
  std::map<SlotIndex, TimePoint> last_use_times_;
  SlotIndex last_probed_slot_ = 0;
  std::unique_ptr<Timer> keepalive_timer_;
};

}  // namespace stripecast
