#pragma once

#include "cli/local_cluster/cluster_directory.h"
#include "cli/session/client_session.h"

namespace stripecast {

// Returns a head-end's status, corrected by which processes run now: one that does not has the state "down" and a null
// pid. Adds the arrays `gateways` and `metadata`.
//
// If no head-end answers, `headend_error` names the cause, the nodes that run have the state "running", and their
// groups and slots are those of the last call that had an answer.
Json GetLocalStatus(const ClusterDirectory& directory, ClientSession& session);

}  // namespace stripecast
