# Open: A retried playlist costs a playback its reservation

**Found by** an independent model-run test of the takeover that accepts a ticket without a lower rendition.

**Symptom.** The lower rendition's group was down, the gateway had restarted, and the healthy group was full and refused about 500 admissions a second. Of 10 playbacks that retried
their master playlist, 3 and 5 got 503 for their high video; none did without the retries. Before that takeover was accepted, none of them played at all.

**Cause.** Every 5 s, a request for the missing rendition starts a takeover with `needs_new_replicas`. `StreamCoordinator::GrantStream` releases the whole reservation before it reserves
again, so the stream competes with new ones. By reading, that also clears its pause.

**Not attempted.** The new reservation would have to replace the old one only once it has succeeded. Omitting `needs_new_replicas` instead would keep a playback from a rendition's other replica.

**Tests.** `StreamServiceTest.ExpectedFailureATakeoverForOtherReplicasKeepsItsReservationWhileNewStreamsAreRefused`, and `histories/slow/playlist_retry_loses_reservation.py` by hand.
