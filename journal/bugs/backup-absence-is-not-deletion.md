# A backup took an absence for an operator's decision

**Found by** an independent test of `backup` and `restore` on the real programs. Each test below failed before its fix.

| Trigger | Effect | Fix |
|---|---|---|
| A group is abandoned, and the scheduled `backup --keep 1` runs before the restore | Its titles had left the listing, so the run deleted their only copies, and exited 0 | A title leaves the snapshot only if the head-end says that it was deleted (`is_deleted` of its rights). A lost one keeps its copy, and fails the run, which then deletes nothing |
| The same run on a partly restored cluster | The same. It was a documented limit | The run is refused, since its snapshot would also lack the positions. `--drop-missing` overrides both |
| A window is removed after the snapshot, and `restore` brings back another title | The expired window was set again, which closes the title | Without `--replace`, a title that the cluster has keeps its window, even one without bounds |
| A title's window changes, and its new version cannot be read | The snapshot had the earlier window | It has the previous object with the present settings |
| Two runs with `--keep` write to one bucket | The slower one added a snapshot whose object the faster one had deleted, and exited 0 | A run lists the objects again before its snapshot, and fails if one is gone. `--keep` deletes only what existed at the start of its run, and nothing if the last snapshot is incomplete |
| The disk is full | Every run failed, so `--keep` could never free space | `--prune-only`. Deleting after a failed run was rejected, since a failure may be the first sign of a loss |
| The location is typed as `s3:/films` | The backup went into a local directory | Refused |

A lock object in the bucket was rejected: a killed run would block the next one until a timeout. Without one, a run can still delete an object between another's
last listing and its snapshot. That needs a title that was replaced or deleted during the slower run. The next run repairs it.

**Tests.** `tests/integration/backup/test_library_backup.py`: `*abandoned_group`, `*partly_restored*`, `*live_cluster*`, `*failed_or_empty*`, `*pruning*` and `*concurrent*`.

**No fault was found** with a node's kill, a drain and a deletion during a backup, a drain during a restore, 13 odd title names, or a relay that resets connections at random. Nor with reordered, added or swapped disks, the loss of two machines in turn, or a rolling restart with Ctrl-C and a dying node, each with two viewers.
