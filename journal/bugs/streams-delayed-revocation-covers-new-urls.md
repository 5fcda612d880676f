# streams 14: A delayed revocation covers later URLs and streams (also history 4)

**Found by** an independent model-run test of streams and accounts.

**Symptom.** New playbacks got 403 when a paused head-end woke.

**Cause.** The revocation took its time from the clock at execution.

**Fix.** The CLI first asks for `revocation-time` and sends that in every attempt. A head-end also drops a request
without it if the client has closed the connection.

**Cost.** One more request for the CLI.

**Test.** `tests/reproductions/streams/paused_headend_revokes_new_url.py` fails on 0.2.0 and passed with the fix. Also
`AccountTest.ARepeatedRevocationWithTheSameTimeSparesLaterLinks`, which passed with the fix and were not run on 0.2.0's
logic.
