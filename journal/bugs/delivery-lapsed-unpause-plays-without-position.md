# players-3: An unpause after a lapsed reservation plays units that no node stores

**Found by** an independent model-run test of players. With the head-end down, the viewer played its buffer, and a resume started two units earlier.

**Cause.** `Unpause` started the clock at once, although the nodes reject the viewer until its ticket is renewed.

**Fix.** `RequestUnpause` reconnects, and playback continues when a write quorum has accepted the new ticket.

An independent model-run test broke the first version, which took suspended connections for the lapse. A pause during the renewal left them suspended, so the next unpause waited for a
subscription that had already happened; and a quick pause and unpause found them resumed, and played. The lapse is now remembered until a quorum accepts a ticket.

**Cost.** Such an unpause waits for its admission, instead of playing up to 6 s and then stalling.

**Tests.** `lapsed_unpause_plays_without_position.py`, `second_unpause_after_lapse_hangs.py`, `repeated_lapsed_unpause_loses_position.py` and `LapsedReservationTest`.
