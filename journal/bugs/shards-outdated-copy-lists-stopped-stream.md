# An account's list had a stopped stream as playing

**Found by** the history recorder, once each in seeds 909 and 910. Both streams had moved and stopped over a minute before, and a group had been removed since. Both entries had `is_stale`, with every group available.

**Cause.** The list of active streams does not read the archive. If a node's memory has a copy from before the move, while the final copy is archived, the list asks the old group. That has only a pointer,
which the list took for the lack of an answer.

**Fix.** The list follows a pointer with a higher epoch. Finding the stream stopped, it then also repairs the copy.

**What is inferred.** How the outdated copy came back into memory is not known. Synced writes and imports do not read the archive, so either can do it. A drain and a removal alone did not reproduce it, in four runs.

**Test.** `MovingStreamTest.ACopyFromBeforeTheMoveDoesNotListAStoppedStreamAsActive` writes such a copy, and got the same entry before the fix.

## While the stream's group is unavailable

In seed 925, after that fix, the list had a stream as `paused` with `is_stale` 63 s after its revocation, while its group was cut off. I suspected a shard's move. An independent check of recorded histories, by a model, showed that none is needed:
a holder that is down when a stream ends keeps the earlier copy in memory, while the others archive the final one. The account's revocation then failed too.

**Fix.** A list or a revocation that cannot ask the stream's group reads the archive, which covers every source of such a copy.

**Test.** `ShardCopyTest.AHolderThatHasMissedAStopDoesNotMakeTheStreamActive`.
