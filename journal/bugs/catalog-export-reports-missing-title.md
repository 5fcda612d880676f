# An export that a replacement overtakes reports that the title does not exist

**Found by** seed 922 of `stripecast-simulate --rollbacks`.

**Symptom.** `kNotFound` for a title that always existed.

**Cause.** The export passed on a node's code for the erased replica.

**Fix.** That failure is `kUnavailable`, and its message names the replacement or deletion.

**Cost.** None.

**Test.** That seed failed without the fix and passed with it.
