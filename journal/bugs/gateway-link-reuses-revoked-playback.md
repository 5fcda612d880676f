# A link got 403 for the revocation of an unused playback

**Found by** an independent test of the clients, by a model.

**Symptom.** Within a second after `revoke-streams`, a start through a link with `max_streams` got the final status 403.

**Cause.** Such a link reuses a playback that no player has used, and passed that playback's error on.

**Fix.** It admits a new stream instead, which checks the link's own rights.

**Test.** `test_link_starts_a_new_playback_in_place_of_a_revoked_one`.
