# deployment 2: After a wipe of etcd, one head-end that cannot reach it keeps the cluster down

**Found by** an independent model-run test of deployments.

**Symptom.** The other head-ends listed no nodes.

**Cause.** That head-end's polls told the nodes that they were registered.

**Fix.** A head-end that has not read etcd for 3 s asks the nodes to register.

**Cost.** Nodes try to register about once a second during an outage of etcd.

**Test.** `tests/reproductions/deployment/isolated_headend_blocks_etcd_restore.py` fails on 0.2.0 and passed with the
fix.
