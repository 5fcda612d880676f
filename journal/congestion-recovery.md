# When congested paths recover

## Problem

`intermittent_congestion_and_partition.json` stalled viewers on the free path in 4 of 12 real runs of `5ca6596`, and in about one simulated seed of eight.
Temporary logging of every unit, of the link's estimate and of the shapers' drops showed that the stalls begin just *after* a congestion ends.

All real runs here used TLS and that logging, on virtual machines of 8 cores, with two cores for each run of this scenario.

## Three causes

1. **Early deadlines.** Units that a congested path had held back were the most urgent when it recovered, and took 2 s of the link.
2. **False cuts of the estimate.** One late poll of a peer in three cut the link's estimate to 90% of the *delivered* rate, which is low because the viewers are
   congested. Healthy links ran at 8 to 40% for seconds, and their nodes declared themselves lagging. I had blamed the recovering paths for that, and added a threshold.
3. **Bytes in sockets.** Each transfer started at the viewer's last known rate, so some 36 connections of a node held an estimated 200 kB each. On recovery these left unpaced.
   The node's own queue dropped up to 2,700 packets in a second, connections between nodes were silent for 1 s and were closed, and their chains failed.
   The simulator shows this only weakly.

| Change, each added to the ones above | Runs with a stall | Least slack, s |
|---|---|---|
| None; other fixes of the hedged request only | 4 of 8 | -6.06 to 1.00 |
| A late connection's deadlines move back by the time that it loses | 1 of 16 | 0.00 to 1.35 |
| The estimate falls by 10%, and each further cut squares that factor | 0 of 16 | 0.21 to 1.46 |
| Smaller probes (see below), which had hidden cause 3 by cutting the estimate | 2 of 12 | -2.09 to 1.45 |
| *Not kept:* hedged chains for a healthy slot get only excess capacity | 1 of 12 | 0.65 to 1.56 |
| *Not kept, instead:* the slack guard counts the late connections' undelivered bytes | 5 of 12 | -3.69 to 1.43 |
| **While many viewers are late, a transfer starts at its title's rate** | 0 of 28 | 1.25 to 1.88 |

| The last row without | This scenario | `congested_viewers.json`; its bound is 0.6 s |
|---|---|---|
| The moved deadlines | 0 of 8; 1.08 to 1.67 s | 1.33 to 1.50 s |
| The gradual cut | 0 of 4; 0.91 to 1.54 s | 1.46 to 1.84 s |
| Both | 1 of 4 | 0.58 to 0.95 s |

Either would do here. Both stay: the first is the charge of retransmissions to their stream, and the second also covers cold connections at the start of a ramp,
which had cut estimates on 48 real machines. Capping each late socket's rate in the kernel was not built, because it would also slow a healthy viewer on a lossy path.

