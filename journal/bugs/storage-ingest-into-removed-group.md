# simulator: A title saved just after a restore of etcd went into a removed group

**Found by.** Seed 76 of `stripecast-simulate --rollbacks`, after unrelated fixes had shifted its random draws.

**Symptom.** An acknowledged replacement disappeared half a second later.

**Cause.** The group's removal was recorded on the nodes, but the restored snapshot listed the group as active. An
ingest chose it before the removal was applied again, which then erased the replica's record.

**Fix.** An ingest neither begins nor publishes in a group that the catalog's stamp lists as removed.

**Cost.** None.

**Tests.** That seed failed without the fix and passed with it. Other seeds will reach the window only by chance.
