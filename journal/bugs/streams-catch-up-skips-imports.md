# record-9: A catch-up never copies the positions that `groups remove` has imported

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** After three single faults in turn, with a `full` group between them, a resume got 404.

**Cause.** An import keeps each record's update time, and a catch-up asks only for records updated since its mark.

**Fix.** A node logs when its group last imported, and learns that time from its peers too. A scan that reaches back to
then returns every record. Giving imported records a new time instead would have changed `update_unix_s` and retention.

**Regression.** At first every node copied everything if it restarted within 35 minutes of a removal, so a rolling restart
stopped the group for minutes. An independent model-run test found that. A node that took part in the import now says so,
and gets only the recent records.

**Cost.** A node that missed a removal copies all positions: about six minutes for 0.9 GB at 1 Gbit/s (computed). Imports
by 0.2.0 left no trace, so the copies that it skipped return only when a disk is replaced.

**Test.** `GroupOfThreeTest.ACatchUpCopiesTheOldPositionsOfARemovedGroup`.
`claims/slow/restart_after_removal_blocks_resumes.py` shows the regression.
