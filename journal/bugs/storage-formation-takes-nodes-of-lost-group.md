# simulator: A new group was formed from the nodes of one that etcd had lost

**Found by.** Seed 17 of `stripecast-simulate --rollbacks`, after unrelated fixes had shifted its random draws.

**Symptom.** An acknowledged group never became available, because two of its nodes belonged to another.

**Cause.** A formation was lost in a restore of etcd, and its head-end woke from a pause and sent it to the nodes.
Another head-end had heard that from one node, but used the older reports of the others as spares. The fix of operations
2 had widened the window by waiting between the check of the nodes and the formation.

**Fix.** No group is formed while any node reports one that etcd lacks, and the wait precedes the check. If the lost
configuration reaches the nodes only after the second formation is committed, both can still claim them. No seed has shown that case.

**Cost.** None.

**Tests.** That seed failed without the new check and passed with it.
