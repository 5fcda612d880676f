# catalog 3: Removing a group discards the only record of deletions

**Found by** an independent model-run test of the catalog.

**Symptom.** After a later wipe of etcd, a name got a new title id and version 1 again, which a repeated old `DELETE`
then deleted.

**Cause.** A restore takes ids and version numbers only from markers, and a drain moved only serving replicas.

**Fix.** The record of a title without replicas names the group that has its tombstone. When that group drains or is
removed, or is unknown as in records of 0.2.0, the title gets a `DELETED` replica without data in another group, and the
ordinary marker delivery does the rest. A removal waits for that. This also heals clusters that have already removed a
group, as long as etcd still has the record, and covers abandoned groups.

**Cost.** One additive record field, and one tombstone for each deleted title of a drained group. If the last group is
removed and etcd is lost before another is formed, no node of a group remains to hold the ids.

**Test.** `tests/reproductions/catalog/group_removal_forgets_deletions.py` fails on 0.2.0 and passed with the fix.
`AbandonmentTest.KeepsTheIdAndVersionsOfALostTitle` covers abandonment.
