# storage 6: A copy of a spare's disk never exited, and later evicted the original

**Found by.** An independent model-run test of storage.

**Symptom.** The copy retried its registration for good, and took the slot with an empty disk during a pause of 4 s.

**Cause.** Only peers fenced a copy, and a spare has none. The head-end accepted it once the original was silent for 2
s.

**Fix.** A node without a group exits when it has been refused as a duplicate for 4 s. Since its supervisor restarts it,
the head-end also refuses a disk that claims a holder's id from another name or host without knowing the slot, until the
holder has been silent for longer than `spare_delay_s`.

**Cost.** A disk that is moved to another machine and has also lost `group.config` waits for that time. One new field in
the registration.

**Tests.** `tests/reproductions/storage/copy_of_spare_evicts_holder.py` fails on 0.2.0 and passed with the fix.
`AssignmentTest.ACopyOfASparesDiskNeverTakesTheSlotOfItsOriginal` restarts the copy during the pause.
