# clients-9: With a round trip of 200 ms or more, a viewer stalls on a sufficient downlink

**Found by** an independent model-run test of the clients, on three delayed paths without a fault.

**Causes.** A trace of every packet on the path with 300 ms and 5.5 Mbit/s showed the last three.

1. Each of the first units is the first transfer of its connection. The viewer took the slow start for the downlink's rate, fetched one unit at a
   time, hedged each, and replaced the loser's connection by another new one.
2. A connection carries one unit and then falls silent, so BBR keeps probing at up to three times the downlink's rate. The queue dropped 4.5 MB in 45 s, and each
   repair idled the downlink for a round trip.
3. A warm connection began while a cold one finished. The loss cut the rate of the more urgent unit to a twentieth.
4. Ten seconds after a connection's start, BBR measures the round trip with a window of four packets. That cost a second of whichever unit was under way.

**Fix.** The viewer allows for slow starts, and postpones each release that would overlap an earlier unit. The node caps the socket's pacing rate at 1.1 times the
measured downlink, and restarts BBR before each such unit. Only a new connection is measured by its second half, which a repaired loss inflates.

**Failed attempt.** A send window of one round trip plus 150 ms changed nothing: the bursts within it still left at BBR's rate.

| Path, for 4 Mbit/s | Stalls in 45 s with fix 1 | And 2 | And 3 | And 4 |
|---|---|---|---|---|
| 300 ms, 5.5 Mbit/s | 4 | 1, 1 | 0, 0, 0 | 0 |
| 400 ms, 5.5 Mbit/s | | | 2 | 0 |
| 300 ms, 5.2 Mbit/s, queue of 100 ms | | | 1 | 0 |

The last run also had no stall with 120 and 200 ms at 5.5 Mbit/s, or with 300 ms at 5.1, 8 and 12 Mbit/s. A cold unit takes 3 s of its 3.8 s at 400 ms, so much
longer paths do not fit a 6 s buffer.

The simulated test with a queue of 100 ms then still failed in 24 of 40 seeds. A loss in the middle of the first unit doubled its measured rate, and the viewer hedged
senders that were only repairing a loss, which caused more. It now measures from before such a gap, and judges a sender on a long path by its whole transfer. The test
passed 100 of 100 seeds after that. The lower estimate made real paths of 400 ms stall again in 4 of 4 runs, because each postponement was longer than the last. Before a
cold connection, the viewer now assumes at least 4/3 of real time; eight real paths of 200 to 400 ms then had no stall.

**Cost.** On a long path, a slow node is hedged up to 2 s later during its connection's first unit, and up to 1 s later otherwise. The measured rate of a limited downlink rises by at most a tenth with each unit.

**Tests.** `long_round_trip_stalls_playback.py`, and in `ContinuityTest`, `SlowStartsOnALongPathAreNoSlowDownlink` and `TightDownlinksOnALongPathWithAShortQueueDoNotStall`.
