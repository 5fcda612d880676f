# D2: Viewers never learn the new address of a node that moved while etcd is down

**Found by** an independent model-run test of delivery: viewers admitted after the move stalled at the next single failure.

**Cause.** An address that peers learn from heartbeats does not raise the group's version, and nodes sent their addresses only to viewers with a lower
version. A renewed grant could also put etcd's outdated address back.

**Fix.** Every subscription gets the addresses. Within one version, the viewer keeps an address that most subscribed nodes confirm.

**Cost.** About 25 bytes for each slot in each subscription. `Subscribe.config_version` is no longer used.

**Tests.** `delivery/moved_node_stays_unknown_to_viewers.py` and `GroupLinksTest.AGrantDoesNotReplaceAnAddressThatTheNodesHaveReported`.
