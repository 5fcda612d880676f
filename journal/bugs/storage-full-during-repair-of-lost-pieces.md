# rebuild-1: A group was `full` while lost pieces were being repaired

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** After an old holder had returned with the lost pieces, maintenance was granted during their repair, and a
disk swap lost the title.

**Cause.** A piece counted as lost until its own next attempt had ended.

**Fix.** A returning former holder, and the repair of any lost piece, make all of a node's losses unconfirmed and due.
The head-end also counts damage that only one slot reports as repairable, since a loss needs two.

**Cost.** None.

**Tests.** The tester's script `full_during_repair_of_lost_pieces.py` failed before and passed with the fix.
`SlotRecoveryTest.LostPiecesThatReturnAreRepairedBeforeTheGroupIsFull` is new.
