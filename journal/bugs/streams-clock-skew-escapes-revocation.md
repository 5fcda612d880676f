# K17: Clock skew lets a URL escape its account's revocation

**Found by** a model-run review of the journal and the manual.

**Symptom.** Only suspected; it follows from comparing two head-ends' clocks.

**Cause.** The signing time and the revocation's time came from different clocks.

**Fix.** A link or stream is issued just after the account's last revocation, or two hours before the clock if that is
later. A revocation is after the last one too. Signing reads that record from the nodes, so its route moved from the
catalog to the accounts. A head-end repeats a failed revocation in the groups that missed it, which would otherwise
issue what the others refuse.

**Rejected or left.** A purely logical time fails when the revocation record expires in one group before another.

**Cost.** Signing for an account needs one available group and a round trip to its nodes, but no longer etcd. A group
that lacks revocations issues streams by the clock.

**Test.** `AccountTest.ARevocationCoversStoppedStreamsAndNoLaterOnesWhateverTheClocks` shifts a head-end's clock by an
hour in each direction. It was not run on 0.2.0's logic.
