# players-3: An unpause after a lapsed reservation plays units that no node stores

**Found by** an independent model-run test of players. With the head-end down, the viewer played its buffer, and a resume started two units earlier.

**Cause.** `Unpause` started the clock at once, although the nodes reject the viewer until its ticket is renewed.

**Fix.** `RequestUnpause` reconnects, and playback continues when a write quorum has accepted the new ticket.

**Cost.** Such an unpause waits for its admission, instead of playing up to 6 s and then stalling.

**Tests.** `lapsed_unpause_plays_without_position.py` and `LapsedReservationTest`.
