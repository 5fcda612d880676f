# clients-7: a paused playback whose session awaits a renewal is served after its revocation

**Found by** an independent model-run test of the clients.

**Symptom.** After an outage of two nodes during a pause, a revoked playback still gets playlists and read-ahead segments.

**Cause.** A session ignored `permission_denied` while a renewal was running, and a gateway defers a renewal for as long as
its player is idle. The session did so because a node also answered `permission_denied` when the same viewer's later ticket
replaced a connection, which could give an old gateway a final 403 too.

**Fix.** A node that sees only a later ticket answers `failed_precondition`. `permission_denied` therefore always comes
from the stream's record, and always ends the session. G4's periodic lookup alone would have left 3 s, or any time without
a head-end.

**Cost.** None.

**Tests.** `tests/reproductions/clients/pending_renewal_ignores_revocation.py`.
