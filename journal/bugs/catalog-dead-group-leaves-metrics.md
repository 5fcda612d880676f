# L24: After a wipe of etcd, a dead group leaves the metrics

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** Its critical alert resolved, and `status` listed only healthy groups.

**Cause.** Only etcd's groups were counted.

**Fix.** A group that the catalog's stamp lists and etcd lacks counts as `unavailable`, in the metrics and in `status`.

**Cost.** One additive field in the status.

**What remains.** Its nodes and titles are unknown in that state, so their gauges omit them.

**Test.** `tests/reproductions/leads/etcd_wipe_hides_unavailable_group.py` fails on 0.2.0 and passed with the fix.
