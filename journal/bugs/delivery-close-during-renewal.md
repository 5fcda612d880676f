# connectors-9: `Close()` during a renewal keeps the new reservation

**Found by** an independent model-run test of the library. After a lapsed pause, an unpause and a close, the stream counted as playing for 30 s, also toward `max_streams`.

**Cause.** A grant that arrived after `Close` was dropped, and only a session without a timeline flushed the connections that were not established yet.

**Fix.** The runtime keeps a running renewal's completion for 20 s, which opens and closes a session with its grant. Any session without a subscribed write quorum flushes its connections.

**Cost.** Those connections stay open for up to 4 s. The reservation still lasts 30 s if the caller destroys its head-end client or its runtime first.

**Tests.** `close_during_renewal_keeps_reservation.py` and `LapsedReservationTest.ACloseAtAnyStageOfTheRenewalEndsTheNewReservation`.
