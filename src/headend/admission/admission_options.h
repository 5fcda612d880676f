#pragma once

#include <array>
#include <string>

#include "base/time.h"
#include "erasure/reconstruction_plan.h"
#include "protocol/origin_reservation.h"

namespace stripecast {

// The [admission] table of a head-end's configuration. All head-ends of a cluster should have the same values.
struct AdmissionOptions {
  // The share of a survivor's link goodput and disk rate that streams and rebuild may use after a failure.
  double utilization = 0.96;
  // "default", or a baseline without prefix XOR and mirrors: "full_chain", "fixed_collector" or "rotating_collector".
  std::string reconstruction = "default";
  Duration reconnect_grace = 30s;  // How long a stream without a connection keeps its reservation.
  Duration max_pause = 30min;      // Likewise for a paused stream.
  // Up to this share of a group, CDN playbacks reserve their bitrates even if they cause no cache miss.
  double cdn_origin_share = kDefaultOriginShare;

  [[nodiscard]] bool IsBaseline() const { return reconstruction != "default"; }
  // Returns what plans may assume of a future viewer, whose path is unknown.
  [[nodiscard]] ViewerXor GetViewerXor() const { return IsBaseline() ? ViewerXor::kNone : ViewerXor::kPrefixAndQ; }

  void VisitFields(auto&& visit) {
    visit("utilization", utilization, 0.2, 1.0);
    visit("reconstruction", reconstruction,
          std::array{"default", "full_chain", "fixed_collector", "rotating_collector"});
    visit("reconnect_grace_s", reconnect_grace);
    visit("max_pause_s", max_pause);
    visit("cdn_origin_share", cdn_origin_share, 0.01, 1.0);
  }
};

}  // namespace stripecast
