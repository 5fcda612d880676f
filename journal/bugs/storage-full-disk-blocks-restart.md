# storage 12: A node that restarted on a full disk stayed `rebuilding`

**Found by.** An independent model-run test of storage.

**Symptom.** It had all its data, but one more dead node made the group unavailable and got no spare.

**Cause.** The catch-up ended only after the merged markers were synced.

**Fix.** A node that has kept its slot goes on with the markers in memory if the disk is full, as it would without a
restart, and writes them at a later sync. A new holder must still store them.

**Cost.** None.

**Tests.** `tests/reproductions/storage/full_disk_blocks_spare_after_restart.py` fails on 0.2.0 and passed with the fix.
