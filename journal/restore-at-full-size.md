# A restore at full size

**Question.** Does a library of 9,000 titles, 1,000,000 positions and 100,000 revocations restore whole on hard disks, and does its cost grow faster than its size?

One run of each size, on one 32-core host whose load average was about 80 from other work. The source had two groups of three nodes. The target had six groups of eight with TLS, and a
preloaded library added 8 ms to each sync. The titles had about 1 kB each, the positions were up to 30 days old, and both commands had `--jobs 16`. The scan still paged by buckets.

| | A tenth | Full size |
|---|---|---|
| First backup | 13 s | 104 s |
| Unchanged backup | 16 s | 66 s |
| Restore | 201 s | 444 s |
| Backup of the restored cluster | 53 s | 193 s |
| Peak memory of a command | At most 199 MiB | At most 609 MiB |
| Peak memory of the head-end, and of a node, in the restore | 52 and 34 MiB | 74 and 65 MiB |

The commands' memory is an upper bound: `wait4` also counts the test script from which they were forked, and all four at full size showed the same value.

At both sizes the restore exited 0, and a backup of the result had the same counts. Thirty sampled accounts had their five positions, and a restored film played byte for byte while one node of each group was killed.

A tenth costs almost half as much. By counting, not by measurement, the cause is the archive: both sizes touch nearly all of a node's 4,096 files, once for the records and once for the shards' copies,
and a node replaces and syncs them one at a time. At two syncs for each file, that is 131 s.