One of six later runs stalled a viewer that had [started without an answer](hedged-request.md#the-downlink-in-deadline-order) from its second sender. Two of the first 32 runs reported a unit played 54 to 70 ms early.
The load process had been descheduled between a unit's last byte and its delivery, across the deadline, and the viewer had kept its clock. It now counts that as a stall.

## What it cost a slow link

The gradual cut made `link_shortfall.json` worse, because the estimate grew from 63% back to 100% in the three intervals that an overshoot takes to show, and then fell slowly.

| Stalled viewers in real runs; the bound is 220 | Seeds 24, 25, 26 |
|---|---|
| Gradual cut | 200, 220, 199; earlier 204, **227**, 194 |
| Immediate cut | 178, 192, 145 |
| **Gradual cut, and steps of at most 5% of the link** | 154, 156, 137 |
| The same with 3% | 149, 180, 114 |
| Immediate cut and 3% | 123, 145, 114 |

The estimate now needs up to 4.5 s to recover, not 3 s. Raising it at once to the delivered rate changed nothing (186 and 210 without, 194 and 185 with), nor did
leaving deadlines alone while it is low (157 against 160).

Probes had at least 8 kB, which is a quarter of a link of 5 Mbit/s. At 2 ms of the link, `group_wide_throttle.json` stalls no one in four simulated seeds instead of 81 to 355.
Real runs still stall 50 to 239 of about 765 viewers, where 0.1.0 stalled 2 to 4 with its signal of local drops. That is within the scenario's bounds. In one trace the estimate stayed
above the link's rate, probably because units of 15 kB rarely last the two polls that lateness needs.

## A chain that never ended

With seed 41035, the simulated `dead_and_throttled_node.json` stalled 14 viewers up to 50 s after the fault, all at one unit. The last hop had closed a silent connection, and the reset
was lost. The slow node wrote the next chain's partial to that connection, finished its hop, and had nothing to fail when it noticed. Each viewer that joined the shared chain restarted its timeout.

A node now remembers its sent partials for 2 s, and reports them if their connection fails. A change of priority no longer extends a hop beyond the timeout of its class, counted from its start.
All 16 seeds then passed.

## Cores for handshakes

Four failures of the suite were a lack of CPU on the two cores that it gave each run. The viewers' own timers were up to 0.96 s late. No bound or workload changed, but
the suite now adds a core for each 500 handshakes a second of a scenario's largest burst.

| With TLS | 2 cores | 4 cores | 8 cores |
|---|---|---|---|
| `small_units_fast_ramp.json`: start p99, against 0.25 s | 1.5, 6.0 s | 0.10, 0.12 s | 0.10, 0.11 s |
| `crowd_resumes_in_phase.json`: stalled viewers | 56, 61 | 14, 26 | 0, 0 |
| `everyone_seeks_at_capacity.json`: runs with a first frame after 10 s | 5 of 7 | 0 of 2 | 0 of 3 |

`flash_crowd.json` later admitted 736 viewers instead of 950 on two cores, and 996 on five, so flash crowds count too.

## The suite, and a CPU shortfall

On `71c93b7`, with TLS, all 61 files of `scenarios/faults` passed, and `intermittent_congestion_and_partition.json` 12 of 12 with 1.37 to 1.71 s of slack. So did five seeds of
`downlink_6_mbit.json` and `link_shortfall.json`. One seed of `downlink_8_mbit.json` had a median start of 1.80 s against 1.7 s, so the start's margin is now 525 ms instead of 650 ms.

But `cpu_shortfall.json` stalled 1,071 to 1,597 viewers in all five seeds, against its bound of 1,000. Twenty minutes earlier it had been 0, 707 and 761. I first suspected a
rule that I had deleted, and wasted 24 runs by putting two on each machine, where admission refused viewers for lack of CPU.

The cause was in the I/O threads. Time under the quota counted as the loop's busy time, so a throttled node moved its work to other threads, and each byte cost more.

| One run on each machine, ended 20 to 28 s into the shortfall | Stalled viewers | Units played each second, of 1,000 |
|---|---|---|
| Unchanged | 937, 1,458, 1,611 | 862, 471, 327 |
| All work inline | 651, 691 | 723, 885 |
| **Time without a core counts as idle** | 0, 0, 590, 779, 831 | 887, 903, 882, 805, 725 |

## Open

- In the simulator, `slow_disk_during_seeks.json` stalls up to 88 viewers in some seeds. Simulated reads keep the rate of their start, and those of a throughput probe are not scaled, so a fault of 4 s
  blocked the next probe for 20 s in one seed. The node got a spare, and the next fault was a second one. The real runs passed.
- Seed 1432 was the only one of 2,000 to fail on `29454c5`. Bytes from an excluded node with a slow link arrived 6.9 s after its exclusion, where the simulator allows 5 s. The viewer had kept that connection.
- Shedding overshoots. With one dead node in a group of six and links at 60%, 216 to 248 of about 335 viewers stalled at some time, half of them within the same 4 s, while other nodes then had idle time.

## The release's runs

On one 32-core host with TLS, `09e16de` passed five seeds of both downlink files and of `link_shortfall.json`, but `cpu_shortfall.json` stalled 715, 771, 895, 953 and **1,185** viewers.
In that run nearly all stalls began within 5 s, so it is the overshoot above. Its suite was stopped after 37 files for [two failures of admission](admission-forecast.md#the-forecast-starts-from-an-empty-queue).

`b900afa` then passed 59 of 61 files, and `intermittent_congestion_and_partition.json` 12 of 12. The last stall began at 42.1 s against 40 in `dead_and_throttled_node.json`, which had passed
in the first suite, and at 39.15 s against 39 in `dead_and_deeply_throttled_node.json`. Other scenarios ran beside them. The cause was not examined.

In the second of three runs of `evening_peak.json`, the hypervisor withheld 6 to 19 cores from 56 to 86 s, which included the pause of a node in every group. 188 viewers stalled, and the run also
missed its bounds on viewers, slack and waits. The later kills stalled no one.
