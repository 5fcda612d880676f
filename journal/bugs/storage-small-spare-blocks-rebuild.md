# storage 5: A spare without enough space took the slot and kept it

**Found by.** An independent model-run test of storage.

**Symptom.** The rebuild stayed at 95% while a larger spare was idle.

**Cause.** The choice compared the slot with the disk's total size, and no rule looked at a rebuild's progress.

**Fix.** It uses the free space besides the reserve. A node reports how long its rebuild or repair has only failed for a cause of
its own, which shows as `is_blocked`; after `spare_delay_s`, and at least 10 s, another spare takes the slot.

**Cost.** A fault of a peer that looks like one of the holder can reserve two more spares until the rebuild ends.

**Tests.** `tests/reproductions/storage/small_spare_blocks_rebuild.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.ASpareWhoseDiskFillsOrThatCannotReachAPeerIsReplaced` fills the disk after the assignment.
