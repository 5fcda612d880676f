# clients-11: `HEAD` gets 200 for a revoked playback

**Found by** an independent model-run test of the clients.

**Symptom.** A link, or a playback that this gateway has not opened, answers every `HEAD` with 200.

**Cause.** `HEAD` must reserve nothing, so it was answered before any check.

**Fix.** It checks the link, or looks the stream up. It still cannot tell whether a closed playback has the requested file.

**Cost.** One call to a head-end for such a request.

**Tests.** `tests/reproductions/clients/head_ignores_revocation.py`.
