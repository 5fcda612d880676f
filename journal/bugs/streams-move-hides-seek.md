# A stream that was moving had an outdated position

**Found by** the history recorder, twice in 2,680 lists of seed 801.

## A seek during a move

**Symptom.** During a drain, a gateway acknowledged a seek from 74 s back to 64 s. The account's positions still had 74 s for another 0.3 s, without `is_stale`.

**Cause.** The shard names the new group before the old one has its pointer, and the old nodes acknowledge reports until then. The owner passes those on afterwards, but a list, or an operation on a stream with
an idempotency key, reads the new group at once. If the owner failed during the move, that lasted until its successor noticed, or for good after the pointer's write.

**Fix.** A list, lookup, resume or repeated admission of a moved stream also reads the previous group, if that is available: `MergeOriginPosition`. It costs one quorum read, until the stream's next ticket.
Holding back the old nodes' acknowledgements during a move was rejected, because a seek would then wait for a head-end.

**Left.** If the previous group is lost too, before its position has been passed on, the earlier position is returned until the viewer's next report.

**Test.** `ShardTest.ASeekCountsWhileAMoveIsUnfinished`.

## The first report after a move

**Symptom.** After a move from a paused group, a list was two units behind the player's last report.

**Cause.** The renewal took 3 s, and carried the position of its first attempt. The gateway took the next report for ordinary progress, which it answers at once and sends within 0.5 s.

**Fix.** The first report under each ticket waits for a quorum. Only the recorder checks this.

## A cost of the first fix

While the previous group is being removed, its nodes may refuse the read before a head-end knows of the removal. For up to a minute after the move, a list then marks the right position `is_stale`, and a lookup
or resume gets `unavailable`. Seed 805 had one such list, 0.3 s before the removal was acknowledged.
