# A spare rewrites each position file for every peer

**Found by** measuring the margin of `scenarios/ci/small_slow_node.json` on a host with a busy disk. It is a regression since 0.2.0.

**Symptom.** The group was whole up to 12 s after the spare had rebuilt its titles, and as late as the scenario's end. With every `fsync` delayed by 50 ms, that took 7 to 9 s.

**Cause.** Archive files omit the replica of an ended stream, so the merge of a peer's full copy always reported a change. Each of the 16 recent files was
written and synced seven times, one after another. On a full disk, a repeated import of such a record failed.

**Fix.** A file whose bytes would not change is not written. A write also includes the queued updates of its file, since peers' copies differ in their update times.
With the delayed `fsync`, the group is whole 1.1 s after the titles.

**Failed attempts.** Ignoring update times that differ by under 1 s changed nothing, and neither did the shared write alone.

**Cost.** None.

**Tests.** `PositionStoreTest.ARepeatedImportOfAnEndedStreamWithItsReplicaWritesNothing` and `ConcurrentImportsIntoOneFileShareAWrite` failed before the fix.
