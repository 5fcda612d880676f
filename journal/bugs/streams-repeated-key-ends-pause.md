# release-record-2: A repeated `idempotency_key` ends the reservation of a paused viewer

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** The backend repeated an admission while its viewer was paused, and nobody used that grant. 30 s later the reservation ended, so the unpause could be refused.

**Cause.** The repetition gives the stream a new epoch, which disconnects the viewer. A paused viewer renews its ticket only at its unpause, and the owner had cleared the pause.

**Fix.** A stream with several holders keeps its pause without a connection, as a gateway's does.

**Cost.** If such a viewer crashes while paused, its capacity stays reserved for up to 30 minutes.

**Tests.** A script on real processes failed before and passed, but had to allow 20 s instead of 3 s for the unpause on a loaded host. `RepeatedKeyTest` replaces it in the simulator,
with 3 s and no stall beyond the buffer. `StreamServiceTest.RepeatedKeysKeepThePauseOfAViewerThatTheyDisconnect`.
