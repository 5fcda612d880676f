# The library viewer with two parities

## Problem

A viewer excluded one slot, and a unit had two sources. With two parities it must exclude two, and get around a second node that is only slow, without slowing 7+1.

## Exclusions and requests

The schedule has one exclusion for each parity. A request states the slots that its chain avoids, and the exclusions do not add to them. The first design took the union, but a node
restarts a push whose plan has changed, so each new exclusion would have restarted the transfers that were nearly complete.

A new fault ends the hold-down of every recovered slot, as it did with one parity. Otherwise a rolling restart would keep two slots excluded in a group that reserves for one.

## Who finds the slow hop

`viewer_failover_test.cc` has 24 viewers of a 6+2 group, and disks that take 5 s for a read. The group's own detection needs a completed read, so it comes too late for the first units.

| Option | One node dead and a slow disk | Two slow disks |
|---|---|---|
| The viewer avoids a slot that was late for it, and else hedges through Q's slot without P's | 1 viewer stalled | 9 stalled |
| And the sender asks the hops which of them waits for its disk or link, 1.5 s before the deadline (chosen) | 0 | 0 |

The first guess was that a viewer would know the slow node, but it gets one unit of each stripe from that node, and in the first seconds most viewers have had none. Probing all nodes was rejected without a trial: a node
with a slow disk answers at once. The viewer's part stays, because only it sees a sender whose path to the viewer is slow. The query costs nothing in a group with one parity, a late group, or one with two faults.

### A slow link delays the answer too

With one node dead and another's link at a tenth, about one seed in ten stalled a viewer; the test had passed by its seed. In the traces, the slow hop's answer came 0.6 to 1.6 s after the first query, or never.
Now a hop that only waits also answers, and names the upstream slot that it awaits. If that slot has not answered by the next query, 0.3 s later, the sender bypasses it.

| | Stalls, in the same 120 seeds | In 40 of them, the node lags after, s |
|---|---|---|
| Only a late hop answers | 14 | 3.4 to 18; two not within 20 |
| Silence counts too (chosen) | 0 | 3.4 to 20; one not within 20 |

### Hedged requests hide the backlog

The detection needed a backlog of 1 s. In a failing seed, the slow node had `has_slow_link` for 19 s, while hedged requests and bypasses held its backlog between 0 and 0.84 s.
Now any backlog suffices if the link has been slow for 4 s and the node sends less than a third of what most peers send. A lower threshold for all nodes was rejected without a trial, since it would apply to every short burst.

| In the same 120 seeds | The node lags after, s | Not within 20 s | Stalls |
|---|---|---|---|
| A backlog of 1 s | 3.4 to 18.8, median 10.5 | 3 | 2 |
| Or a lasting slow link (chosen) | 3.4 to 11.4, median 5.4 | 0 | The same 2 |

### The hop before a slow link blamed itself

In those two stalls, both senders spent both of their bypasses on healthy hops. A slow link also receives slowly, so the hop before it had unsent output and answered first that it was late.

| A hop with unsent output names | Stalls in 300 seeds |
|---|---|
| Itself | 3 |
| Its downstream hop, unless its own queue is saturated | 0 |
| Its downstream hop, if its own link is at full rate (chosen, as the more direct evidence) | 0 |

`ADegradedGroupBypassesAndSuspectsALaggingNode` checks both properties on 22 seeds. Seed 19 failed by the first cause, and seed 22 by the second.

## The Q prefix

A viewer adds each unit, times its coefficient, to a second sum of one unit's length. The sender states the two coefficients in the first slice, so it may change its plan without telling the viewer in advance. There is no
flag for it: the library is the only viewer with a prefix. With one parity, the sum is never computed.

A 10+2 group with 100 Mbit/s links, TLS, 50 titles of 2 Mbit/s and two dead nodes, filled by admission, in three alternate pairs of runs on three cores of a busy host. No viewer stalled.

| | Without the Q prefix | With it |
|---|---|---|
| Bits played for each bit that the nodes sent | 0.805, 0.802, 0.804 | 0.839, 0.838, 0.842 |
| `link_efficiency` | 0.551, 0.512, 0.539 | 0.574, 0.580, 0.550 |

The first row is the gain itself, 4.5%. The model has 10% at mirror level 2, and less with more layers; the levels in these runs were not recorded. The second row also varies with the load of the host.
