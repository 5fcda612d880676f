# L3 (remainder): A healthy group that no head-end reaches is abandoned

**Found by** a model-run review of the first two fixes of L3.

**Symptom.** With the head-ends' connections to all nodes of a group blocked, the abandonment destroyed its titles.

**Cause.** Only answers to a head-end counted as signs of life. After a loss of etcd, a group that had not been adopted
was not checked at all.

**Fix.** A node can now say whether it hears all of its group but one. It does so in each registration, which it repeats
every 2 s while no head-end polls it, and to `groups abandon`, which asks the nodes from the operator's machine and passes
the answers on. Either refuses the request. A probe older than 6 s, as after a pause of the head-end, is not acted on.

**Rejected.** Requiring refused connections rather than timeouts: a destroyed machine times out too.

**Cost.** An abandonment is retried until 4 s after the last answer of a group that has stopped altogether, and the CLI
waits up to 2 s for silent nodes. One new RPC, and one optional field of the request.

**Later.** A model-run test of this fix found that a running node with a failed disk made that wait endless, and that two unreadable disks
under running processes counted as readable, as in 0.2.0. Neither is evidence of life now. Its scripts are in `tests/reproductions/formation`.

**Probes through other nodes.** A group that only other nodes could reach still looked lost. Each head-end now has every spare and
every node of another group that it reaches ask the group's nodes, and one answer that the group is readable refuses the request.
That costs one RPC to each node and up to 2.5 s for each abandonment. It needs the group's addresses, so it does not cover a group that
has not been adopted since a loss of etcd.

**What remains.** A group that exchanges no packet with any other server or with the client sends them the same zero bytes as
a destroyed one, so no rule on their side can tell the two apart. `known/totally_isolated_group_is_abandoned.py` shows it.

That argument covers only total isolation. After a loss of etcd, a group that only other nodes can reach is abandoned too, because no server has its addresses
(`known/isolated_group_is_abandoned_after_wipe.py`). No fix was attempted; the stamp could carry the addresses.

**Not tried.** Returning nodes with files could stay `orphaned` until `nodes retire`, instead of becoming spares. That keeps the data on their disks, but no command could read it yet.

**Rejected, by design only: undoing the abandonment when the group returns.** Its nodes keep their files until they get another slot, but those
are of use only if the catalog takes the group back. Meanwhile the cluster has answered 404 to deletions of its titles and to revocations of its streams, and has
acknowledged revocations of accounts without it. A return would bring back those titles and streams, and undo an acknowledged removal.
A command that exports titles from the former nodes would be safe, but is a new feature.

**Test.** `tests/reproductions/commands/unreached_group_is_abandoned.py`, `known/isolated_group_is_abandoned.py` and `UnreachedGroupTest` fail without the fixes.
No test forces the pause after the probe.
