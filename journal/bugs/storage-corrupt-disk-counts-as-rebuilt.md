# storage 1: A disk that was replaced for corruption counted as rebuilt

**Found by.** An independent model-run test of storage.

**Symptom.** A node whose reads failed was replaced, later got its slot back, and completed the rebuild in 0.5 s with
its corrupt files. The next failure destroyed every title that no viewer had read.

**Cause.** Two file names stood for a rebuilt replica, also under a new epoch, and known damage was only in memory.

**Fix.** While its slot has `needs_rebuild`, a node scrubs and repairs every file that it already had, and reports
`has_unverified_data` until then. A failed read creates an `.unverified` flag file, which survives a restart. The
head-end shows such a slot as `rebuilding`, and neither completes the rebuild nor releases a former holder. A disk with
flags is reinstated only after a second failure, and is the last choice among spares. A cluster in which the bug has
already happened is healed by `stripecast verify`.

**Rejected approaches.** Counting an unverified slot as faulty would have refused all viewers for the hours of a
verification whenever the group falls back on an old disk. Erasing inherited files would discard pieces that may be the
only copy.

**Cost.** A reinstated node reads its whole share before the group is `full`, and again if it restarts meanwhile. It
serves and admits throughout. One new empty file kind, which 0.2.0 ignores.

**Tests.** `tests/reproductions/storage/corrupt_disk_counts_as_rebuilt.py` fails on 0.2.0 and passed with the fix. So
did its `--restart` trigger. `stripecast-simulate --disks` compares every slot with the ingest at each first report of
`full`; `check_mutations.py` restores the old logic for it.
