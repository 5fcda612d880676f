# G10: the page offers "resume at 1:22" and starts at 0:00 after the stream was revoked

**Found by** an independent model-run test of the gateway.

**Symptom.** After `max_streams` has revoked a stream, its title starts at 0:00, which also replaces the account's position.

**Cause.** The resume of a revoked stream is a 404, on which the page started a new stream at 0.

**Fix.** With `replaces_revoked_stream`, which the page sends, the gateway admits a new stream at the revoked one's
position, if the link is valid. Doing so for every resume was rejected: 0.2.0 documents the 404, and a backend may rely on
it.

**Cost.** A new request field.

**Tests.** `tests/reproductions/gateway/page_restarts_revoked_title.py`.
