# commands-3: One failed link between two head-ends makes `delete` exit 1

**Found by** an independent model-run test of this release's fixes.

**Symptom.** The deletion applied, but was never acknowledged while viewers watched.

**Cause.** The fix of K6 accepted only a direct answer as proof that an owner had read the change.

**Fix.** Each heartbeat in etcd names the state of the catalog that its head-end has read, which is proof too.

**Cost.** Two additive fields.

**Test.** `split_headends_fail_deletion.py` passed with the fix.
