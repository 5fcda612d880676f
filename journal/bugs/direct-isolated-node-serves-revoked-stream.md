# A node that had missed a revocation served the stream to loaders

A unit request was checked only against the node's own record. A node that was partitioned from its peers and the head-ends, but not from
viewers, served a revoked stream its stored units for as long as that lasted. So did a node that restarted alone. Gateways were not
affected, because their lease needs a read quorum.

A node now answers players' `GET` requests with status 503 until it has copied the records of a read quorum since its start, and while it hears no
read quorum. The loader then asks an alternate, as for a dead node.

| Option | Result |
|---|---|
| Refuse every request | Failed `KeepsTwoConnectionsFromEachViewerOfAFullGroup`: after its 30,000 simultaneous `HEAD` requests on a link of 10 Mbit/s, the node heard no quorum for 40 s |
| Defer every request for up to 15 s | Failed the same test, and makes a loader wait for its silence timeout |
| Refuse only requests for media (chosen) | A `HEAD` request reveals only a unit's length and checksum |

The cost: if the nodes of a group lose each other but not their viewers, all direct playbacks move to the gateways. A node cannot tell that
from a partition in which the other side acknowledges a revocation.

Two windows remain. The node notices a partition after 0.6 to 0.8 s. After its end, the revocation arrived 0.8 s later in one run on real processes.
Closing them needs a lease between nodes for which a revocation waits, as it does for gateways.

Tests: `APartitionedNodeServesNoStreamThatMayBeRevoked` and `ARestartedNodeServesNoStreamBeforeItHasCaughtUp` in `unit_service_test.cc`.
