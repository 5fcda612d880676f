# procedures-3: A preparation of 0.2.0 is lost with etcd after the upgrade

**Found by** an independent model-run test with random operator histories.

**Symptom.** `titles --prepared` was empty after a wipe, however long after the upgrade.

**Cause.** The markers of 0.2.0 lack the count, and the nodes ignored the new ones, which had the same revision. A running rebalance of 0.2.0 was likewise only in etcd.

**Fix.** Head-ends give each such preparation the command number 1, which raises its markers' revision, and move such a rebalance into the stamp.

**Cost.** One write for each prepared title, once.

**Test.** `StoredRecordTest.APreparationOfVersion020SurvivesALossOfEtcd` replaces the tester's script, which needs the programs of 0.2.0. No test covers the rebalance.
