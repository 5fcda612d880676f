# A stream that was moving had an outdated position

**Found by** the history recorder, twice in 2,680 lists of seed 801.

## A seek during a move

**Symptom.** During a drain, a gateway acknowledged a seek from 74 s back to 64 s. The account's positions still had 74 s for another 0.3 s, without `is_stale`.

**Cause.** The shard names the new group before the old one has its pointer, and the old nodes acknowledge reports until then. The owner passes those on afterwards, but a list, or an operation on a stream with
an idempotency key, reads the new group at once. If the owner failed during the move, that lasted until its successor noticed, or for good after the pointer's write.

**Fix.** A list, lookup, resume or repeated admission of a moved stream also reads the previous group, if that is available: `MergeOriginPosition`. It costs one quorum read, until the stream's next ticket.
Holding back the old nodes' acknowledgements during a move was rejected, because a seek would then wait for a head-end.

**If the previous group is lost too,** the earlier position was at first returned as exact. A reader could not tell a finished move from an unfinished one, so it could not fail either. `MoveOrigin.state` now says so: the old owner
always registers the record after the pointer's write, as `ENDED`, and a renewal that brings the viewer's own position sets `LEFT`. Until then, or until a report in the new group, the position is stale without the old group, like that of any active stream
of a lost group. The renewal's position was also ignored, because the stream was already in the group that received it. The cost is one more shard write for each move, which saves the later reads.

**Tests.** `MovingStreamTest`.

## The first report after a move

**Symptom.** After a move from a paused group, a list was two units behind the player's last report.

**Cause.** The renewal took 3 s, and carried the position of its first attempt. The gateway took the next report for ordinary progress, which it answers at once and sends within 0.5 s.

**Fix.** The first report under each ticket waits for a quorum. Only the recorder checks this.

## A cost of the first fix

While the previous group was being removed, its nodes could refuse the read before a head-end knew of the removal. A list then marked the right position `is_stale`, as once in seed 805, and a resume got `unavailable`.
A move that has `ENDED` is no longer read there: `MovingStreamTest.AFinishedMoveDoesNotNeedTheOldGroup`.
