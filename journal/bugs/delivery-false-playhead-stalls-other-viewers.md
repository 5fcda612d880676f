# D9: One schedule with a false playhead stalls other viewers

**Found by** an independent model-run test of delivery: a playhead 138 s ahead of the next unit stalled 5 of 12 other viewers.

**Cause.** A stream's budget allows 32 s of media on each node, and all of it got deadlines in the past.

**Fix.** On each node, a stream's units are due no faster than they play, with a tolerance of 3 s. Checking the playhead against the next unit
would not do, since a client can falsify both.

**Cost.** After a long series of seeks, a stream's units can rank behind other viewers' for some seconds.

**Tests.** `delivery/false_playhead_stalls_other_viewers.py` and `StreamBudgetsTest.AFalsePlayheadMakesUnitsDueNoFasterThanTheyPlay`.
