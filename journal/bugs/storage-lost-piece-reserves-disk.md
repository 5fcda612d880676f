# rebuild-4: One lost piece reserved a useless disk for good

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** The next dead node got no spare. The fix of storage 2 had introduced this.

**Cause.** A former holder was kept while its slot had any damage.

**Fix.** The slot's holder reports each former holder that has answered with a corrupt or missing copy of every lost
piece, and the head-end releases it. A read error does not count, because the disk may recover.

**Cost.** One new field in the node's status. A former holder is still kept while a whole replica is lost.

**Tests.** The tester's script `lost_piece_reserves_spare_forever.py` failed before and passed with the fix.
`SlotRecoveryTest.AFormerHolderThatLacksTheLostPiecesTooBecomesASpare` has two damaged disks, and requires that one
returns to the spares.
