# Drains left the account shards in one group

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** All groups but one were draining, and that one was lost. URLs of titles in healthy groups got 503, the abandonment revoked every URL, and streams came back as they were when the drains began: one 80 s late, and one no longer revoked.

**Cause.** A draining group left the shards at once. It kept its former copies, and the rebuild spread them as final.

**Fix.** A draining member stays until its removal while fewer than three others remain. After a loss of shards, the map notes that the abandoned groups' streams in them have no final copy.

**Test.** `ShardCopyTest.DrainingGroupsKeepTheirShardsWhileTooFewOthersRemain` and `ACopyInAFormerHolderIsStaleAfterTheLossOfItsShard`.
