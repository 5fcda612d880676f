#pragma once

#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// Players report, resume and are revoked through two gateways, while groups and head-ends fail, or a group is cut off
// from all but some of its clients. After the recovery, a group is lost and abandoned. No answer may contradict an
// acknowledged report or revocation. Throws at the first violation.
void RunPositionPhases(SimulatedWorld& world);

}  // namespace stripecast
