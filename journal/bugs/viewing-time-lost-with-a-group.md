# A stream that left a lost group lost its first seconds

**Found by** the history recorder, seed 904: two streams had 8 s less than they had played.

**Cause.** The group was lost before the shard's copy had a report of the viewer. The move then stored the viewer's own position, and the first report in the new group counted from there.

**Fix.** Before that position replaces the copy's, a copy without a report is marked as playing from the position and the time of its grant. The next report counts the advance, by the usual rule.

**Not fixed.** A copy that says "paused" gains at most 10 s from the next report, because a later position may be a seek. Up to one copy interval, 30 s, can therefore be lost with a group. The guide says so.

**Test.** `ViewingRoutesTest.AStreamThatLeavesALostGroupBeforeItsFirstCopyKeepsItsTime` got 1 s instead of 15 s before the fix.
