# Maintenance is granted on reports that are half a second old

**Found by** a run of the test suite on a loaded host.

**Symptom.** `rebuild/full_during_repair_of_lost_pieces.py` failed once. A former holder returned, the repairs began, and
0.4 s later the maintenance of a third node was granted; the swap of its disk then lost the title.

**Cause.** The owner decided on its last periodic poll. A peer that had died within that half second counted as healthy too.

**Fix.** Before a command for a slot's holder, the owner polls every reachable holder of the group and waits for the
answers. Counting every returned former holder as unverified data was rejected, since a node does not list exhausted
holders while a whole replica is lost.

**Cost.** One round trip for each such command, and up to 2 s beside a node that has just fallen silent.

**Tests.** `SlotRecoveryTest.MaintenanceIsRefusedAtOnceAfterAPeerHasFailed` failed before the fix.
