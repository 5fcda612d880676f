# After small units, a fast downlink is paced to real time

**Found by** an independent model-run test of [the pacing of tight downlinks](delivery-suspected-stalls-rerun.md), as its regression: with round trips of 95 ms, one paused node then stalled viewers.

**Cause.** The time of a small unit is mostly round trips, so its measured rate says nothing about a unit of ten times the length.

**Fix.** A node limits a unit only if the viewer's last one had at least half its length.

That ended the stalls, but the median viewer kept about 1 s of slack, against 2.5 s without pacing; the cause of that is not established. A higher floor and a restart of BBR when
the limit ends changed nothing, and never limiting units below 200 kB helped little. Pacing therefore begins at 100 ms again, which restored the slack at 95 ms. **Longer paths are presumably still affected.**

**Cost.** The first unit after a seek or a quiet scene can overflow a tight downlink's queue, as before the pacing.

**Test.** `slow/quiet_scene_paces_fast_downlink.py`, by hand.

**Later measurement.** At 95 ms nothing is paced, so the script now uses 120 ms. One run there stalled none of 90 viewers, and
its median slack was about 2.4 s, against 2.7 s without any pacing. The least was 0.87 s, against 1.24 s.

**Further attempts; the cost remains.** Requiring an overflow first, as on shorter paths, restored the least slack from 1.1 to 2.0 s, but tight downlinks of 200 to 400 ms then stalled
in 8 of 20 simulated seeds. A limit of twice the measured rate until an overflow left it at 0.9 s. The simulator shows the needless limit but hardly any lost slack, so
`PathPacingTest.ExpectedFailure*` counts limited units.
