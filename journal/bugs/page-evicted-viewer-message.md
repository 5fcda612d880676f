# W5: a viewer evicted by `max_streams` is told to ask for a new link

**Found by** an independent model-run test of the player page.

**Symptom.** The page says that the access was revoked, although the link works.

**Cause.** Every 403 had one message.

**Fix.** A revoked stream has its own message, which names both causes and offers to try again. A revoked link keeps the
old one.

**Cost.** None.

**Tests.** `test_page_of_a_revoked_stream_does_not_ask_for_a_new_link` in `tests/browser/test_player_restarts.py`.
