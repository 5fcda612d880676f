# record-9: A catch-up never copies the positions that `groups remove` has imported

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** After three single faults in turn, with a `full` group between them, a resume got 404.

**Cause.** An import keeps each record's update time, and a catch-up asks only for records updated since its mark.

**Fix.** A node logs when its group last imported, and learns that time from its peers too. A scan that reaches back to
then returns every record. Giving imported records a new time instead would have changed `update_unix_s` and retention.

**Cost.** A node that was down during a removal, or restarts within 35 minutes of one, copies all positions: about six
minutes for 0.9 GB at 1 Gbit/s (computed). If the whole group restarts in that time, it admits nobody until then. Imports
by 0.2.0 left no trace, so the copies that it skipped return only when a disk is replaced.

**Test.** `GroupOfThreeTest.ACatchUpCopiesTheOldPositionsOfARemovedGroup`, which replaces
`record/slow/catch_up_skips_imported_positions.py` in CI.
