# streams 8: An identical admission gets 409 after a resume on the gateway

**Found by** an independent model-run test of streams and accounts.

**Symptom.** "idempotency_key collides".

**Cause.** The check compared fields that a resume changes.

**Fix.** It compares the account and the title. A repetition that starts a new viewer applies its own rendition and
options.

**Cost.** None.

**Test.** `tests/reproductions/streams/idempotency_key_collides_after_resume.py` fails on 0.2.0 and passed with the fix.
