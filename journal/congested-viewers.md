# Viewers on congested paths

## Problem

The [independent check](independent-check.md) slowed the network paths of four fifths of a full group's viewers, with no server fault. The
*other* viewers' slack fell to under 0.5 s, and a few stalled. Earlier scenarios had only viewers that read slowly.

Each node's ingress rose from 1 to about 35 Mbit/s of 100 within 4 s. A congested viewer sees its next unit late or its connection silent, and excludes
that slot. Two seconds later it does the same with the next slot. Admission reserves one reconstruction in eight units, but such a viewer may ask for one
with every unit, each with an earlier deadline than any healthy viewer's.

The first guess was the [pacer's backoff](socket-backlog.md), since the worst run (23 other viewers stalled) had links at 60 to 75%. But the hypervisor
withheld 10 of 32 cores in that run, `f923d8f` has no backoff and stalled a viewer too, and the backoff cost a node at most 2.2 of the 33 s.

## First design

| Option | Result |
|---|---|
| The viewer recognizes its own congestion | Not built. The first exclusions come after one or two slow units, which a slow node or a seek burst also causes |
| A budget of exclusions for each stream | Not built. The first exclusion must be free, and by estimate the first wave alone doubles the load |
| Full priority only for slots that the group suspects | Not built. The group never suspects a node that is cut off only from viewers |
| Nodes count the last 4 s of exclusions for each slot. If they are scattered, the new reconstructions get the priority of a seek | No stall in 5 runs. With a node also cut off from the viewers, that slot counted as scattered too: 6 viewers stalled in 1 of 3 runs |
| The same, with a quarter of the backoff; and also 3 s behind the seeks | No clear difference in two runs each: least slack 0.76 to 1.22 s, against 0.77 and 1.00 |
| **Count exclusions, but never treat the most excluded slot as scattered** | Below |

A faulty slot fails for every viewer, and a congested path only for some units, so the faulty slot is normally the most excluded. A seek's priority
costs nothing while the node has slack. A reconstruction that is still waiting starts again with its deadline once its slot is no longer scattered.

Old (`dc7f16f`) and new (`56be068`) shared the host, up to 20 runs at a time. The figures are those of the viewers on the free path.

| Scenario | Build | Runs | With a stall | Least slack in each run, s | Longest p99 wait, s |
|---|---|---|---|---|---|
| `congested_viewers.json` | Old | 5 | 1 | -3.21, 0.02, 0.22, 0.54, 2.32 | 9.9 |
| | New | 4 | 0 | 0.85 to 1.21 | 6.6 |
| `congested_viewers_and_partition.json` | Old | 7 | 0 | 0.32 to 1.09 | 8.2 |
| | New | 10 | 0 | 0.59 to 1.00 | 7.1 |

## Second design: the viewer must agree

The next check congested the paths deeply for 2.5 s in every 6 s. The counts then hid a real fault, and viewers on the free path stalled for 2 s
*because* of the demotion. Counts alone cannot tell whose exclusion is right. The viewer now marks an exclusion as uncertain, and only those are demoted.
The first silent slot never is uncertain. Only the chain is demoted, not the transfer of its result.

The hardest case has those bursts, units of 100 kB and links of 25 Mbit/s, with no server fault. Each row adds to the one above, with five runs:

| Change | Runs with a stall | Least slack in each run, s |
|---|---|---|
| Uncertain: the last resort after a late unit, or a second failed slot within 4 s | 5 | -4.1 to -1.9 |
| Within 10 s | 1 | -3.1, 0.02, 0.05, 0.09, 0.25 |
| The chains get only idle capacity, not the priority of a seek | 1 | -3.4, 0.06, 0.17, 0.21, 0.27 |
| Those of stalled and seeking viewers too | 0 | 0.02 to 0.41 |
| **A slice that only a viewer's path delayed incurs no pacer debt** | 1 | -0.02, 0.23, 0.34, 0.38, 0.48 |

The third row did not change the slack, but shortened other viewers' start waits from 5.6-7.1 s to 4.4-5.2 s. Applied to the first row alone, the last change
halved the backoff and gave 2 runs with a stall; no backoff at all gave 5. With it, 16 runs of the double-fault and group-wide throttle scenarios passed, and with a
policer on the router the last stall began 1.3 to 2.2 s after it, against 0.9 to 2.4 s (six runs each).

Two earlier rules for the last resort each stalled a viewer that had just started: treating it as always uncertain, and as uncertain if the slot had answered (`c258b2f`).
One comparison of priorities was useless, because 21 runs saturated the host; 9 of them failed. Two were `congested_viewers.json`, with 0.52 and 0.24 s of slack against its bound of 0.6.

The final design was never run beside a build without demotion. The [independent check](independent-check.md) found no evidence that demotion reduces stalls.

## Two more faults that congestion exposed

| Fault | Cause | Change | Result |
|---|---|---|---|
| Viewers stayed stalled for up to 45 s after their path had recovered | Each restarted transfer was charged to the stream's rate limit, which could fall 16 s into debt. The overdue unit then needed a positive balance | Retries have their own bucket, without debt. Refunding cancelled transfers would have removed the bound on a viewer that cancels in a loop | At most 8.0 s in eight runs |
| A healthy node declared itself lagging, which made a double fault | Its peers' share of late confirmations fell sooner than its own | Late confirmations do not count for 6 s after the peers had them | Still in 2 of 43 runs, without a stall |

The separate bucket had a cost. After a throttle of all links, the units that follow a stalled one were retries too and waited for it, so stalls began up to 13 s late. A playing
stream's retry now uses its playback budget when that bucket is empty. In three runs, no stall then began after the throttle.

## Left

Retransmissions are not paced, and a unit that fits in a socket uses the pacer's time although its path is dead. When many viewers of a full group are congested, the others therefore
keep only a few tenths of a second of slack, and may stall. `intermittent_congestion_and_partition.json` shows it in some runs. Putting all units of congested viewers behind the others' should remove that. It was not built, because a viewer with a
modest downlink looks the same to a node, and would lose its guarantee in a seek burst. A group of three has too few slots to tell scattered exclusions from two consecutive faults.

## The rules as built in 0.4

### Congested paths to viewers

**Pace by delivered bytes.** A node asks its kernel what each busy connection has delivered, every 50 ms. A connection may hold only
what it delivers in 150 ms and two round trips, and its retransmissions count against the link. If many viewers' connections are late, the node
sends probes to its peers. Only if those are late too is its own link slow; it then slows down in growing steps to just below the delivered rate, and tries a higher one
about once a second, in steps of at most 3% of the link, until connections are late again. Once the link delivers a quarter more than that, its rate doubles every 150 ms. This works with any queue discipline. A bottleneck that the traffic between nodes does not cross counts as the viewers' congestion.

**Charge lost time to its stream.** While a connection retransmits or delivers too little, its units' deadlines move back by that time, so they
cannot overtake other viewers' units when the path recovers. And while many connections are late, each transfer starts at its title's rate and speeds up
only as bytes arrive. What waits in a socket is beyond the pacer's control, and would overflow the node's own link at that moment.

**Enforce reservations.** Work that admission reserved runs in deadline order, and nothing else may take its last 1.5 s of slack.

| Work | Gets |
|---|---|
| Units of playing streams, and reconstructions for a slot that was faulty in the last 20 s | Its deadline |
| Starts and seeks, and the chains for a slot that serves other viewers well | The slack above 1.5 s |
| Units of stalled streams | The rest of that slack, oldest admission first; only spare capacity while the node or most slots are short of capacity |
| Prefetching, the chains for a reachable slot while most slots are slow (until their last second), and whatever exceeds the [reserved rate](admission.md#seek-rate) | The remaining capacity, in turns |
| Uploads, on the inbound link | 85% of the link less what the node sends to streams, and at least 20%; no limit while streams take under 3% |

A priority changes in place, on every hop of a chain. A connection that has delivered nothing for 1 s causes no reads or reconstructions until it
moves again.

### Shortfalls

Links, disks or CPUs can fall below what was admitted. Deadline order alone would then make every unit late, so nodes **shed load in one order**.
Each measures the rate at which it serves waiting work (`stripecast_capacity_share`), computes the latest admission time up to which it can
meet all deadlines with a margin that grows from 0.5 to 2 s, and sends that with its heartbeats. If several nodes are late, or one while `reserved_faults` slots are suspected, all of them defer
the streams that were admitted after the earliest such time. Those viewers are told to wait instead of failing over, and the others play on.
A burst that slack can absorb sheds nothing.

The group admits no one meanwhile, or while a viewer that it has shed is still stalled. A shortfall can be measured only while work is waiting, so for
30 s afterwards admissions add at most 2% of the group's rate each second. If the capacity is still short, the nodes notice that again before a stream loses its slack.
For 60 s after a group has shed streams, starts and moves try a title's other groups first.

More viewers stall at some time than do not fit on average, because a film's bitrate varies. With a node dead and the links at 60% for 30 s,
about 40% of a full group's viewers do not fit, and 43% stall. Once the capacity has returned, the nodes need 2 s to measure it, and the last stalled viewers continue about 1.5 s later.

## Attempts to widen the margin

The simulated `congested_viewers.json` has a bound of 0.6 s on the least slack. None of these changes removed the low seeds, so none was kept.

| Change | Seeds | Least slack: mean and worst, s | Seeds below 0.6 s |
|---|---|---|---|
| None | 20, and 4 on a later commit | 0.98, 0.72 | 0 |
| A: the slack guard is a third larger while many viewers are late and no limit is confirmed | 20 | 1.05, 0.25 | 2 |
| B: the first second of a connection's lateness does not move its deadline | 8 | 0.90, 0.46 | 1 |
| A and B | 20 | 1.19, 0.73 | 0 |
| C: while only viewers have long been late, one interval with late peers does not square the estimate's decrease | 8 | 0.85, 0.41 | 2 |

A and B together raise the mean, but lowered the worst of eight seeds of `intermittent_congestion_and_partition.json` from 1.19 to 0.92 s, and its seeks waited twice as long.

A trace shows the cause. Starts and chains hold the slack at the guard, so a node has over 2 s of scheduled work. One or two nodes then cut their link's estimate to 0.36 to 0.6 for up to 10 s, and
at times confirm that limit. I took the late peers for chance, which C disproved. They are probably real: the link is full while it delivers only 0.5 to 0.8 of its rate, because retransmissions
to congested paths are unpaced, and are not charged below the full rate. A fix must keep those paths from taking the link, and not tune the guard.
