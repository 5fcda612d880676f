# K24: Stalls outlast a shortfall by up to 10 s

**Found by** `stalls_outlast_shortfall.json`, after [the first fix](delivery-shortfall-stalls-too-many-viewers.md). Its links return at 75 s, and its last stall must end by 79 s.

**Cause.** Stalled streams got only spare capacity. Each one that continued took its share of that, so the last ones had a tenth of the group, while all playing streams kept nearly 4 s of slack.
An earlier estimate had dismissed that slack as too small. It is 2.5 s of the whole group's rate, which is more than all stalled viewers need.

**Fix.** Stalled streams now use the slack above 1.5 s, after starts and seeks. They do not while the node or most of its group is short of capacity, or while the node sheds.

| Simulated, seeds 8104 and 8105 | Last stall ends, s | Stalled viewers |
|---|---|---|
| Before | 84.0, 83.6 | 137, 154 |
| *Not kept:* a viewer continues with 4 s of media, and its third unit waits for all others' first two | 83.2, 83.3 | 138, 149 |
| *Not kept:* the slack, whenever the group has no cutoff, with that order | 79.1, 79.1 | 160, 171 |
| *Not kept:* the slack, whenever the node itself has its capacity | 78.4, 78.6 | 152, 160 |
| **The fix** | 78.7, 78.7 | 137, 154 |

Seeds 8106 and 8107 ended at 79.1 and 79.6 s. The link's estimate takes 2 s of that time to recover. A real run with TLS ended at 78.4 s, and one with the second row's order as well at 78.5 s.

Stalls after a double fault end sooner too. In twelve simulated runs of `dead_and_throttled_node.json`, `dead_and_deeply_throttled_node.json` and `partitioned_and_throttled_node.json`, the last ended 1.4 to 3.8 s earlier.

Real runs of the final rule with TLS passed `stalls_outlast_shortfall.json` (77.9 s), `shortfall_films.json` (78.2 s), `shortfall_with_arrivals.json`, `dead_and_deeply_throttled_node.json` (43.8 s, against 46.3 before)
and `dead_and_throttled_node.json` (47.4 s, against 48.6).

**A bug that it exposed.** One simulated run stalled a viewer 7 s after the fault. It had paused while a unit was missing, and each of its probes moved that unit's deadline to 2.8 s ahead. A node that holds its
backlog at 1.5 s of slack, as it also does in a burst of seeks, never reached it. The deadlines of a paused stream now count from the start of the pause.

**Cost.** After a shortfall or double fault, playing streams have as little as 1.5 s of slack for some seconds, as they do in a burst of seeks.

**Tests.** `test_stalls_end_within_4_s_after_a_shortfall`, `LoadMonitorTest.StalledStreamsUseTheOthersSlackOnlyOutsideAShortfall`, `WorkQueueTest.EarlyDeferredJobsFollowStartupJobsAndKeepTheSlackGuard`
and `PushScheduleTest.APauseDoesNotPostponeAReleasedUnit`.
Each unit test was seen to fail without its rule.
