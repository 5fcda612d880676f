# core-5: Admission prices a stream at its title's mean bitrate wherever it plays

**Found by** an independent model-run test of the core: 95 viewers in openings of three times the mean were admitted, and 43 stalled after one failure.

**Cause.** The margin for bitrates assumes independent positions. Only popular titles were forecast from their real units.

**Fix.** Each node has every connected stream's manifest and position. It sums their bitrates above the means for each 20 s of the next ten
minutes, and reports the peak. Admission scales the load by whatever exceeds its statistical margin, so independent positions cost nothing. Measured
egress would count starts, rebuilds and exports, and would show a peak only once it had come.

**Not covered.** Streams that are admitted within the same second, before the nodes report them, and peaks over ten minutes ahead.

**Cost.** One field in a node's status. `capacity_viewers` still states the capacity at mean bitrates.

**Tests.** `ExcessForecastTest`, and `high_bitrate_openings_overcommit_group.py`, which now admits 30 viewers and stalls none.
