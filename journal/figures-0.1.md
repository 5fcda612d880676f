# The published figures of 0.1.0

These were in the manual until 0.2.0 replaced them; [performance](../docs/performance.md) has the current ones. "The current
code" below is that of 0.1.0.

Unless a row says otherwise, a figure was measured on one virtual 32-core AMD EPYC host, **without TLS**, with real
processes, a kernel-shaped link for each node, and the checker of [scenarios](../docs/scenarios.md). Runs of a single group used
8-core machines.

```sh
scripts/run-scenario scenarios/capacity.json --report report.json
```

The hosts are shared, and their CPU figures vary by a factor of two between runs. The figures from 48 separate machines, all
with TLS, are in [deployment](#what-was-measured). [The journal](baseline.md) names the commit of each
full-size run. The capacity, peer and CPU tables, the `full_chain` and 30,000-viewer rows, the plots and the other
operations predate the last fixes to failover and admission.

## Scenarios

Each scenario ran once on the current code and passed, without a stall, a wrong unit, a lost title or a wrong position. Waits are those of starts
and seeks at p99. Rows marked * predate the last changes to scheduling, and had three runs.

| Scenario | Figures |
|---|---|
| `node_loss.json` | 11,995 viewers, least slack 3.5 s, 3.1 Gbit for each host CPU-second |
| `evening_peak.json` | 11,994 viewers, least slack 2.8 s, waits of 0.14 and 0.10 s, rebuild at 725 Mbit/s |
| The same with `full_chain` * | Waits of 0.23 and 0.16 s. It needs 29 cores, and the run that lost the most time to the hypervisor failed, with waits of 1.1 and 2.8 s |
| `pause_and_rebuild.json`, on 6 cores | Least slack 1.4 s, waits of 1.33 and 0.70 s, rebuild at 590 Mbit/s |
| `capacity.json` | `link_efficiency` 0.736 on 1.377x storage, 12,916 viewers, least slack 2.4 s, waits of 0.12 and 0.07 s |
| `cold_disks.json`, on 6 cores | 1,327 viewers, least slack 3.5 s, rebuild at 554 Mbit/s |
| `full_catalog.json` | Start wait of 0.19 s with 2,400 resumes at once. 74 MiB for a node, 32 for a head-end |
| `thousand_nodes.json` | 19,995 viewers through 125 kills, least slack 1.9 s |
| `thirty_thousand_viewers.json` * | **Fails.** The host's CPU saturates at about 20,000 viewers, which then stall ([details](cpu-overload.md)) |

These results need a host that gets its CPU time. On earlier commits, with two or three cores withheld by the hypervisor, `full_catalog.json` has missed its bound of 0.25 s
(0.27 and 0.29 s). With peaks of 7 to 20 withheld, `node_loss.json`, `capacity.json` and `thousand_nodes.json` have stalled up to most of their viewers.

Four files of `scenarios/faults` fail in some runs: `intermittent_congestion_and_partition.json` (a stall), `dead_node_and_viewer_partition.json` (a late stall),
`partitioned_and_throttled_node.json` (a wait over 10 s) and `flash_crowd.json` (too few viewers). On a saturated host, `congested_viewers.json` has missed its bound on slack.
See the [independent check](independent-check.md).

![Slack and link load in evening_peak.json](images/evening-peak.svg)

In the plot, a node of every group pauses at 70 s and another dies at 100 s; a fifth of the viewers seek at 101 and 118 s.

## Capacity with a node dead

One group, three runs each ([mirror layers](mirror-layers.md), [collectors](reconstruction-topology.md),
[look-ahead](look-ahead.md)).

| Design | `link_efficiency` | Storage |
|---|---|---|
| Fixed collector | 0.22 to 0.24; nearly every viewer stalls | 1.15x |
| Full chain, at the same load | 0.454 | 1.15x |
| Prefix XOR, uniform popularity | 0.575 | 1.16x |
| Prefix XOR and mirror layers (the default) | 0.730 to 0.731 | 1.37x |
| The same while a spare rebuilds at 195 Mbit/s | 0.672 to 0.674 | 1.37x |
| With `look_ahead`, which halves the slack | 0.78 | 1.37x |
| Ceiling: seven of eight links | 0.83 | |

Admission reserves the rebuild's share wherever a spare exists.

## Beside MinIO and nginx

`scripts/benchmark`: 8 nodes at 400 Mbit/s, the viewers at 4 Mbit/s that had no stall in each of three trials
([all trials](peer-benchmark.md)).

| System | Kill | Silent cut | 4 s pause | Storage | Gbit for each server CPU-second |
|---|---|---|---|---|---|
| Stripecast | 577 | 586 | 584 | 1.37x | 2.8 to 2.9 |
| MinIO 7+1, tuned | 340 | 70 | 10 | 1.18x | 0.3 to 0.4 |
| nginx, two copies | 660 | 660 | 700 | 2.01x | 13 to 17 |

With another load program, whose titles never end, MinIO carried 150 through a cut and 40 through a pause. Stripecast admits only what
survives a crash, so through a pause it carries 0.835 of nginx's viewers; the goal is 0.84.

## CPU

| Gbit played for each CPU-second of the whole host, viewers included | |
|---|---|
| Roofline: CRC and `sendfile` on 24 links of 2,500 Mbit/s, four connections each | 5.1, 5.0, 5.6 |
| `node_loss.json`, each run straight after that probe | 4.3, 3.4, 3.8 |
| `evening_peak.json`: every group degraded, two rebuilds (current code, one run) | 3.0 |
| `capacity.json`: every group degraded, saturated links | 3.3 to 3.6 |
| The same on the current code, one run without a roofline probe | 2.6 |
| One healthy group of 2,000 viewers, one run | 4.7 |
| The same with TLS | 2.3 |

The goal is 0.7 of the roofline; `node_loss.json` reaches 0.68 to 0.84, and `capacity.json` about 0.65.
Copies and checksums are a third of the profile, and most of the rest is per-packet and
per-connection work ([details](cpu-per-viewer.md)).

## Cost against cluster size

![CPU, memory and control traffic at 8, 48, 240 and 1,000 nodes](images/scaling.svg)

From 8 to 1,000 nodes, a node with 160 low-bitrate viewers uses 1.8 to 2.1% of a core, 17 MiB and 200 kbit/s of control traffic
([method](../tools/scenario/README.md#cost-against-cluster-size)). Each of five head-ends goes from 1 to 22% of a core.

## Other operations

| Operation | Measured | Goal | Command |
|---|---|---|---|
| A unit through a chain on idle 1 Gbit/s links | 10.2 to 11.1 ms, or 1.3 transfers | 1.5 | `scenarios/chain_latency.json`, with `MAX_BURST_BYTES` of the runner at 70,000 |
| Rebuild of an idle group | 94% of a 2,500 Mbit/s link | 90% | `scenarios/idle_rebuild.json` |
| Ingest of a 3 GB film from memory | MP4 3.0 to 3.2 s, MPEG-TS 4.7 to 5.0 s: 98 and 73% of the roofline; 60% on a machine with a faster disk | 70% | `tools/benchmark/measure-ingest` |
| Export of it to a file | 2.7 to 3.1 s, or 93%; 54 to 82% on that machine | 70% | The same |
| Admission with 300,000 streams, five head-ends and stand-in nodes | 10,192 a second, p99 42 ms; one run, and 79 to 259 ms on 16 shared cores | 10,000, 50 ms | `python3 -m tools.benchmark.admission` |
| Restart with 100,000 titles | Head-end 2.2 to 2.7 s in 142 MiB, node 1.2 s in 48 MiB. Listing them all takes up to 9 s | 5 s | `python3 -m tools.benchmark.catalog` |
| 2,000 HLS viewers through a node and a gateway failure | No stall in three runs on 16 cores; on 8, one of three had 6. Gateways use 1.8 to 2.1 cores, nginx as a proxy 0.9 to 1.1 | No stall | `python3 -m tools.hls_load` |

## Sizing

Calculated by `stripecast size --viewers 12000 --library-tb 27`, which runs the admission code, with a rebuild reserved.

| Link of a node | Mirror layers | Viewers in a group | Nodes |
|---|---|---|---|
| 1 Gbit/s | 0 | 1,022 | 96 |
| 2.5 Gbit/s | 0 | 2,583 | 40 |
| 2.5 Gbit/s | 1 | 3,065 | 32 |
| 10 Gbit/s, limited by a 1,000 MiB/s disk | 0 | 9,202 | 16 |

That calculation ignores CPU time. Healthy servers played 7.5 Gbit for each CPU-second, and 4.0 with TLS. A node sends from one
thread, so with TLS keep `link_mbit` at or below about 3,000, and share a faster link among several nodes, one for each disk.

## What was measured

The machines were virtual, with tunnelled links at an MTU of 60,000 and processors that differ by up to a factor of two.
The daemons were started directly as root, not by systemd. Every connection used TLS, viewers played 4 Mbit/s on average, and
the [checker](../tools/scenario/README.md#load-on-a-deployed-cluster) judged their histories. These results predate the [last changes to failover](last-resort.md);
[the journal](real-machines.md) has every run, with the failures that led to fixes.

| Measured on real machines | Result |
|---|---|
| 48 nodes at 1.8 Gbit/s, 2 spares, 9,000 titles (631 GB) read mostly from disk, 12,000 viewers for 400 s. A node destroyed, one paused for 4 s, one partitioned, a head-end killed, two seek bursts during two rebuilds, clocks skewed by 5 min | **Failed**: 1 of 49,352 sessions stalled, for 23 ms, during packet loss on all nodes in the ramp. No stall during the faults, and no wrong unit or position. First frame and seek: 0.46 and 0.21 s (p99) |
| Power loss on every server for 11 s during ingest and playback, 800 viewers | No saved title or position lost; all viewers play within 5 s of the restart |
| 60 ms round trip and 0.5% loss, 800 viewers, a node partitioned; four runs of 90 s | No stall and no exclusion of a healthy node; the first frame after 0.5 to 0.7 s (median) |
| The same at an MTU of 1,500, 160 viewers, on an earlier build | No stall and no such exclusion; the first frame after 1.3 s (median) |
| A group added and rebalanced onto, its nodes, the old group's and the head-ends restarted in turn, and the old group drained, 800 viewers | No stall; least slack 3.2 s |

In the 48-node run, a node's machine used 1.0 to 1.9 of its 5 cores, the tunnel included. When sending and receiving at once, 12 of them
had measured less egress than their `link_mbit`.

| Duration | Figure | Basis |
|---|---|---|
| Loading 631 GB into six groups from 50 stations on the nodes' machines, without viewers | 95 s | Measured on real machines |
| Loading 27 TB in the same way | 68 min | Extrapolated |
| Loading 27 TB through one 10 Gbit/s station, which also sends the parity | At least 7 h | Extrapolated from the link rate |
| Rebuilding 17 GB with about 2,000 viewers in the group, in two groups at once | 227 and 232 s (590 Mbit/s) | Measured on real machines |
| Rebuilding a 640 GB node at that peak | 2.4 h | Extrapolated |
| The same with only the reserved 9% of a 1.8 Gbit/s link | 9 h | Extrapolated |

With 3 or 4 cores, `link_mbit = 1000` and 800 viewers, balancing 15 GiB of titles over two groups took 22 s, and restarting a
node took 0.1 to 1.4 s.
