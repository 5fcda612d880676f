# operations 6: After a power loss with an empty etcd, two dead nodes in one group stop every other group

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All nodes of the healthy group stayed `rebuilding`, and it admitted no one.

**Cause.** That of operations 18: the owner withholds every restored marker until the catalog is complete, and a
restarted node waited for a listing without withheld markers.

**Fix.** See storage-withheld-marker-blocks-restart.md.

**Cost.** None.

**Test.** `tests/reproductions/operations/healthy_group_refuses_viewers_after_restart.py` fails on 0.2.0 and passed with
the fix.
