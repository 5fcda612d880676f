#pragma once

#include "cli/session/client_session.h"

namespace stripecast {

// Puts each slot holder of `machine` into maintenance. If one is refused, it ends the periods that it has begun, and
// throws that error. It also throws if the cluster has no such machine.
void StartMachineMaintenance(ClientSession& session, const std::string& machine, uint32_t duration_s);
void EndMachineMaintenance(ClientSession& session, const std::string& machine);

}  // namespace stripecast
