# streams 15: A brief stop escapes the limit

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Two playbacks ran with `max_streams=1`.

**Cause.** Only a new reservation started a check.

**Fix.** Every grant starts one.

**Cost.** More checks, which share rounds.

**Test.** `tests/reproductions/streams/brief_stop_escapes_stream_limit.py` fails on 0.2.0 and passed with the fix.
