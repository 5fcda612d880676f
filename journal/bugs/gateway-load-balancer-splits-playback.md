# G18: with the documented nginx configuration, admitted playbacks are refused at their first request

**Found by** an independent model-run test of the gateway.

**Symptom.** Near capacity, 19 of 462 admitted playbacks get 503 for their first segment.

**Cause.** nginx hashed the whole token, and a playback's differs from its link's, so half of all playbacks began with a
takeover by a gateway that might be full.

**Fix.** A playback's token begins with the link's id, at the offset where the link's token has it, and nginx hashes those
ten characters. A new path segment was rejected, because it would change the documented routes.

**Cost.** A playback's token is 12 characters longer. All playbacks of one link go to one gateway.

**Tests.** `tests/reproductions/gateway/load_balancer_refuses_admitted_playback.py`.
