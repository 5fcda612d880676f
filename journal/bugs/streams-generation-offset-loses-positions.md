# accounts-3 and accounts-9: The first fix of streams 7 lost positions

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** A resume started at an old position after a renewal, or after a second process had used the key.

**Cause.** Reports with a ticket's generation offset outranked later ones without it.

**Fix.** The offset is gone; see streams 7.

**Cost.** None.

**Test.** The tester's scripts `renewal_makes_stale_position_win.py` and `second_keyed_viewer_drops_positions.py` failed
before the fix and passed with it. Also `StreamServiceTest.AReportWithARenewedTicketOutranksNoLaterOneWithTheOldTicket`,
which passed with the fix and were not run on 0.2.0's logic.
