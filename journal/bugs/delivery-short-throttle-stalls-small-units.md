# K29: Halving all links for 8 s stalls 50 to 239 of 765 viewers

**Found by** real runs of `group_wide_throttle.json`, in which 0.1.0 stalled 2 to 4. The simulator stalls no one there.

**Causes,** from a log of every estimate on real processes. The links then carry 70% of the demand, so the buffers can just absorb 8 s, unless something wastes the links.

1. A probe of 2 ms often passes a link that drops other packets. Without late peers the estimate kept growing, to 0.82 on a link of 0.48, about every 3 s. Each overshoot lost
   packets and left connections silent.
2. Their viewers sent hedged requests. Every slot was slow, so every slot counted as faulty and the chains ran with their deadlines. By estimate they took a sixth of the links.
3. The capacity share counted reads and writes to sockets, which run ahead of the link. It showed 0.9 to 1.0 on a link of 0.6, so admission closed late and shedding came and went.
4. The estimate is charged for control packets but was measured without them, so with small units each decrease went a fifth too far.

**Fix.** After three decreases, lateness alone returns the estimate to the last one, for up to 2 s without late peers, and it grows by at most 3% of the link in a step. Control
packets count as delivered. The capacity share is at most the estimate. While most slots are slow, a chain for one that reaches viewers gets only idle capacity.

| Real runs with TLS on two cores, each row added to the one above | Stalled viewers |
|---|---|
| Before | 91, 124 |
| A return to the first estimate without lateness; steps of 5% of the estimate | 238 |
| The capacity share and the chains | 27 |
| Control packets | 197 |
| A return to the last decrease instead; steps of 3% of the link | 1, 32 |

A further run of the last row admitted only half of the viewers, because the hypervisor withheld up to 12 cores, and stalled no one.

**Failed attempts.** The second row's return had no timeout. In the simulated `dead_and_deeply_throttled_node.json`, stalls then began until 11 s after the throttle. Its smaller steps also delayed every recovery.

**Cost.** An idle node needs about 5 s instead of 3 s to trust its link again, and its group admits no one meanwhile if a second node does the same.

**Tests.** `LinkRateEstimatorTest.StaysNearALimitThatOnlyTheViewersShowAgain`, and `LoadMonitorTest.AShortfallOfMostSlotsReservesReconstructionsOnlyForAnUnreachableOne`.
