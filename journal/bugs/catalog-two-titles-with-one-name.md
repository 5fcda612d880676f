# K5: Two ingests of one name are both acknowledged around a restore of etcd

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The first title lost its name to the second.

**Cause.** A first version is acknowledged without the witnesses, so their quorum does not expose a snapshot that lacks
it.

**Fix.** A head-end saves a name that it has never seen only after a read quorum of every group has accepted its stamp,
once since its start.

**Cost.** Availability: a head-end that starts while three nodes of one group are down saves no new name until they
return or the group is abandoned. Head-ends that were running are not affected.

**Test.** `tests/reproductions/known/snapshot_restore_renames_acknowledged_title.py` fails on 0.2.0 and passed with the
fix.
