# operations 15: Without etcd, `status` listed a dead head-end as `up`

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** It showed no fault while etcd and a head-end were down.

**Cause.** The status used the heartbeats, which do not age without etcd, and the text omitted etcd.

**Fix.** Without etcd, a head-end is `up` only if it answers. The text names the outage of etcd and each group that does
not admit.

**Cost.** None.

**Tests.** `tests/reproductions/operations/status_hides_dead_headend_and_etcd.py` fails on 0.2.0 and passed with the
fix.
