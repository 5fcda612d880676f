# A move without the player's position counted as exact

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** A CMCD player sought from 530 s back to 20 s. Its group failed, its gateway moved the stream, and a plain resume started at 526 s.

**Cause.** A gateway that had no report said so, and the shard's copy then counted as exact, although estimates or another gateway's reports had changed the position. The new lease also dropped an estimate that the old group had confirmed.

**Fix.** Such a renewal still moves the stream, but its position is stale until the old group is read. A lease in a new group gets the gateway's latest position, confirmed or not.

**Test.** `CutOffOriginTest.AMoveWithoutThePlayersPositionIsNotExact` and `MoveTest.AMoveKeepsTheStepBackOfACmcdPlayer`.
