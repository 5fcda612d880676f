# The hedged request and the computed start

## Problem

A failover closed the connection and sent the unit again from byte 0. A false alarm was therefore expensive, and [rule](last-resort.md) after
[rule](congested-viewers.md) postponed it. On 6 Mbit/s downlinks, single faults stalled 37 of about 545 viewers of 4 Mbit/s titles, and the
median start took 3.9 s.

The largest unit needs 2 of its 4 s on such a downlink. Once the next unit shares the downlink, each second of interruption costs two. Detection
and reconstruction together get 1 s, and no byte may be sent twice.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a busy node shows that it is alive | Periodic announcements: a timer and messages for every queued unit | The viewer probes when a unit is at risk |
| When to fence the old sender | At the request: after a false alarm, the chain may pass through the node that is really slow | When either sender has delivered for one probe timeout |
| What a late unit changes | An exclusion and its hold-down | Only that unit's sender |
| How to recognize a congested path | Counting exclusions on the nodes; probing all nodes, since small answers often fit in a full queue | Probing the other senders, whose answers wait behind their data |
| Order on a slow downlink | A window throughout playback: it costs messages, and long lossy paths gain from parallel connections | A window for the first buffer only; after that, the prediction counts the sharing |

The rejected options were not built, apart from those that 0.1.0 had.

## What failed on the way

| Observation | Cause | Change |
|---|---|---|
| `downlink_6_mbit.json` still stalled 11 viewers (4 and 8 simulated), and the median seek took 2.57 s | I expected that keeping the connection is always best. But a fence does not stop bytes in socket buffers, and they took half of the downlink | A slow downlink replaces that connection. Three runs then stalled 0, 1 and 2 viewers; the seek took 2.18 s in the first |
| Two of those three stalls | A reconnection restarted the unit at byte 0 | It requests the suffix first. The next run had no stall and 0.54 s of least slack |
| A viewer started after a unit of 3.7 kB, and stalled at the next of 39 kB | The first arrived in one burst, which looked like a fast downlink | Such a transfer is only a lower bound |
| `intermittent_congestion_and_partition.json` stalled a viewer whose chain took over 1.5 s | I expected that predicted slack alone could replace the silence timer | A prediction expires after 0.75 s of silence. The least slack of four simulated seeds went from -1.13, 0.64, 0.15 and 0.51 s to 0.68, 0.42, -10.0 and 0.60 s |
| That -10.0 s | The group suspected a healthy node during the partition, and its exclusion cancelled the hedged request | The request survives the exclusion of a third slot. With that and later changes to admission, all four seeds passed with 0.28 to 0.75 s |

## Each rule disabled in turn

One simulated run each: 190 viewers of `downlink_6_mbit.json` with one seek a minute on 200 Mbit/s links, through a pause, a partition from the
viewers, a slow disk and a kill.

| Disabled | Stalled viewers | Least slack, s | Median start, s |
|---|---|---|---|
| Nothing | 0 | 0.27 | 2.10 |
| Hedged requests | 88 | -3.76 | 2.12 |
| The computed start: play after one unit | 74 | -2.70 | 1.62 |
| The suffix: request from byte 0 | 18 | -2.63 | 2.11 |
| Replacing a fenced connection | 1 | -0.53 | 2.12 |
| Hedging a sender that answers | 1 | -0.29 | 2.10 |
| Sharing in the prediction | 1 | -0.13 | 2.02 |
| Fencing the slower sender | 0 | 0.13 | 2.11 |
| Requesting the first units in sequence | 0 | 0.29 | 2.93 |
| The path check; the group's lateness; one request for each unit; the tolerance of the downlink estimate (each alone) | 0 | 0.27 | 2.10 |
| Doubling the observed queue delay at a start | 0 | 0.58 | 2.10 |

The rules of the last two rows are for congestion, overload, a varying downlink and bursts of starts, none of which this scenario has. They are kept,
but only the path check has a measurement: without it, one seed of `intermittent_congestion_and_partition.json` stalled a viewer instead of keeping 0.68 s.

The viewer has 27 named constants instead of 34, which misses the aim of half. Six causes of an exclusion became three. Announcements, uncertain
exclusions, the nodes' exclusion counter, resend messages, the history of recent slack and the test for an old schedule are gone.

## The downlink in deadline order

Seven real runs of `downlink_6_mbit.json` on `5ca6596` stalled no one, but kept only 0.02 to 0.55 s of slack. In the traces of the worst units, the next unit was released
during the failover and took half of the downlink for up to 2 s.

| Option | Result |
|---|---|
| Stop reading the next unit's connection | Not built. It would block that node's answers, and a socket buffer holds much of a unit |
| Return to the window of the first buffer | Not built. It changes the plans of look-ahead, and needs a second message to end |
| **Postpone one release to a playhead, 0.3 s before the late unit's predicted end** | It expires by itself. Real: 0.59 to 0.78 s on five seeds. Simulated with seeks, five seeds: 0.63 to 0.91 s; without it and without the moved deadlines, 0.09 to 0.72 s and two stalled viewers |

The start no longer counts that sharing either. Seed 24, whose popular titles begin with large units, had a median start of 2.63 s against the bound of 2.5 s,
and now has 2.41 s with 0.86 s of slack. Lowering the start's margin by 0.2 s as well gave 2.17 s with 0.51 s, and was not kept; it later fell by 0.125 s for another seed.

Traces showed five more faults. Their fixes were measured only together with the above.

