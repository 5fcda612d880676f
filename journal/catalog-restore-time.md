# A restore of the catalog in linear time, and shorter marker lists

**Problem.** After a wipe of etcd, 10,000 titles of six renditions took 17 s to restore, 30,000 took 115 s on six cores, and 100,000 did not finish. A profile had 35% in `FindReplica`.
Every restored replica gets a pending marker, and the reconciler, the marker sender and the planner each scanned all pending replicas, the first two ten times a second.

**Wrong guess:** that the trouble ends with the restore. Sending the markers again was worse. Each replica's receipt was an update of its own, all were queued at once, and they timed out and were queued again.

## Changes

1. Pending markers have their own index, by group and title. The reconciler and the planner no longer see them.
2. `MarkerSender` works on a window of 64 titles for each group, in a circular scan of at most 1,024, and records a title's receipts in one update.
   A fixed window at the start of the index would have been filled for good by markers that only a dead node lacks.
3. At most 60 receipts wait for etcd, and the groups take turns. With 64 for each group instead, lookups worked at 30,000 titles, but 4 of the first 5 ingests after the restore failed, and others took up to 3.6 s.
4. A restore reads one node's markers and sends their digest to the others, which usually have the same. It reads two groups at a time.
5. A node tells its owner the confirmed state of the catalog up to which it has the markers, and gets only those of later changes. A digest of the whole list was rejected, because one
   ingest would change it for every node of the group. An unconfirmed sequence number is not used, because a rollback that nobody detects can reuse it.

Changes 1, 2 and 4 were measured only together. Not sending the markers again at all was not tried: later restores rank markers by their epoch.

## Results

24 groups, of which 23 were stand-ins, three head-ends and etcd, all on three cores of a busy host. The versions ran alternately. After the restore, one title was looked up ten times a second.

| 10,000 titles, three runs | Before | After |
|---|---|---|
| Restore | 14.2, 18.6, 31.1 s | 9.5, 11.4, 9.4 s |
| Cores of the head-ends during it | 1.3, 1.4, 1.7 | 0.6, 0.5, 0.6 |
| Until the head-ends are idle again | Over 60 s, at 2.5 cores | About 15 s |
| Failed lookups in that time | 350, 323, 375 of 600 | 0 of 150 each |
| Failed ingests | 11, 12, 12 of 12 | 0 of 3 each |
| Changes of owner after the restore | 32, 0, 59 | 0 |

| 30,000 titles, one run | Before | After |
|---|---|---|
| Loopback traffic of the idle cluster | 220 Mbit/s | 22 Mbit/s |
| Restore | Not rerun; an earlier run on three cores did not finish | 35 s; 29 s without changes 3 and 5 |

In the minute after that restore of 35 s, 56 of 600 lookups and all 12 ingests failed, and owners changed 105 times. A whole CI run had started on the same cores, at a load average of
over 70. The run of 29 s, without that load, had no failed lookup and no such change.

## Why owners changed

I stopped all stand-ins for 12 s just after a restore, which is how the nodes look to a starved head-end. With 15,000 titles of seven tracks in 14 groups, on three cores, one run each:

| Version | Cores of three head-ends while the nodes were silent | Changes of owner |
|---|---|---|
| Before | 1.31 to 1.36 | 10 |
| The marker scan is bounded over all groups, not for each | 1.06 to 1.16 | 14 |
| And the damaged titles are not listed in each control round | 0.35 to 0.41 | 15 |

**Wrong guess:** that the marker scan was the cause. It was a sixth. Most went to listing every title of the unreadable groups four times a second, for metrics, of which two did not use the list. That
grows with the catalog: about 0.9 cores for each head-end at 30,000 titles (derived). So a head-end that was late with its polls gave itself enough work to stay late. The gauge is now computed less often the more titles it examines.

The changes of owner that remain are by design: when the nodes answer again, a head-end that reaches a group takes it from an owner that has reported it unreachable. I did not reproduce the
run with 105 itself; an attempt with busy loops failed during its setup.

A third cause needed no load. The first head-end to hear a group's nodes adopted it, and the others then took their shares: 6 changes in 13 groups, and some groups were read twice or thrice. An adoption now keeps a live owner, and no rebalance
runs while groups are missing.

## 100,000 titles as tracks

`python3 -m tools.benchmark.large_catalog /dev/shm` wipes etcd under three running head-ends. Each title has six video tracks and one audio track. A transaction now creates 126 records instead of 63, and the
discarded catalog is freed in slices; neither was measured by itself. All runs shared a host with a load average of 50 to 120.

| Titles, stand-in groups, cores | Restore | Head-end CPU time for each title | Changes of owner |
|---|---|---|---|
| 10,000, 12, three; before these changes | 11.5 s | 0.66 ms | 6 |
| 15,000, 14, three; three runs | 10.4, 16.8 and 14.5 s | 0.49 to 0.57 ms | 0 |
| 100,000, 124, all 32; one run, before the two bounds above | 82.6 s | 0.88 ms | 0 |

After the last, every title was equal, and none of 344 lookups and 17 ingests failed; the slowest lookup took 1.3 s. Sending the markers again took over three minutes. etcd had 402 MiB after the restore and 678 MiB a minute later, and a head-end 980 MiB.
Publishing the titles took 503 s. In one of the runs with 15,000, 313 attempts to publish failed and were repeated, while tests shared its cores.
