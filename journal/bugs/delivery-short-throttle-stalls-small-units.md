# K29: Halving all links for 8 s stalls 50 to 239 of 765 viewers

**Found by** real runs of `group_wide_throttle.json`, in which 0.1.0 stalled 2 to 4. The simulator stalls no one there.

**Causes,** from a log of every estimate on real processes. The links then carry 70% of the demand, so the buffers can just absorb 8 s, unless something wastes the links.

1. A probe of 2 ms often passes a link that drops other packets. Without late peers the estimate kept growing, to 0.82 on a link of 0.48, about every 3 s. Each overshoot lost
   packets and left connections silent.
2. Their viewers sent hedged requests. Every slot was slow, so every slot counted as faulty and the chains ran with their deadlines. By estimate they took a sixth of the links.
3. The capacity share counted reads and writes to sockets, which run ahead of the link. It showed 0.9 to 1.0 on a link of 0.6, so admission closed late and shedding came and went.
4. The estimate is charged for control packets but was measured without them, so with small units each decrease went a fifth too far.

**Fix.** After three decreases, lateness alone returns the estimate to the last one, for up to 2 s without late peers, and it grows by at most 3% of the link in a step. Control
packets count as delivered. The capacity share is at most the estimate. While most slots are slow, a chain for one that reaches viewers gets only idle capacity, until 1 s before its deadline.

| Real runs with TLS on two cores, each row added to the one above | Stalled viewers |
|---|---|
| Before | 91, 124 |
| A return to the first estimate without lateness; steps of 5% of the estimate | 238 |
| The capacity share and the chains | 27 |
| Control packets | 197 |
| A return to the last decrease instead; steps of 3% of the link | 1, 32 |
| A chain gets its deadline in the last second | 34, 1, 61 |

Before the last row, single viewers stalled early and for 7 s behind a silent connection. With it, all stalls began 0.6 to 2.3 s after the throttle's end, while the estimates
recovered, and the most are a quarter of the 30% that do not fit. On four cores, one run before these changes stalled only 2 and a later one none, so the count also depends on the host. A further run of the fifth row admitted only half of the viewers, because the hypervisor withheld up to 12 cores, and stalled no one.

**Failed attempts.** The second row's return had no timeout. In the simulated `dead_and_deeply_throttled_node.json`, stalls then began until 11 s after the throttle. Its smaller steps also delayed every recovery.

**A regression,** found from a lead of the work on slow nodes: the estimate was updated only while the node sent something. Once it bounded the capacity share, a group that all viewers had left
during a shortfall admitted nobody again. The load measurement now updates it too.

**Another,** found by the simulated `congested_viewers.json`, which kept 0.35 s of slack against 0.6: congested paths also cause three decreases at times, and healthy links then stayed at two thirds. Such
links deliver bursts near their full rate, so a limit now counts as confirmed, for the return and for the capacity share, only without an interval above 75%. Five seeds then kept 0.84 to 1.47 s.

**A third,** found by 7 of 300 simulator seeds: a low estimate on a nearly idle node made its group refuse viewers. The estimate now bounds the capacity share only while work is waiting.

**A fourth** followed from that: one run stalled 343 viewers. The first node with a backlog saw peers at their full share, declared itself lagging, and was excluded. Heartbeats now say whether a link was
known to be slow in the last 3 s, and such a peer does not count as healthy. Five runs on four cores then stalled 8, 12, 13, 67 and 0, and no node lagged. `slow_link.json` and `throttle_during_hold_down.json` passed too.

**Cost.** An idle node needs up to 10 s to trust its link again.

**Tests.** `LagDetectorTest.OverloadAndFaultsOfPeersExplainABacklog`. `scenarios/short_link_shortfall.json` is the same run with bounds: half of the viewers that do not fit may stall. `ShortfallTest.AGroupThatAllViewersHaveLeftAdmitsAgain`,
`LinkRateEstimatorTest.StaysNearALimitThatOnlyTheViewersShowAgain`, and `LoadMonitorTest.AShortfallOfMostSlotsReservesReconstructionsOnlyForAnUnreachableOne`.
The unit tests were later run with each of these rules removed, and one failed each time: the return to the last decrease, its timeout, the check for bursts,
both rules of the chain class, and the slow link of a peer.
