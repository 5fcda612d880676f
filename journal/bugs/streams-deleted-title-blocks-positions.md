# accounts-1: Positions need etcd if the account has watched a deleted title

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** 503 for the whole outage.

**Cause.** The fix of history 2 took a deleted title's last version for one that the head-end had not read.

**Fix.** Only a later version needs the refresh.

**Cost.** None.

**Test.** The tester's script `deleted_title_blocks_positions_without_etcd.py` failed before the fix and passed with it.
