# K43: An unacknowledged marker on an unreachable node keeps its files

**Found by** a model-run review of the journal.

**Symptom.** If that node returned soon after a restore, its peers copied the marker, and the files of an unlisted
replica stayed.

**Cause.** Only replicas without any marker were collected.

**Fix.** The catalog notes each group whose restore lacked a node. When that group is healthy, its owner lists the
markers once and erases the replicas of earlier epochs that the catalog lacks.

**Cost.** One more listing of such a group's markers.

**The other part,** a storage overhead of 1.41 against a budget of 1.4 on a starved host, fits a documented rule: a group whose capacity
falls below its demand gets a copy beyond the budget. `DemandPolicyTest.ExceedsTheBudgetForAGroupWhoseCapacityHasFallenButNotForMereImbalance`
forces that. The run kept no logs, so it is not proved to be the cause.

**Test.** `CatalogRestoreTest.ErasesAReplicaWhoseOnlyMarkerWasOnAnUnreadNode` failed without the fix.
