# First frames after a double fault

## Problem

`throttled_and_dead_node.json` failed once with TLS: two resumes waited 10.4 and 10.9 s for a first frame, until 6 s after the slow node had
recovered. A wait of 10 s counts as a stall, and that one began too late for the double fault to excuse it.

It was no rare event. In the simulator, a resume or seek from 27 s on waited over 10 s in 5 of 24 seeds. None of those runs failed, because the
simulator's double fault ends 2 s later than a real run's. With a pause of 0.4 s of every node at the resumes, 4 of 12 runs failed as the real one had.

## Causes

A trace of the slow node's queues showed that its link is fully used from a second after the throttle on. It then owes about 2 s to playing streams, 1.1 s to starts and 1 s
to stalled viewers, and playing streams take three quarters of the link. No order makes that work smaller, but three things wasted the starts' time:

1. **A start lost its position.** A node ordered starts by the arrival of their first schedule. Viewers reconnect to a silent node, so some of the oldest resumes were served last.
2. **The slack guard.** Starts waited until every playing stream had 1.5 s of slack again, of which half covers a failover. With a node dead, none is possible.
3. **The meters.** The link's estimate recovered within 1 s, but the node's measured rate is a moving average, which needed 2 s more. The node went on shedding.

The guess that slow transfers had lowered the viewers' downlink estimates, and so advanced their deadlines, was wrong: the units arrived with the slack that the node predicted.

## Options

The first 46 s of the scenario, 12 seeds each. The waits are those of starts, resumes and seeks after the kill.

| Change | Longest wait of a run: median and worst, s | Waits over 9 s |
|---|---|---|
| None | 9.3, 10.5 | 44 |
| 1: the viewer reports how long it has waited | 8.6, 10.3 | 24 |
| 1, and 2: a start that has waited 5 s needs half of the guard | 8.3, 10.1 | 6 |
| **1, 2, and 3: the meters follow a recovered link** | 7.9, 9.0 | 0 |
| The same after 4 s, with a third of the guard | 7.6, 8.6 | 0 |

Alone, a lower guard for all waiting work moved the longest wait of all from 9.5 and 10.5 s to 8.8 and 9.7 s. The faster meters alone did not shorten it (9.6 and 10.9 s); they let rule 2
apply sooner, and end the shedding: the last stall began 1.3 s after the throttle instead of 1.9 s.

Rule 2 at first applied in any degraded group. That lowered the least slack of `everyone_seeks_at_capacity.json`, which has one fault, from 1.3 to 1.0 s, as [ageing had before](startup-backlog.md).
A threshold of 6.5 s kept the slack, but gave waits of 9.5 s here. The rule now applies only while the group recovers from shedding.

Not built: showing the first frame with one unit after a long wait, which would turn the wait into a stall.

## A fourth cause

With those three rules, one of three real runs with TLS still failed: 23 resumes waited up to 10.6 s. The host was full, and the link's estimate took 1.8 s to recover instead of 1.0 to 1.2 s.
Its history showed later seeks being served before the resumes. A read waited while the link had *any* startup data ready, and units from a cache enter the link's queue without a read.
A read now waits only for the starts that go before it.

To imitate that run, the throttle lasted 0.7 s longer. 12 seeds each, and the waits from 27 s on:

| Change | Longest wait of a run: median and worst, s | Waits over 9 s |
|---|---|---|
| Rules 1 to 3 | 8.2, 10.3 | 68 |
| **Also the order of reads** | 7.9, 9.6 | 1 |
| *Not kept:* also a guard that falls on to 0.3 s | 7.4, 9.7 | 1 |
| *Not kept, instead:* a low estimate grows up to five times as fast, and quadruples once the link has recovered | 7.4, 9.3 | 1 |

The third row spends more slack for no better worst case. With the fourth, the last stall began up to 3.6 s after the throttle instead of 1.9 s.

## Results

| Longest wait from 27 s on: median and worst, s | Before | After |
|---|---|---|
| The file, 24 simulated seeds | 8.8, 10.7; five runs over 10 s | 7.2, 9.4 |
| With the pause of all nodes, 12 seeds | 9.0, 10.6; three runs over 10 s | 7.4, 8.6 |
| Three real runs with TLS, which passed | | 7.1, 7.2 and 8.9 |

The margin is thus under 1 s in the worst runs. No order can widen it much: it depends on the recovered link's load, and on the time that its estimate takes.

**Cost.** Starts go before stalled viewers, whose last stall ends up to 11.1 s after the throttle instead of 10.4 s. For a few seconds after a double fault, playing streams may have 0.75 s of slack.
A viewer can claim to have waited up to 30 s, which advances only the starts that its reservation covers.

In eight seeds of `everyone_seeks_at_capacity.json`, the median start fell from 1.8 to 1.1 s. The longest wait of a run was 5.7 to 8.7 s (median 7.7), against 5.8 to 10.5 s (median 6.7), of which one run failed.
One of eight seeds of `group_wide_throttle.json` stalled one viewer, within its bounds, and none did before.

A start that needs the slow node during a longer double fault still waits until that fault ends.

**Tests.** `test_resumes_during_a_double_fault_get_their_first_frames_soon_after_it`, and a unit test each for the first two rules and the order of reads.

## The test's margin

Seed 9029 of that test later failed once, with a 99th percentile of 9.2 s against 9 s. Unrelated changes of messages then moved it to 7.3 s. Over seeds 9028 to 9051
the figure is 5.9 to 9.3 s, and only seed 9038 exceeds the bound. **This remains open.**

In traces of seeds 9030, 9034 and 9038, the resumes wait in the slow node's queue of starts; they had their tickets 0.5 s after the request in seed 9038.
The link's estimate reaches the full rate only 2 s after the throttle. The node then owes 0.7 to 1.3 s to starts, which takes 3 to 4 s beside the playing streams.

| Change, none of them kept | Seeds | 99th percentile: median and worst, s | Latest start of a stall (bound: 36 s) |
|---|---|---|---|
| None | 9028-9039 | 7.2, 9.3 | 34.1 |
| A start is overdue after 4 s, and needs a third of the guard | 9028-9039 | 7.1, 9.1 | 34.1 |
| The same with a sixth of the guard | 9028-9039 | 6.8, 8.9 | 34.1 |
| A recovered link's estimate triples at each step | 9028-9039 | 7.2, 8.5 | 36.8, which fails |
| It quadruples | 9028-9039 | 7.1, 7.5 | 35.4 |
| It quadruples, with the second row's guard | 9028-9039 | 6.8, 7.4 | 35.4 |
| An estimate below a tenth of the link first grows by 4% instead of 1% | 9028-9039 | 6.8, 8.4 | 34.6 |
| None | 9040-9051 | 7.1, 8.7 | 34.1 |
| The growth of 4% | 9040-9051 | 7.7, 8.7 | 33.8 |

The growth of 4% looked like a gain on the seeds that selected it, and was none on the next twelve: the mean of all 24 is 7.3 s with and without it.
A change of the estimator alters the whole throttled period, so compare it on many seeds.

A smaller guard gains about 0.5 s on most seeds, but leaves playing streams 0.25 s of slack. Quadrupling gave the best worst case, and later stalls: with tripling, four reconstructed units
were late until 37.3 s. The untested explanation is that an overshoot during the throttle leaves a connection between nodes in a retransmission backoff. Remove those stalls before using it.
