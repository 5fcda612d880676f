# record-4: A shaper's burst of a whole unit stalls a start

**Found by** an independent model-run test: 4 Mbit/s on 5.2 Mbit/s with a burst of 1 MB stalled 2 s after the first frame, without a fault.

**Cause.** One transfer of 750 kB counted as a measurement of the downlink, so the next two units were requested together. No threshold is safe: a bucket refills
between units, so every sample of steady playback can come from it, and seeks stalled too.

**Fix.** Once the clock runs, the rest of the first buffer is requested one unit at a time. The second transfer of a start or seek replaces the earlier samples if it
has under half their rate. That alone still stalled bursts of 0.8 and 1 MB, because the viewer hedged its second unit and the duplicate bytes made it late. A unit of the
first buffer is therefore not hedged while it arrives at least in real time and 0.3 s before its deadline.

**Cost.** A fast viewer's third unit arrives a round trip later. A slow sender of a second unit lowers the estimate for one unit.

**Tests.** `megabyte_burst_stalls_start.py`, and `ContinuityTest.ABurstOfSeveralUnitsStallsNoStartOrSeek` for 0.8 to 3 MB. `IgnoresOneSlowSenderButFollowsASlowerDownlink` now has its slow sender
in the third transfer, since the rule for the second has changed.
