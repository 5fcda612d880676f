#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace stripecast {

// A gateway process whose playbacks may still come to other gateways, as of its last heartbeat.
struct LostGateway {
  // A player that is not paused has sent another request by then, or its reservation has ended.
  static constexpr Duration kPlayerTimeout = 2min;
  // The same for any player.
  static constexpr Duration kPausedPlayerTimeout = 30min;

  TimePoint heartbeat_time;
  double reserved_mbit = 0;
  double paused_mbit = 0;
  double taken_over_mbit = 0;  // By all gateways together until `heartbeat_time`.
};

// Returns the bitrate of the lost gateways' playbacks that no other gateway has taken over yet. `taken_over_mbit` is
// the present sum of all takeovers. Each of those counts for one of the losses that precede it.
inline double ComputeTakeoverReserve(std::vector<LostGateway> gateways, double taken_over_mbit, TimePoint now) {
  std::ranges::sort(gateways, std::greater(), &LostGateway::heartbeat_time);
  double reserve_mbit = 0;
  for (const LostGateway& gateway : gateways) {
    const Duration age = now - gateway.heartbeat_time;
    if (age >= LostGateway::kPausedPlayerTimeout) break;
    const double returned_mbit = std::clamp(taken_over_mbit - gateway.taken_over_mbit, 0.0, gateway.reserved_mbit);
    taken_over_mbit -= returned_mbit;
    const double missing_mbit = gateway.reserved_mbit - returned_mbit;
    reserve_mbit += age < LostGateway::kPlayerTimeout ? missing_mbit : std::min(missing_mbit, gateway.paused_mbit);
  }
  return reserve_mbit;
}

}  // namespace stripecast
