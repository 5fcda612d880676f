# L12: A manifest with another replica's content was never repaired

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** `verify` failed without a damaged piece, and the title was unreadable after one failure.

**Cause.** Only the file's checksums decided whether it was damaged.

**Fix.** `ReplicaStore::ReadManifest` also compares the replica id, and the SHA-256 with the commit marker.

**Cost.** One SHA-256 for each manifest that is loaded.

**Tests.** `tests/reproductions/leads/foreign_manifest_is_never_repaired.py` fails on 0.2.0 and passed with the fix.
