# hints-4: The positions of a removed group get no hint

**Found by** an independent model-run test of the hints.

**Symptom.** A node of a group of three was down during `groups remove`. After the loss of the two other disks, the imported streams got 404, unlike the group's own.

**Cause.** An import needed only a write quorum, and bypasses the hints.

**Fix.** A successor of three or four must store the import on every node. Otherwise the removal is `unavailable`, and names the node.

**Rejected.** Hints for imports: a group keeps at most 100,000, and an import can have millions of records.

**Cost.** `groups remove` needs a healthy successor of that size, as the drain does for its titles.

**Test.** `GroupOfThreeTest.ACatchUpCopiesTheOldPositionsOfARemovedGroup` now also expects that refusal. The script
`record/slow/catch_up_skips_imported_positions.py`, which that test replaced, needed such a removal and is deleted.
