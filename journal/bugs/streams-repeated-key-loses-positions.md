# streams 7: The positions of a viewer that repeats an idempotency key are dropped

**Found by** an independent model-run test of streams and accounts.

**Symptom.** A resume started where the first viewer had ended.

**Cause.** The second viewer got the same epoch and numbered its reports from 0.

**Fix.** A repetition with another `admission_id`, or none, gets a new epoch once the stream has reports. It is a
takeover, not a resume, so the earlier process is not evicted: it renews, and gets an epoch of its own.

**Rejected or left.** The first fix put an offset for the generation in the ticket. An independent model-run test and a
simulator seed showed that it lost positions: a renewed ticket reaches only the nodes that the viewer reconnects to
(accounts-3), and a second process outranked the first for good (accounts-9). A new process that starts from a renewal
must set `is_takeover`.

**Cost.** A delayed repetition without an `admission_id` makes the viewer reconnect.

**Test.** `tests/reproductions/streams/repeated_admission_loses_position.py` fails on 0.2.0 and passed with the fix.
Also `StreamServiceTest.EachProcessOfARepeatedKeyStoresItsPositions`, which passed with the fix and were not run on
0.2.0's logic.
