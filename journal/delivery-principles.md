# Three principles for a node's delivery

## Problem

Each rule that was added for a failing scenario moved the stalls elsewhere ([socket-backlog.md](socket-backlog.md),
[congested-viewers.md](congested-viewers.md)), and real-time runs were too noisy to show which rules mattered.

## The simulator as the judge

The simulator got a TCP model (segments, selective acknowledgements, timeouts), drop-tail queues that report their drops or not,
shared paths and a CPU cost. It runs the ordinary scenario files with the ordinary checker. No parameter was fitted to these results.

| Stalled viewers with the logic of `b16da65` | Real | Simulated |
|---|---|---|
| `downlink_6_mbit.json`; the median start | 37; 3.9 s | 51; 4.0 s |
| `link_shortfall.json` | 402 | 499, 525 |
| `cpu_shortfall.json` | nearly all | 1,824 and 1,834 of 2,000 |
| `group_wide_throttle.json` | 2 to 4 | 17 to 81 |
| The same with silent drops | 170 to 242 | 309 to 382 |
| `intermittent_congestion_and_partition.json` | some, in 3 of 6 runs | none in 6 seeds, with 0.15 to 0.75 s of slack |
| `congested_viewers_and_partition.json` | 0 | 2 |

Two limits of the model are known. `one_group_peak.json` fails in it, probably because its rates are divided until control messages
dominate. And its congestion window counts bytes: when it counted packets, as Linux does, a node whose inbound packets are dropped was not
suspected within the 0.9 s that a test expects, probably because its heartbeats wait behind a retransmission. That was not checked on a real kernel.

## Pacing by delivered bytes

Late connections do not tell a slow link from congested viewers. A global window would starve slow viewers, and a connection's history is
useless, because a node sends to a stream once in 16 s. Neither was built. The peers are receivers with a known good path, so a node probes them
while viewers are late. In one trace of each, half to nine tenths of the polls of peers were late on a throttled link, and almost none with congested viewers.

| Variant | `link_shortfall.json` | `group_wide_throttle.json` |
|---|---|---|
| Refund the bytes that stay in a socket, and charge them when they leave; the estimate's growth doubles | 218 | 160 |
| No refund; growth times 1.6 | 128, 148 | 65, 31 |
| The same, but those bytes are charged again | 105, 115 | 117, 157 |
| No refund; growth times 1.3 | 127, 135 | 141, 35 |
| No refund; no charge for retransmissions | 112, 157 | 1, 6 |

The refund looked exact, but whenever the estimate overshot, it moved the whole backlog into sockets. Retransmissions are now charged only at the
configured rate, since a lower estimate counts delivered bytes and so has already paid for them.

## Reservations

One reconstruction in each stripe is no usable budget: when four fifths of the viewers are congested, they all spend it within 2 s. Admission reserves
the reconstructions of one *slot*. Heartbeats therefore say whether a node reaches viewers at full speed, and reconstructions for such a slot are not reserved.

| Their class; least slack in four seeds, s | `congested_viewers.json` | `intermittent_congestion_and_partition.json` |
|---|---|---|
| Scheduled | 0.44 to 0.84 | -4.5, 0.19, 0.46, 0.52 |
| Excess | 2.69 to 2.97 | -2.3, -2.2, 0.42, 1.25 |
| **That of seeks**, which still serves a viewer with one broken path | 1.22 to 1.46 | -1.8, 0.32, 0.97, 1.35 |

Retransmitted bytes are not charged to their stream's budget. It is twice the stream's rate, so that would act only above 50% loss. The stream is charged the
*time* instead; see [congestion-recovery.md](congestion-recovery.md).

## Each rule disabled in turn

Stalled viewers in one seed each, with silent drops, on `effe34e`. Differences of about 20% are noise. The runs also covered
`congested_viewers.json`, `everyone_seeks_at_capacity.json`, `double_failure_at_capacity.json` and `slow_link.json`.

| Without | CPU shortfall | Link shortfall | Group-wide throttle | Dead and throttled | Notes |
|---|---|---|---|---|---|
| Nothing | 619 | 100 | 4 | 115 | |
| The link's estimate | 619 | **384** | 0 | 154 | |
| Loss as a sign of lateness | 619 | **353** | 0 | 115 | |
| The charge for retransmissions | 619 | 161 | 10 | 114 | `slow_link.json` keeps 0.57 s of slack, not 1.39 |
| Shedding | **1,636** | 96 | 0 | 120 | |
| One cutoff for the group | **1,225** | 95 | 0 | 120 | |
| The tenth of the rate that shedding leaves free | 692 | 101 | 0 | 136 | A quarter stalled 31 and 65 in the group-wide throttle |
| Deferring stalled streams | **1,438** | **375** | 4 | **244** | Five of eight scenarios fail |
| The notice that the group is late | **1,508** | 96 | **153** | 119 | |
| The deferral notice | 893 | 91 | 4 | 120 | |
| Seeks before starts | 619 | 108 | 0 | 124 | `congested_viewers.json` keeps 0.30 s, not 0.98 |
| A probe after a suspicion | 619 | 100 | 4 | 115 | `slow_link.json` keeps 0.91 s |
| The send window | 551 | 93 | 4 | 119 | Kept for slow downlinks, which these runs lack |
| Releasing a stalled connection's units | 619 | 96 | 48 | 119 | Also bounds memory |
| Admission order among deferred streams | 598 | 103 | 4 | 124 | No effect |
| The refund of a failed reconstruction | 619 | 100 | 4 | 115 | No effect |
| A full buffer for starts while a peer is late | 619 | 108 | 4 | 133 | No effect |
| Deadlines for a start's later units after 1 s | 606 | 90 | 4 | 112 | No effect |

[rule-ablation.md](rule-ablation.md) continues this table, and says which rules were deleted.

`src/node/scheduling` and `src/node/delivery` had 91 named constants and have 75, so the aim of half is missed. Gone are the socket backlog and its
deficit, the catch-up burst, the deferral on late timers, sampled confirmations and their vetoes, the exclusion counter, the retry and idle buckets, and announcements.

## What real runs found

| Failure | Cause | Change |
|---|---|---|
| A healthy node lagged during congestion | Retransmissions lowered its measured rate to 70% | Its capacity includes them; predictions still use payload |
| A node behind a partition from its viewers ran out of memory, and starts waited 12 s | The rule that made it lag had been deleted, and the simulator does not measure memory. A queued slice keeps its whole unit | It lags again, on the evidence of stalled connections |
| Healthy nodes lagged at 63 and 71% while another was partitioned from the viewers | Probably the recovering paths overflowed their queues | The limit is 50% while a peer reaches no viewer |
| A slow node got no spare | Its probes passed, probably against the peers' egress of one idle 200 ms | That is an average over 1 s |

With TLS, `link_shortfall.json` stalled 130 viewers at an efficiency of 0.583, and `cpu_shortfall.json` passed, in one run each.

## Open at that point

`intermittent_congestion_and_partition.json` passes four simulated seeds, but the final code stalled 0, 1, 1 and 3 viewers in four real runs on a busy host.
`congested_viewers_and_partition.json` stalls three in one of four seeds. The likely cause is that the units which a congested path has delayed keep their
early deadlines when it recovers. That was one of three causes; see [congestion-recovery.md](congestion-recovery.md).
