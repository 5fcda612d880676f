# A stop during a change of owner never reached the shard

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** A viewer stopped at 50 s while the head-end was down. After any later loss of its group, the stream had 0 s and its resume got 404.

**Cause.** A new owner recovered only records with a reservation. A queued copy was also dropped after five minutes, or with its process.

**Fix.** The record notes its final copy, and stays in the nodes' memory until then. Each new owner searches for such records. [The design](../copy-obligations-and-origins.md) has the options.

**Test.** `ShardCopyTest.TheNextOwnerCopiesAStopThatHadNone` and `AStopAndASeekAreCopiedAfterALongOutageOfTheirShard`.
