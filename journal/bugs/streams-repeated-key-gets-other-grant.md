# accounts-6: A keyed admission gets another viewer's grant

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** A request for rendition 0 got a gateway's adaptive ticket.

**Cause.** The fix of streams 8 dropped the comparison, and returned the stored ticket.

**Fix.** A repetition that differs from the current viewer in link, rendition or adaptivity starts a new viewer, as a
resume does.

**Cost.** It evicts that other viewer.

**Test.** The tester's script `repeated_key_gets_other_viewers_grant.py` failed before the fix and passed with it.
