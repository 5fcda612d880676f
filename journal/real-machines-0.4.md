# 0.4 on separate machines

## Questions

One host cannot answer these: it has no real loss of power, its viewers take half of its CPU time, and its links and disks are emulated.

1. **Does a power loss of all servers, during ingest, revocations and playback, lose an acknowledged title, position or revocation?** On one host, SIGKILL keeps the page cache, so a missing
   `fsync` cannot show. Three groups are the fewest with which shards need only a majority. They fit on 8 machines with three nodes each; with etcd, head-ends, gateways and viewers, that is 17 small machines.
   The file is `scenarios/machines/power_loss.json`.
2. **Do 48 nodes carry 12,000 viewers of 4 Mbit/s of all three kinds, with 9,000 titles and TLS, without a stall,** while machines are destroyed, paused and partitioned, and with a seek burst during the rebuild? How do 7+1 and 10+2 compare?
   The files are `scenarios/machines/peak_*.json`.
3. **Do 1,000 real nodes hold 250,000 playbacks and 5,000 starts a second through the loss of two machines?** One host leaves this open: its benchmark ran out of cores at 2,495 starts a second with
   stand-ins for most groups, and `thousand_nodes.json` has 20,000 viewers. The file is `scenarios/machines/thousand_nodes_at_load.json`, with 20 nodes on a machine, and groups of 6+2, since any two machines may share a group. A thirty-first of it, with 7+1, passed on one
   host: 32 nodes, 8,000 viewers and 160 starts a second, through the loss of one host, with 3.3 cores for nodes, 0.4 for the head-end and 1.4 for viewers. So it needs 52 machines of 6 cores for nodes,
   24 head-ends and 30 viewer machines, if tunnels double that work.

## Rehearsal

The runner needed two changes. One machine saved and read back the whole library, which would take half an hour for 500 GB; now every machine with viewers takes an equal part. And no scenario could
show a lost revocation, so there is an action `revoke`.

`scenarios/faults/power_loss_during_ingest.json` is question 1 on one host, with SIGKILL. It passed: 288 titles and 498 revocations were acknowledged, and none was lost. 12 ingests gave up during the outage of 15 s.

## Runs

The machines are virtual, and their links are tunnels that use the guest's CPU, with an MTU of 60,000. Every connection has TLS. The reports are in [reports](reports).

### 1. Power loss: passed

Build `63f009d0`. All 15 server machines, of 2 cores each, lost power at 39 s, within 1.7 s of each other, which dropped their unsynced writes. They were started again 15 s later. Half of the 600 viewers lost their state meanwhile.

| Acknowledged | Lost |
|---|---|
| 283 titles, of which 223 were saved while viewers played, at 6 a second through the loss. 17 more gave up | 0 |
| 483 revocations, at 20 a second until the loss | 0 |
| The positions of the viewers that resumed | 0 |

440 viewers stalled in the outage. The last played again 5 s after the restart, and none got a wrong unit.

### 2. The peak with 7+1: failed

Build `63f009d0`, before the work on capacity and starts. 50 nodes and 40 viewer machines had 5 cores each, and 8 gateways had 8. Beforehand, all nodes and gateways sent to eight other machines at once for 5 s. The median was 2.7 Gbit/s; the
3 slowest of 53 nodes and 3 of the viewers' machines were discarded, and the next two became spares. Three holders still sent less than the configured 1.8 Gbit/s (1.54 to 1.73). That rate is about the least with which 12,000 viewers fit. Nodes dropped their page
cache every 2 s. A node was paused for 4 s at 70 s, one destroyed at 85 s, and one partitioned from 100 to 162 s, in three groups.

**1,339 viewers stalled.** There was no wrong unit in 1.29 million, no wrong position and no unreadable title. 11,786 viewers played on average, at 0.475 of all servers' links, with 10,863 refusals in the window.

| Viewers | When | Evidence |
|---|---|---|
| About 780 | 100 to 115 s | In the destroyed node's group. From 96 s, before the rebuild began, the hypervisor took 2.8 of a second node's 5 cores, and its egress fell from 1,370 to 460 Mbit/s. That is a second fault, which only 10+2 survives |
| 476 | From 40 s | All on two viewer machines that lost about 3 of 5 cores. They received 800 and 1,090 Mbit/s where the others received 1,250, and retransmitted 20 times as much |
| About 80 | 220 to 240 s, and scattered | Most on one more viewer machine, with retries at many nodes. Not examined further |

