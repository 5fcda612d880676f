# core-1, through a gateway: Players that unpause together stall

**Found by** reading, as a remainder of [aligned crowds](delivery-aligned-crowds-stall.md). In a script with buffers of 6 s and no fault, 43 of 80 players then stalled,
for up to 9.7 s. A crowd of 28 on links of half that rate kept 1 s of slack.

**Cause.** All playbacks need one node at a time while the others are idle. The gateway prefetched only after a player had waited.

**Fix.** Each node counts the adaptive sessions near each position of a replica (`CrowdDetector`) and tells those in a crowd. Their feeds prefetch up to 12 units from the
playhead on spare capacity, also during the pause. The clock does not skip to those units, so their deadlines stay. The gateway's limiter pays for the lead once, and for
any progress beyond real time, so that a greedy player gains no free capacity.

**Rejected.** Holding back responses. A player unpauses from its own buffer without asking, so a delay would be the stall.

**Cost.** About nine more units of the gateway's memory for each playback in a crowd, which a seek discards, and a message from each node every 5 s. One additive field in the viewer protocol.

**Tests.** `CrowdDetectorTest` and `gateway_crowd_stalls_viewers.py`, whose least slack is now 3.8 s. By hand, with 73 to 75 players for 50 s, it was 3.5 s, 3.7 s with a dead node,
3.6 s after a common seek, and 1.7 s with both. A common seek alone had stalled no one before the fix either.
