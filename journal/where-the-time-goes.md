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
