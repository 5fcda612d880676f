# An account's list had a stopped stream as playing

**Found by** the history recorder, once each in seeds 909 and 910. Both streams had moved and stopped over a minute before, and a group had been removed since. Both entries had `is_stale`, with every group available.

**Cause.** The list of active streams does not read the archive. If a node's memory has a copy from before the move, while the final copy is archived, the list asks the old group. That has only a pointer,
which the list took for the lack of an answer.

**Fix.** The list follows a pointer with a higher epoch. Finding the stream stopped, it then also repairs the copy.

**What is inferred.** How the outdated copy came back into memory is not known. Synced writes and imports do not read the archive, so either can do it. A drain and a removal alone did not reproduce it, in four runs.

**Test.** `MovingStreamTest.ACopyFromBeforeTheMoveDoesNotListAStoppedStreamAsActive` writes such a copy, and got the same entry before the fix.

## What remains

In seed 925, after that fix, the list had a stream as `paused` with `is_stale` 63 s after its revocation, while its group was cut off. A lookup at that time, which reads the archive, said `revoked`.
The copy was from just before another group had been cut off, and that group had since been drained and removed. So a shard's move is the likely source: `StoreImportedRecords` puts a copy that is not final
into memory without reading the archive. Merging the archived copy there, as deferred writes do, should remove the cause. That has not been tried, and has no test.