The product's own faults that the run showed:

- Admission took 0.19 s for library viewers and 0.27 s for HTTP players at the median, and up to 1.5 s at p99, at 170 starts a second and a round trip of 2 ms. Each head-end sent 47 to 63 Mbit/s.
- A rebuilding spare answered loaders 503 about 100 times a second, for its whole rebuild.
- 8,788 of all 14,339 refusals named the CPU, although a node's process used 0.5 cores.

The [table of where the time goes](where-the-time-goes.md) is from this run.

### 3 and 4. The peak with both layouts: both failed

Build `10057268`, with the new pricing, cheaper starts, peer leases and moves, but before the changes of the data path. Both runs had the same machines and the same faults as run 2, and a fresh machine replaced the destroyed one in between. In the reports, a
missing machine's address is replaced with its role.

**Wrong guess:** that machines of 8 cores would lose less to the hypervisor. They lost more, 1.1 to 1.2 cores on average against 0.8 to 0.9, and the median link stayed at 2.7 Gbit/s. The 4 slowest of 54 nodes and 2 of 42 viewer machines were discarded. Every holder had sent at least 1.88 Gbit/s.

| | Run 2, 7+1 | Run 3, 7+1 | Run 4, 10+2 |
|---|---|---|---|
| **Stalled viewers** | **1,339** | **765** | **19** |
| Wrong units, wrong positions, unreadable titles | 0 | 0 | 0 |
| Mean viewers, of 11,900 required | 11,786 | 11,856 | 11,659 |
| `top_quality_share`, of 0.97 required | 0.968 | 0.997 | 0.822 |
| `system_link_efficiency` | 0.475 | 0.484 | 0.390 |
| Refusals for CPU time; for links | 8,788; 5,551 | 200; 4,043 | 2,020; 53,697 |
| Admission of an HTTP player: median, p99 (s) | 0.27, 1.5 | 0.26, 1.3 | 0.21, 1.1 |
| Start: median, p99 (s) | 0.43, 3.8 | 0.43, 4.7 | 0.34, 1.6 |
| Seek: median, p99 (s) | 0.05, 1.4 | 0.06, 1.4 | 0.04, 0.7 |
| The slower rebuild (Mbit/s) | 270 | 240 | 431 |

| Run | Viewers | Evidence |
|---|---|---|
| 3 | 733 | On five viewer machines, each while it lost 3.3 to 4.1 cores. They received 1,030 to 1,180 Mbit/s instead of 1,270, and retransmitted 7 to 18 times as much. Their stalls were spread over all groups |
| 3 | About 30 | 11 on a sixth machine that retransmitted four times as much, and single ones elsewhere, many of them players without the loader. Not examined further |
| 4 | About 15 | From 170 to 181 s. Two nodes of one group lost over 4 cores each, and their egress fell to 45 and 160 Mbit/s. The first was suspected at 172 s and the second at 177 s. **10+2 promises to survive two slow nodes, so this is a miss.** A gateway had been killed at 160 s, and the group was full |
| 4 | About 4 | Players without the loader, at their second segment after the seek burst, while a node was suspected for 2.5 s |

In both runs, no viewer began to stall from 90 to 120 s, which covers the partition and the start of both rebuilds. Undeclared faults decided the verdicts: each run had several nodes that the hypervisor slowed for 3 to 15 s. That favors 10+2 on such machines, at a price. With links of 1.8 Gbit/s and two
faults reserved, it fits 12,000 viewers only by giving some the lower rendition. Its lower load also relieved the viewers' machines, so 19 against 765 is not the layout's gain.

### 5 and 6. A thousand nodes: failed

Build `eda30fa4`. 52 machines of 6 cores had 20 nodes each, 24 head-ends had 3 cores each, and 30 viewer machines had 5.

**Run 5 never started.** After 110 s, only 40 of 125 groups were formed. All 109 runners polled the status of 1,000 nodes at the first head-end, which also formed the groups, and its loop was saturated.
The runners now ask different head-ends, and less often. The same cluster then formed in 15 s.

**Run 6 failed twice over.** 150 concurrent ingests through 24 head-ends contended for the catalog: most machines saved their 167 titles in 14 s, but 96 titles on 10 machines got "cannot update the catalog in etcd within 5 s" for 15 s.
Those machines gave up, so only 166,667 of the 250,000 viewers were offered. That was already too many:

