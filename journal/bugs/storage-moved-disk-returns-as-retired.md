# storage 16: A disk that was moved to another node and back was refused as retired

**Found by.** An independent model-run test of storage.

**Symptom.** The only complete disk of a slot was told to empty itself.

**Cause.** The old name of a moved disk got the same mark as an operator's retirement.

**Fix.** It gets `has_moved` too, and may register again. So may any disk that a group still needs, which covers the
records of 0.2.0.

**Cost.** One new field in the node's record.

**Tests.** `tests/reproductions/storage/moved_disk_returns_as_retired.py` fails on 0.2.0 and passed with the fix.
