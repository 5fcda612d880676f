# D5: One slow sector stalls viewers for the whole read

**Found by** an independent model-run test of delivery: a stall of 11.5 s when the slow node also stored the next unit.

**Cause.** The next unit's bytes counted as progress on the late one, so the working reconstruction was cancelled. A sender that answers probes
was never hedged twice, also after a failed reconstruction.

**Fix.** A sender that has begun a later unit but not this one has made no progress on it. A unit whose only sender delivers
nothing is hedged again, unless the group is late.

**Cost.** None measured.

**Tests.** `delivery/slow_sector_cancels_hedged_request.py` and `HedgePolicyTest.HedgesAgainOnlyForASilentSender`.
