# G3: An aborted start evicts the same player's retry

**Found by** an independent model-run test of the gateway.

**Symptom.** The only viewer got a final 403.

**Cause.** Both starts retried during an outage and finished in random order.

**Fix.** The gateway drops an aborted start before its admission. One that is already being retried sends its age, by
which the limit orders it before the reload. A resume is conditional on the epoch that the gateway has looked up, and an
aborted one does not try again after a conflict.

**Rejected or left.** Cancelling the retries would leave an attempt on a paused head-end without the sibling that marks
it as a duplicate.

**Cost.** An optional request field.

**Test.** `tests/reproductions/gateway/aborted_start_evicts_retry.py` fails on 0.2.0 and passed with the fix.
