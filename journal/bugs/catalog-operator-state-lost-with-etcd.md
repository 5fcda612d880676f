# K2: A loss of etcd drops preparations, a rebalance and the retired nodes

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The copies became reclaimable, a retired node was a spare again, and `rebalance --wait` reported balanced
groups.

**Cause.** Only etcd stored them.

**Fix.** A preparation is in its title's markers. The rebalance and the retired nodes are in the catalog's stamp, where
each only ever rises, so stamps merge in any order.

**Cost.** Additive fields, and 8 bytes of the stamp for each retired node.

**Test.** `tests/reproductions/known/etcd_wipe_drops_operator_state.py`,
`tests/reproductions/known/etcd_wipe_ends_rebalance.py` fail on 0.2.0 and passed with the fix.
`CatalogRestoreTest.KeepsARetiredNodeOutOfTheCluster` also has a slot that needs a spare.
