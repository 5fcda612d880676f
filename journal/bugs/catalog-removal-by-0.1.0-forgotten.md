# operations 7 and 8: An upgrade from 0.1.0 without the current etcd forgets a group's removal

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With an old snapshot, the group returned and the cluster served nothing. With an empty etcd, its index was
reused, which undid a seek and a revocation.

**Cause.** Nodes of 0.1.0 have no stamp, and a spare did not report the final configuration of its former group.

**Fix.** It does, the head-ends record that removal in the stamp, and no group is formed before that.

**Cost.** One additive field. In that state, `groups add` waits up to 8 s after a head-end's start.

**What remains.** If all those nodes have joined another group or are gone, nothing remembers the removal. A group that
a snapshot revives can then be abandoned.

**Test.** `UnstampedRemovalTest` failed without the fix. The two original scripts, which need the programs of 0.1.0,
passed with it.
