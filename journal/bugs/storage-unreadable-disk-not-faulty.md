# core-8: A shut-down file system beside a dead node did not count as faulty

**Found by.** An independent model-run test of the core, in this round.

**Symptom.** The group was `degraded`, and admitted viewers that got no frame.

**Cause.** A failed disk is suspected only while no other slot is, because it may still be readable.

**Fix.** The disk probe finds out whether it is, past the page cache. The head-end counts an unreadable disk as
suspected.

**Cost.** One new field in the node's report.

**Tests.** The tester's script `unreadable_disk_is_not_counted_as_faulty.py` failed before and passed with the fix.
`AssignmentTest.AnUnreadableDiskIsASecondFaultButAReadOnlyOneIsNot` is new.
