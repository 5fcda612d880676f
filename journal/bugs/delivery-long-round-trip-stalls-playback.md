# clients-9: With a round trip of 200 ms or more, a viewer stalls on a sufficient downlink

**Found by** an independent model-run test of the clients, on three delayed paths without a fault. **Partly fixed.**

**Cause.** Each of the first units is the first transfer of its connection. The viewer took the slow start for the downlink's rate, fetched one unit at a
time, hedged each, and replaced the loser's connection by another new one.

**Fix.** On a long path the viewer measures a transfer's second half, requests a unit earlier by the time that its slow start leaves the downlink idle, does not hedge a sender
in its slow start, and replaces a connection only if that saves more than another slow start.

| Path | Stalls in 45 s, before | After (3 runs) |
|---|---|---|
| 300 ms, unlimited | 1 to 2 | 0 |
| 200 ms, 5.5 Mbit/s | 2 to 4 | 0 |
| 300 ms, 5.5 Mbit/s | 3 to 5 | 2 to 4 |

**What remains.** On the last path a connection's first unit takes about 3 s of the 3.85 s that it has: 1.5 s of slow start, and then the repair of what its overshoot
lost in the path's queue. Consecutive units therefore overlap and lose more. Shortening the node's window to one round trip plus 150 ms changed
nothing (2 to 4 stalls in 3 runs).

**Cost.** On a long path, a slow node is hedged up to 2 s later during its connection's first unit.

**Tests.** `ContinuityTest.SlowStartsOnALongPathAreNoSlowDownlink`. `long_round_trip_stalls_playback.py` still fails by its third path.
