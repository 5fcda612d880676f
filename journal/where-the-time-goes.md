# Where the time goes

The main job at full size: save 9,000 titles, play them to 12,000 viewers of all three kinds through faults, and read them back. It is `scenarios/machines/peak_7_plus_1.json` on 48 nodes, 2 spares, 8 gateways and 40 viewer machines, all virtual, with TLS.
[real-machines-0.4.md](real-machines-0.4.md) has the faults and the verdicts.

Each machine recorded `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and its servers' CPU time once a second. Shares are means over the slot holders, up to the time at which 90% of the viewer machines had finished. A link's share is of the configured 1.8 Gbit/s. The
rows overlap: a node sends while it computes.

## Before the speed work of 0.4 (run 2, `63f009d0`)

| | Ingest | Playback | Read-back |
|---|---|---|---|
| Result | 474 GB in 62 s | 47.8 Gbit/s played; 11,786 viewers | 474 GB in 106 s |
| Limit | 50 s: the bytes and 1/7 parity over 48 links | 49.5 Gbit/s were offered. The links carry 66 with a node dead in each group, at 0.765 | 44 s: the bytes over 48 links |
| Half, 90% and all of the machines had finished | 58.9, 60.1, 62.0 s | | 95.9, 99.6, 105.8 s |
| A start after its admission: median, p99 | | 0.43, 3.83 s. The limit is about 0.03 s: five round trips and one unit at 1 Gbit/s | |
| The admission itself | | 0.27, 1.5 s; the limit is about 0.01 s | |
| A seek | | 0.05, 1.37 s | |
| A node's link is busy | 87% in | 63% out, 6% in | 50% out |
| Its process computes, of 5 cores | 0.97 | 0.51 | 0.47 |
| The tunnel and the rest of the kernel compute | 1.00 | 0.85 | 0.55 |
| The hypervisor takes | 0.61 | 0.77 | 0.48 |
| Idle, waiting for the disk; for the network or for work | 0.12; 2.30 | 0.09; 2.79 | 0.15; 3.42 |
| Its disk is busy | 30%, writing 200 MB/s | 18%, reading 112 MB/s | 17%, reading 102 MB/s |
| Why the last were last | No tail: 3% | Machines that lost 3 cores to the hypervisor | The last two lost 2 cores each, against a median of 0.5 |

Ingest is within 1.25 times its limit, and bound by the links. Playback's throughput is bound by admission, not by any resource. Its starts mostly wait, at 10 to 100 times their limit, so they need a change of coordination and not of computation. The read-back is at 2.4
times its limit, and also waits: each viewer machine exports a fixed number of titles at a time, at background priority and beside two rebuilds. It is not on a viewer's path.

## After the work on pricing and starts (runs 3 and 4, `10057268`)

The machines had 8 cores, and were other ones. Each cell gives 7+1, then 10+2.

| | Ingest | Playback | Read-back |
|---|---|---|---|
| Result | 98; 120 s | 48.7; 39.3 Gbit/s | 112; 76 s |
| Limit | 50; 53 s | 49.5 were offered. The links carry 66; 52 with two nodes dead, at 0.601 | 44 s |
| Half, 90% and all of the machines had finished | 80, 91, 98; 109, 111, 120 s | | 111, 111, 112; 67, 67, 76 s |
| A start: median, p99 | | 0.43, 4.7; 0.34, 1.6 s | |
| A node's link is busy | 61; 58% in | 65; 56% out | 46; 70% out |
| Its process computes, of 8 cores | 0.71; 0.69 | 0.47; 0.52 | 0.44; 0.63 |
| The tunnel and the rest of the kernel compute | 0.88; 0.94 | 0.90; 0.92 | 0.60; 0.78 |
| The hypervisor takes | 1.03; 1.28 | 1.20; 1.00 | 1.00; 0.82 |
| Idle, waiting for the disk | 0.15; 0.19 | 0.13; 0.12 | 0.27; 0.34 |
| Its disk is busy | 25; 28% | 20; 19% | 19; 23% |
| Why the last were last | The last lost 2.6; 2.2 cores | See the [runs](real-machines-0.4.md) | No tail; the last lost 4.2 cores |

The ingest became slower, and these runs cannot tell the build from the machines: a stripe waits for its group's slowest node, and up to 3.6 cores were taken from one. Starts still wait.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| Starts within twice their limit | Waits in the admission, not yet traced | 0.2 s at the median while head-ends use 0.2 cores |
| Twice nginx for each CPU-second | The work for each request, report and start is half of all CPU time | [server-cpu-time.md](server-cpu-time.md) |
| 5,000 starts a second | 6 ms of CPU time each, which fills one host at 2,500 | [start-cost.md](start-cost.md) |
| More than 0.68 of the links for loaders | They have no prefix XOR | [direct-capacity.md](direct-capacity.md) |
