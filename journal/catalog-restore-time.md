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

**Open.** In the minute after that restore of 35 s, 56 of 600 lookups and all 12 ingests failed, and owners changed 105 times. A whole CI run had started on the same cores, at a load average of
over 70. The run of 29 s, without that load, had no failed lookup and no such change. It was not repeated, so the load is a likely cause and no proven one. A second suspect is the scan of 1,024 titles, which is
reached only while a node looks dead. At about 1,000 titles a second, 100,000 would take 100 s; that size was not run.