| Time (s) | Viewers | Admissions a second | Refusals a second | Cores of the nodes; of the head-ends |
|---|---|---|---|---|
| 24 | 75,680 | 4,347 | 3,213 | 104; 16 |
| 36 | 104,757 | 4,214 | 6,357 | 111; 17 |
| 48 | 110,413 | 2,257 | 25,953 | 100; 18 |
| 108, two machines lost | 119,433 | 2,378 | 7,827 | 103; 19 |

No unit of 5.4 million was wrong, and no position. But **85,610 sessions stalled or failed,** of which about 2% of all sessions had asked for an unsaved title. The stalls began at 35 s, long before the faults. A node's machine then used
3.5 to 4 of its 6 cores, half of that in the nodes and the rest in its tunnel, and the hypervisor took over 1.3 cores from nine of them. Nodes on those machines declared that they lagged 399 times, which turned their units into
reconstructions on machines that were equally short. Groups then shed streams, some for the remaining 85 s. Half of one machine's refusals named the CPU, and half the head-ends' queue.

**Wrong guess:** that tunnels would double the work of one host. The nodes themselves needed as much CPU time for 110,000 viewers and 4,000 starts a second as the rehearsal predicted for 250,000 and 5,000. Two parities, refusals and
slower processors all contribute, and the run does not separate them. A rerun with all viewers could only have been worse, so none was made.

What it shows about the product: admission counts a node's own CPU time and its waits, but admitted up to a load at which a few seconds of stolen cores cascade. It would need a margin for nodes that share a machine with kernel or tunnel work.

### 7 and 8. The peak again, with more viewer machines: both failed

Build `1675f8b2`, with every feature of the release but ingest jobs. The faults were those of run 2, ten seconds later in run 7. This pool was slower: the median link sent 2.45 Gbit/s, and ingest took 137 and 155 s instead of 107. The 5 slowest of 55 node
machines, 1 gateway and 5 viewer machines were discarded. Every holder of run 7 had sent at least 1.84 Gbit/s, and one of run 8 had sent 1.79.

**Two mistakes of mine spoiled part of the evidence.** Run 7 left 130 s for the read-back, which did not finish, so it says nothing about lost titles. Run 8 left too little time for the ingest, so 25 of its 53 viewer machines were ready up to 21 s late and gave up. I also
fetched its results before three nodes had written theirs. The budget allowed no third run, so **7+1 has no run at full load with this build.**

| | Run 7, 10+2 | Run 8, 7+1, half of the viewers |
|---|---|---|
| Viewer machines | 58 | 28 |
| **Stalled viewers** | **133** | **442** |
| Wrong units, of those played; wrong positions | 0 of 1.23 million; 0 | 0 of 0.70 million; 0 |
| Mean viewers; `top_quality_share` | 11,319; 0.812 | 6,376; 0.999 |
| Start: median, p99 (s) | 0.39, 2.5 | 0.38, 5.7 |
| Seek: median, p99 (s) | 0.05, 0.74 | 0.05, 1.2 |

| Run | Viewers | Evidence |
|---|---|---|
| 7 | 83 | On one viewer machine that lost 2.7 of its 5 cores throughout |
| 7 | 21 | Loaders, from 84 to 85 s. While one node was paused, two more of its group lost 3 cores each and sent under half of their load. Those are three faults |
| 7 | About 25 | Players without the loader, scattered over the run. One gateway lost 3 of 7 cores throughout, and had 160 of the 223 idle timeouts. The stalls were not traced to it one by one |
| 7 | 3 | Loaders at 232 s. Not examined |
| 8 | 213 | On one viewer machine, which lost 3.1 cores from 138 to 156 s |
| 8 | Most of the rest | In the same period, in one group. One node lost 3.1 cores and sent 371 Mbit/s instead of 650, and a second, whose results are missing, answered with errors |

**Wrong guess:** that 60 viewer machines would remove their share of the stalls. They reduced it from 733 to 83, but half of the load stalled more viewers than the whole. What decides a run is which machines the hypervisor starves at the same time, and not the load.
Admission still takes 0.22 to 0.25 s at the median. Rebuilding spares still answer loaders with errors, about 3,500 times each.

### What the next run needs

- Machines with dedicated cores. Five runs of the peak on shared ones cannot tell the product's stalls from the hypervisor's.
- The cause of the admission's 0.2 s. Cutting its messages by two thirds changed nothing here, so it waits and does not compute. Its two sequential syncs and the spacing of starts are the candidates.
- 240 s for the ingest, and as much for the read-back.
