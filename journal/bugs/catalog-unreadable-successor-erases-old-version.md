# commands-2: A failed replacement erases the old version when a part of its group returns

**Found by** an independent model-run test of this release's fixes.

**Symptom.** Three to six returning nodes stored the new version's marker, and the old version was erased although the
new one was unreadable.

**Cause.** The withdrawal waited only for a write quorum of the successor's markers.

**Fix.** It also waits until the new version is readable, and so does the acknowledgement.

**Cost.** A replacement is `unavailable` while two slots of its group are faulty, and the old version's files stay
meanwhile.

**Test.** `AbandonmentTest.KeepsTheVersionBeforeAReplacementThatNeverBecameReadable`.
`partial_return_erases_old_version.py` passed with the fix.
