# After small units, a fast downlink is paced to real time

**Found by** an independent model-run test of [the pacing of tight downlinks](delivery-suspected-stalls-rerun.md), as its regression: with round trips of 95 ms, one paused node then stalled viewers.

**Cause.** The time of a small unit is mostly round trips, so its measured rate says nothing about a unit of ten times the length.

**Fix.** A node limits a unit only if the viewer's last one had at least half its length.

**Cost.** The first unit after a seek or a quiet scene can overflow a tight downlink's queue, as before the pacing.

**Test.** `slow/quiet_scene_paces_fast_downlink.py`, by hand.
