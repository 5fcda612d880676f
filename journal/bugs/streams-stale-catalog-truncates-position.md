# record-1: A head-end without etcd limits a position to the length of a replaced version

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** A lookup and an account's list gave 20 s instead of 98 s.

**Cause.** The fix of L28 limited every position to the head-end's current version, also one of a later version.

**Fix.** A position of a later version is not limited.

**Cost.** None.

**Test.** `record/isolated_headend_truncates_position.py` failed before and passes.
