# G4: an evicted gateway keeps the playback, and serves it after its revocation

**Found by** an independent model-run test of the gateway.

**Symptom.** 20 s after a takeover and a revocation, the first gateway still counts the playback and serves its playlists
and cached units.

**Cause.** A session with a paused schedule suspended itself when it was fenced, and told nobody. A gateway's schedule is
paused whenever its player is not downloading. In that state, `playing` reports were also acknowledged without being stored.

**Fix.** A gateway's sessions do not suspend. The playback looks its stream up, every 3 s until it has an answer that ends
the wait, and disconnects if it is fenced. While it needs a renewal, every report waits for a quorum.

**Cost.** One lookup every 3 s for an idle playback that awaits a renewal.

**Tests.** `tests/reproductions/gateway/evicted_gateway_keeps_playback.py`.
