# storage 11: A repair could not use the disk's reserve

**Found by.** An independent model-run test of storage.

**Symptom.** A truncated file stayed damaged although the reserve had room for it.

**Cause.** Repairs wrote through the function that keeps new data out of the reserve.

**Fix.** They use `ReplicaDirectory::RepairFile`, which only the file system limits.

**Cost.** None.

**Tests.** `tests/reproductions/storage/repair_refused_in_disk_reserve.py` fails on 0.2.0 and passed with the fix.
