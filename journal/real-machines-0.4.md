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
