# Recorder: While a group's owner does not answer, `streams` lists a stopped stream with an old position

**Found by** the history recorder, once in 237,000 checks of seed 306.

**Symptom.** A stream that had stopped at 4 s half a minute earlier was listed as playing at 0 s.

**Cause.** The list searches only the nodes' memory, and asks the owner to confirm. The stream's record had been archived,
but its home group's pointer had not, and a copy that the owner did not confirm was returned as it was. Both are
inferred from the record; it was 3 s after an outage of etcd and a head-end.

**Fix.** Without the owner's answer, the list reads those streams from the nodes, archive included.

**Cost.** One more read of every group in that case.

**Test.** `StreamServiceTest.AStreamLimitIgnoresAnEndedStreamThatANodeStillReports` now also lists without an owner.
