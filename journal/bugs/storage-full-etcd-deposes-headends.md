# deployment 6: A full etcd made running head-ends look dead

**Found by.** An independent model-run test of a deployed cluster.

**Symptom.** Each listed the others as `down`, and the recovery changed owners.

**Cause.** Heartbeats aged with each read, also while etcd refused every write.

**Fix.** They do not age in a round in which the observer's own heartbeat was refused.

**Cost.** None.

**Tests.** `tests/reproductions/deployment/full_etcd_shows_running_headends_down.py` fails on 0.2.0 and passed with the
fix.
