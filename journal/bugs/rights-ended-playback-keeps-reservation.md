# A playback that had ended got another viewer revoked

**Found by** an independent test of accounts, by a model.

**How it showed.** A paused rental passed its `end_unix_s`, and its `stopped` report got 401. It stayed `paused` for 30 minutes, so with `max_streams=2` the account's next start revoked its only other viewer.

**Cause.** The owner released reservations at the end of a title's window, but not at a viewer's own end.

**Fix.** Each round of `RightsEnforcer` releases them. A round comes once a second and a revocation is final, so the check of `max_streams` also omits streams whose end, window or title revocation has passed.

**Tests.** `RightsTest.AViewersEndFreesItsReservation*` and `AStreamDisplacesNoViewer*`.
