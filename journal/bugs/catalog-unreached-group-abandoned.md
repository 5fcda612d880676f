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

**What remains.** A group that can exchange no packet with any head-end or with the client sends them the same zero bytes as
a destroyed one, so no rule on their side can tell the two apart. `known/isolated_group_is_abandoned.py` shows it. A model-run review agreed only for total isolation, and named two untried
remedies: the nodes of another group could probe it, and nodes that return could keep their files until the operator confirms.

**Test.** `tests/reproductions/commands/unreached_group_is_abandoned.py` and `UnreachedGroupTest` fail without the fix.
No test forces the pause after the probe, or the group that has not been adopted.
