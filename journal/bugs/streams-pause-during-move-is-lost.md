# A pause during a move was lost

**Found by** an independent check of recorded histories, by a model.

**Symptom.** A pause was acknowledged during a drain, and the stream stayed `playing`. After a restart of its gateway, the reservation ended within 45 s instead of 30 minutes.

**Cause.** The move's pointer has the `is_paused` that the owner has read, and a merge takes that field from the later ticket.

**Fix.** The old nodes carry a later report over to the pointer, and the new group's owner fetches it. The gateway also repeats its latest report in the new group.

**Test.** `ShardCopyTest.APauseBetweenTheReadAndThePointerOfAMoveCounts`.
