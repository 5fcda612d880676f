# A group erased one replica of a title in each round

**Found by** an independent test of storage, by a model, as a lead: draining one title of 256 tracks took 74 s.

**Cause.** A release applied only if the title's revision was unchanged, and the first release of a round changed it.

**Fix.** A release compares what it depends on: the replica, its successors, and whether it is current or feeds a partial copy.

**Test.** `CopyReleaseTest.ErasesAllTracksOfADrainedCopyTogether`.
