# A node whose clock was over two days ahead drops positions early and never copies them again

**Found by** a model-run reading of the position store; not reproduced on real processes.

**Cause.** Records expire by the node's wall clock. After its correction the node still counted as current, and a
catch-up mark from the future made a later catch-up copy too little.

**Fix.** The log has the latest time by which records have expired. A clock that is over a day behind that counts as a
data loss, so the node copies everything. So does a node whose mark is over 30 minutes in the future.

**Left.** While its clock is wrong, the node is one faulty node. If every node's is, the positions are lost
(`known/slow/wrong_clocks_purge_positions.py`).

**Cost.** A full copy after such a correction, and six bytes in each frame of the log.

**Test.** `PositionStoreTest.AClockThatWasFarAheadIsADataLossWithOrWithoutARestart`.
