# clients-4: `OnReadyToPlay` never comes if a `StreamSession` reports a pause after `Seek`

**Found by** an independent model-run test of the clients.

**Cause.** Any state but a stall ended the wait for the event.

**Fix.** A pause keeps the wait.

**Cost.** None.

**Test.** `paused_session_never_becomes_ready.py`.
