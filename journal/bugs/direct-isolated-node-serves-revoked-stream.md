# A node that had missed a revocation served the stream to loaders

A unit request was checked only against the node's own record. A node that was partitioned from its peers and the head-ends, but not from
viewers, served a revoked stream its stored units for as long as that lasted. So did a node that restarted alone. Gateways were not
affected, because their lease needs a read quorum.

## First attempt: a guard on heartbeats

A node answered players' `GET` requests with status 503 until it had copied the records of a read quorum since its start, and while it heard no
read quorum. Two windows remained. The node notices a partition after 0.6 to 0.8 s, and after its end, the revocation arrived 0.8 s later in one run on real processes.
Pushed units were not guarded at all, and `HEAD` was exempt, because refusing or deferring it failed `KeepsTwoConnectionsFromEachViewerOfAFullGroup`: after that test's
30,000 simultaneous requests on a link of 10 Mbit/s, the node heard no quorum for 40 s.

## Leases between nodes

`PeerLeases` closes both windows, for pushes, `GET` and `HEAD`. The alternatives were rejected by reasoning.

| Option | Result |
|---|---|
| A lease from the group's owner | Playback must not need a head-end |
| A quorum read for each stream at each node | A round trip before each start, and a renewal for each stream |
| Leases in the heartbeats | No further packets, but a lease needs an echo of the holder's time and a confirmation, and `Membership` would have to know about revocations |
| A peer waits for the holder's next renewal | Each revocation takes up to 0.5 s, and so do the starts in its batch |
| A call to each peer twice a second, and an announcement of each revocation (chosen) | About 28 more packets a second from each node of eight, and 56 calls for each batch with a revocation |
| A full catch-up after each lapse | It copies two hours of records after each short pause. A list of two minutes of stream ids covers those, and only a lapse of over a minute needs the copy |

A revocation is on a position write quorum, so five nodes of eight intersect it. The read quorum of six would have stopped a node one failed link earlier.
With exactly four links down, a node has no quorum and is not suspected either; the viewers' hedging covers that without a stall.

A suspended push keeps its connection. Closing all of them would turn a second of congestion into a burst of TLS handshakes.

The costs: a revocation in the first 1.5 s after a node's failure waits for that lease, as do the starts in its batch. If the nodes of a group lose each other but not their viewers, all
direct playbacks move to the gateways, and library viewers stall. A node cannot tell that from a partition in which the other side acknowledges a revocation.

`KeepsTwoConnectionsFromEachViewerOfAFullGroup` expected 200 from a node that its own flood had cut off. It now opens the same connections at 1,000 a second.

Tests: `peer_lease_test.cc`, and in `unit_service_test.cc` `ARevocation*`, `APartitionedNodeServesNoStreamThatMayBeRevoked` and `ARestartedNodeServesNoStreamBeforeItHasCaughtUp`.
