# storage 10: A node that lost its `replicas` directory stayed `active`

**Found by.** An independent model-run test of storage.

**Symptom.** `verify` and every ingest failed indefinitely in a `full` group.

**Cause.** Only a start created the directory, and a repair that kept failing was reported nowhere.

**Fix.** `FileChecker` notices the missing directory, creates it if the disk still has its identity, so never below an
unmounted disk, and has every replica repaired. The node is `rebuilding` until then.

**Cost.** See [L11](storage-truncated-files-count-as-complete.md).

**Tests.** `tests/reproductions/storage/lost_replica_directory_stays_active.py` fails on 0.2.0 and passed with the fix.
