# storage 9: A running old holder with a read-only disk was never used

**Found by.** An independent model-run test of storage.

**Symptom.** A title with one latent corrupt piece became unreadable when a spare replaced a read-only, intact disk.

**Cause.** An old disk could help only by taking the slot back, which a read-only one cannot.

**Fix.** Rebuilds and repairs read from former holders; see [storage 2](storage-reinstatement-discards-newer-titles.md).

**Cost.** As there.

**Tests.** `tests/reproductions/storage/read_only_old_holder_is_not_used.py` fails on 0.2.0 and passed with the fix. See
also `SlotRecoveryTest.AReadOnlyFormerHolderSuppliesWhatParityCannot`.
