# A change of tracks erased a prepared copy

**Found by** an independent test of storage, by a model.

**Symptom.** `tracks add --metadata` on a title with `--replicas 2` erased the other copy, video included, within 2 s. So did any `tracks add` if that copy's group was draining or had a disk in its reserve, and `tracks add` followed at once by `tracks remove`.

**Cause.** The planner completed a copy only if it served every track of some revision, including tracks removed since, and could be completed in place. Otherwise it retired the copy as soon as one other was complete, whatever was prepared.

**Fix.** Removed tracks do not count, and no copy retires while fewer than the required groups have a complete one; see [the decision](../copies-through-changes.md). A removal waits while it would leave a prepared copy without video or audio. Two copies in one group count as one.

**Cost.** `tracks add` on a prepared title returns only when its copies have the track, about a second later for a small one.

**Tests.** `IncompleteCopyPlacementTest`, `test_replaced_metadata_keeps_both_copies`, and `stripecast-simulate --copies`.
