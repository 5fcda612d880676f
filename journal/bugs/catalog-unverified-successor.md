# Lead: A replica is erased in favor of one whose files are not verified

**Found by** a model's reading of the code, and then reproduced in the simulator.

**Symptom.** A drain erased a group's replica while a node of the other group had only corrupt files, which it had inherited.

**Cause.** The check of the successor asked each slot only whether it had the files' names.

**Fix.** A slot confirms its share only if that is verified and has no known damage, and its disk works.

**Rejected.** Counting such a slot as faulty in `IsReplicaIntact` would list readable titles as damaged. The first fix waited for
every file of the group; a model-run test found that one title without an intact manifest then blocked every drain into that group
(`formation/lost_manifest_blocks_drain_of_other_group.py`).

**Cost.** Drains and reclamation wait for that verification.

**Test.** `SlotRecoveryTest.NoReplicaIsErasedInFavorOfOneWithUnverifiedFiles` fails without the fix.

## Two leads that were no bugs

- `ReplaceFailingHolder` evicts a node with a full disk only if it cannot store data that its slot needs, for at least 10 s, and a spare
  has room. The group is not redundant until then, and the old disk is kept. `AHolderWithAFullDiskAndAllOfItsDataKeepsItsSlot`
  fills a disk during an ingest and a preparation.
- `ReturnSlot` does not act on a restored snapshot, because a head-end does not own a group whose nodes have a later version.
  `ASnapshotFromARebuildDoesNotReinstateTheReleasedHolder` tries one order.

Both tests pass with and without this change.
