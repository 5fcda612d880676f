# A stream was "moving" for good after an abandonment

**Found by** `stripecast-simulate --positions`, seed 192.

**Symptom.** A stream had been in three groups, and had stopped in the first. After that group's abandonment, each lookup and resume failed with "the stream is moving", although a list had its position.

**Cause.** An operation follows a pointer without reading the shard, and a pointer to an abandoned group leads to that group's successor. The successor's own pointer was older, and led back.

**Fix.** From its second hop on, an operation merges the shard's copy first, which is later than any pointer of the cycle.

**Test.** `ShardCopyTest.AnOlderPointerInTheSuccessorOfAnAbandonedGroupDoesNotHideAStream`.
