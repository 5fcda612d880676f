# connectors-4: After a lapsed pause, a seek that stays paused never completes

**Found by** an independent model-run test of the library. A `StreamSession` got no unit, `OnReadyToPlay` or `OnPositionDurable`, and the old position stayed stored.

**Cause.** A session whose reservation had lapsed reconnected only when its state was no longer paused.

**Fix.** A seek or a durable position ends the suspension, and a rejection begins none while the caller waits for either.

**Cost.** Such a seek takes a new reservation, as that of `Viewer` does.

**Test.** `paused_seek_after_lapse_never_completes.py`.
