# storage 4: One failed disk marked titles as damaged

**Found by.** An independent model-run test of storage.

**Symptom.** Titles that exported exactly were listed as damaged, and their group could not be drained.

**Cause.** A repair took its own failed write for the loss of another input, and the head-end kept the mark while any
slot was faulty.

**Fix.** Only a lost or unavailable input sets the damage flag. The head-end ignores the last report of an unreachable
node, and clears a mark that no node reports while at most one slot is unreliable, because a loss needs two. That also
clears the marks that 0.2.0 stored.

**Cost.** None.

**Tests.** `tests/reproductions/storage/failed_disk_marks_titles_damaged.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.ARepairThatCannotWriteDamagesNoTitle` waits beyond the flagging delay.
