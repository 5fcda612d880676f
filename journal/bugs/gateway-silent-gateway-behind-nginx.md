# G17: with the documented nginx configuration, a paused gateway's playbacks are not taken over

**Found by** an independent model-run test of the gateway.

**Symptom.** 11 of 20 players get nothing in 90 s.

**Cause.** nginx waited 60 s for a response, and a request that the player aborts earlier is no failure.

**Fix.** Before each request, nginx sends the chosen gateway a CORS preflight with a timeout of 2 s, and its workers share
the failures. A short `proxy_read_timeout` was rejected: a healthy gateway may delay a segment for 25 s, and one such
request would move all of its playbacks. `proxy_ignore_client_abort` was rejected, since the gateway needs to see aborted
reports.

**Cost.** One more short request between nginx and a gateway for each request. Operators must adopt the new configuration.

**Tests.** `tests/reproductions/gateway/silent_gateway_is_not_failed_over.py`.
