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