| Fault | Change |
|---|---|
| A hedged request won in its first round, and its transfer then starved in the class of seeks | Only the chain has that class |
| It also won on the bytes of another unit from the same node, before it had sent any of its own | It must have begun |
| Replacing a fenced connection restarted another unit on it from byte 0 | Such a connection stays |
| Each attempt to connect to a partitioned node restarted its silence timer, so one hedged request came 2 s late | The first attempt counts |
| A viewer started on one unit although the second unit's sender had never answered, and the failover then had 1.45 s | It waits for that unit |

## Left before that

- The same scenario at the admitted limit (300 viewers offered) stalled 29, 37, 0 and 49 viewers in four seeds. The group fell about 1.5 s behind during the
  partition, which a 6 Mbit/s downlink cannot absorb. Up to 43 hedged requests a second against answering senders added to that, because
  `is_group_late` changed from one answer to the next.
- `congested_viewers.json` kept 0.27 and 0.36 s of slack against its bound of 0.6 s (0.64 and 1.01 s simulated). Without hedged requests against answering senders, the
  simulated slack was 0.94 and 0.96 s, but the table shows that a slow disk needs them.
- With simulated queues on 8 Mbit/s downlinks and round trips of up to 100 ms, a connection carried only about 6 Mbit/s, and 23 of 105 viewers stalled.

## The rules as built in 0.4

### Failover in the viewer

The viewer decides who sends each of its units. Continuity holds on every downlink that carries the title's largest unit in real
time, and 1.25 times its mean rate.

**Predict, then ask.** The viewer knows the next units' lengths and measures its downlink, so it can predict when each unit will be
complete. It does nothing while that leaves the 1.5 s of slack that nodes protect. When a unit is about to have less, or its sender
has been silent for 0.75 s, the viewer probes the sender and measures what arrives in the next 0.25 s plus a round trip.

**Hedge one unit, and lose no byte.** If the sender will be late, the viewer sends a *hedged request* for the rest of the unit to its
other source: a reconstruction, or the slot that stores it. A sender that answers the probe is only busy, and may use the slack down to
1.2 s. Both senders continue until one delivers, and the schedule then fences the other. The connection stays open, so a false alarm
costs one reconstruction. Only a slow downlink replaces it, as at a seek, because the data in its socket buffers would delay the unit.
For the same reason, a viewer postpones the release of the next unit until a late one is almost complete. A sender's later units do not
count as progress, and a unit is hedged again if its only remaining sender delivers nothing. A start that has waited 3 s for a single sender
at less than real time is hedged once, since only a second sender can tell a slow node from a slow downlink.

**Bypass a second slow node.** With two parities, a reconstruction can do without one more slot. A hedged request avoids a faulty slot, or else one that was late
in the last 30 s. A late reconstruction is hedged through the stripe's other parity slot. The viewer cannot see which hop of a chain is slow, so from 1.5 s before the deadline
the sender asks the hops, and starts a second chain without the one that waits for its disk or link, or else one that another awaits and that has not answered within 0.3 s. It does that for loaders and gateways too, unless its group is late.

**Allow for slow starts.** Where a handshake takes over 200 ms, the viewer measures only the second half of a transfer, requests a unit earlier
if its connection is new, and does not hedge a sender whose delay a slow start or the repair of a loss explains. It postpones each release that would share the path's queue with an
earlier unit. From a round trip of 100 ms on, a node sends to a downlink below 2.5 times the sufficient rate at 1.1 times the rate measured on a unit of at least half the length, because each
overflow of that queue would idle it for a round trip and waste the node's link. From 20 ms on, all nodes do so once one of the viewer's connections has lost over 5% of its bytes.

**Start long units early.** A unit of over 2 s fits in the buffer as little as 3 s before its deadline. On a downlink that needs most of that time, its transfer
begins early enough to end 2 s before the deadline. Until the unit fits, its sender sends only what the measured downlink carries.

**Add no work that cannot help.** The viewer sends no hedged request if its downlink explains the delay, if more nodes are
unresponsive than the parities cover, which points to the viewer's own path, or if the sender reports that its whole group is late. A stream that the group
has deferred only waits, and asks again when the deferral ends. Retries and reconnections back off to 2 s, with jitter.

**Exclude a slot only on firm evidence.** All units of an excluded slot are reconstructed. A viewer excludes as many slots as its group has
parities, each one that most nodes suspect, whose connection has failed, or that has ignored a probe for 4 s. The slot returns
after a hold-down of 10 s, which doubles with each further failure up to 160 s, or at once if another slot fails. A unit that fails its
checksum or its reconstruction is requested from its other source, without an exclusion.

**Start when a failover would be survived.** The first frame is shown once each unit of the first 6 s would meet its deadline despite
one failover, or when the buffer is full. A fast viewer needs one unit, or two if its first has under 750 kB. A slow one requests the units one after another, and usually
starts during the second. A short unit may have fitted in a shaper's burst, so below 750 kB the first measurement predicts nothing, and a later one only units of up to
twice its length; a longer one is assumed to arrive in real time. Since a burst can have any length, the rest of the first buffer is always requested one unit at a time, and
is not hedged while it arrives in real time and before its deadline. A wait for the first byte, a sender's backlog, or a sender that has not answered yet counts as a delay of the following units. Playback continues
after a stall by the same rule.

With more faulty slots than parities, a stream that cannot [move](../docs/design/failure-handling.md#streams-that-move) stalls at the first unit that it cannot get, and continues from that unit when one slot is back. Every
stalled stream needs a unit over that node's link, which at full load takes up to 12 s, because the streams that still play keep 1.5 s of slack. A unit is released 4 s before its deadline, so a stall can begin up to 4 s after the faults.
