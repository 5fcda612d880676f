# storage 3: Write errors on a spare completed its rebuild

**Found by.** An independent model-run test of storage.

**Symptom.** After 3 s of failed writes, the group was `full` with no title on the slot, and a granted maintenance made
every title unreadable.

**Cause.** A local write error had the code of lost data, and a job counted as lost until it was finished, even while it
made progress.

**Fix.** `ClassifyWriteResult` gives every failed write, sync or rename of a replica file a code of its own. A job stops
counting as lost when any source turns out to have its replica. After that, and after each change of holders or
suspicion, the other losses count as unverified until they have been tried again.

**Cost.** A group with lost titles shows `rebuilding` for up to 4 s after such a change.

**Tests.** `tests/reproductions/storage/write_errors_complete_rebuild.py` fails on 0.2.0 and passed with the fix.
`stripecast-simulate --disks` fails writes during rebuilds, and
`SlotRecoveryTest.TitlesThatBecomeRecoverableAgainAreRebuiltBeforeTheGroupIsFull` covers the variant without write
errors.
