# core-7: Nodes send units to a ticket that was revoked over an hour ago

**Found by** an independent model-run test of the core.

**Symptom.** Whole units arrived before the rejection.

**Cause.** The node read the archived fence only in the background.

**Fix.** A node that has no record in memory reads the archive before it sends media, unless the ticket is younger than
30 minutes and no recent file has its stream.

**Rejected or left.** Keeping revoked records in memory for a ticket's 12 hours would cost memory for each reload, and
miss stopped streams of a revoked account.

**Cost.** One disk read before such a connection's first unit.

**Test.** The tester's script `revoked_ticket_gets_units_after_an_hour.py` failed before the fix and passed with it.
Also `StreamServiceTest.AnArchivedRevocationFencesATicketBeforeAnyMediaIsSent`, which passed with the fix and were not
run on 0.2.0's logic.
