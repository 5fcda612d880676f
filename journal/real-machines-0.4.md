# 0.4 on separate machines

## Questions

One host cannot answer these: it has no real loss of power, its viewers take half of its CPU time, and its links and disks are emulated.

1. **Does a power loss of all servers, during ingest, revocations and playback, lose an acknowledged title, position or revocation?** On one host, SIGKILL keeps the page cache, so a missing
   `fsync` cannot show. Three groups are the fewest with which shards need only a majority. They fit on 8 machines with three nodes each; with etcd, head-ends, gateways and viewers, that is 17 small machines.
   The file is `scenarios/machines/power_loss.json`.
2. **Do 48 nodes carry 12,000 viewers of 4 Mbit/s of all three kinds, with 9,000 titles and TLS, without a stall,** while machines are destroyed, paused and partitioned, and with a seek burst during the rebuild? How do 7+1 and 10+2 compare?
   The files are `scenarios/machines/peak_*.json`.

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
