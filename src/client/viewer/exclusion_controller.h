#pragma once

#include "client/viewer/failover_policy.h"
#include "client/viewer/grant_renewal.h"
#include "client/viewer/unit_requester.h"

namespace stripecast {

// Responds to faulty slots: it excludes and returns them as FailoverPolicy decides, and renews the grant if more of
// them stay faulty than parity covers. Not thread-safe.
class ExclusionController {
 public:
  // The referents must outlive the controller.
  ExclusionController(const SessionContext& session, UnitRequester& requester, GrantRenewal& renewal)
      : session_(session), requester_(requester), renewal_(renewal), timer_(session.loop, [this] { Update(); }) {}

  // Starts over with new connections, excludes as many of `unavailable_slots` as it can, and returns those.
  SlotMask Reset(SlotMask unavailable_slots, bool is_new_group);
  // Call after the faulty slots may have changed.
  void Update();

 private:
  [[nodiscard]] bool IsUnitOverdue() const;

  const SessionContext& session_;
  UnitRequester& requester_;
  GrantRenewal& renewal_;
  std::optional<FailoverPolicy> policy_;  // From the first Reset on.
  TimePoint renewal_time_ = TimePoint::max();
  PauseTolerantTimer timer_;
};

}  // namespace stripecast
