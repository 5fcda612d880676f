# A backup took what it could not see for deleted

**Found by** independent tests of the operator's tools and of sizes, and a review, by models. Each case deleted or omitted the only copy of something, and most exited 0.

| Trigger | Cause | Fix |
|---|---|---|
| The last snapshot is unreadable while `backup --keep 1` runs on an empty cluster | Any read error was a warning, and without a previous snapshot no guard applied | The run fails before it writes. Only a snapshot that is known to be damaged can be ignored, with `--drop-missing` |
| A title was deleted and saved again, and its new group is lost together with etcd | The first version's tombstone answered "deleted" | A deletion counts only if it has the saved title id and at least the saved version |
| A backup runs after a loss of positions, or before the last step of a restore | Positions and revocations were read from the cluster alone | A snapshot keeps those of the previous one that the cluster lacks, until they expire or their film is deleted |
| A stream moves from an unread group into one that has been read | A page had only the records that its group held | A page has the pointers too, which have the state at the move. The client merges the records of a stream, so `position_count` counts streams |
| `restore` directly after `groups abandon` | The group's titles were listed until their records were erased, and not as damaged | They count as damaged. `restore` lists the damaged titles before all titles, so that one which is erased in between is in neither or both |
| Another run prunes between a run's last listing and its snapshot | A bucket has no lock | Each run lists again after its snapshot, and withdraws that if another has appeared. A run that has added no snapshot deletes no object that no snapshot lists |
| A film is deleted and ingested again between the reads of titles and positions (by reading) | Positions were matched by title id | A page has the title's `first_version`, and the client omits the later film's streams |

**Options that were rejected.** Refusing every backup of a cluster that lacks a saved stream would stop all backups after one abandonment. Reading the
account shards instead of the pointers would triple the scan, and their copies of playing streams are older. A lock object needs a timeout after a kill.

**What remains.** A run that starts during another's pruning of a bucket, finds a title that has returned to the content of a pruned snapshot, and finishes before that
object is deleted, still names a missing object. The next run copies it again.

**Tests.** `tests/integration/backup/test_backup_retention.py`, whose proxies force the order of the move and of the two runs, and `test_restore_limits.py` for the abandonment.
