# Lead: A clock that was ahead during one `groups remove` hides the next from catch-ups

**Found by** a model's reading of the fix for record-9, and reproduced in the simulator.

**Symptom.** Two nodes missed a second removal. The first returned with the earlier import's time, which was in the future, and its peers took over
that mark as they restarted. The second then copied none of the imported positions.

**Cause.** A node kept only the last import, and wall clocks decided which was the last and whether a catch-up reached back to it.

**Fix.** A node keeps the set of its imports, and a catch-up copies all records from a peer that has one more. No clock takes part. A node clears the set
when it joins another group. The two passes of a removal count separately, so a node that stopped during or after the first
copies everything; a model-run review pointed that out.

**Cost.** 16 bytes in each frame of the position log for each group whose positions this one has taken. A node that missed an import while it was running
now copies all positions at its next start, however much later.

**Test.** Both cases of `MissedImportTest` fail without the fix.
