# streams 1: A paused head-end's repeated admission revokes the real viewer (also G15)

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Players ended with "revoked", and the positions listed a stream that never played.

**Cause.** The delayed attempt created the account's newest stream.

**Fix.** Each attempt of an admission carries one `admission_id`, from the client or else from the first head-end. Lists
and the limit drop a stream without a viewer if another with its id has had one, also a recently archived one, and
otherwise count them as one.

**Rejected or left.** An idempotency key in every request would make each admission depend on the title's home group.

**Cost.** 9 bytes in each record of an account's stream. The spare stream keeps its reservation for 30 s. A backend that
repeats a request without the id or a key still counts twice.

**Test.** `tests/reproductions/streams/paused_headend_revokes_new_viewer.py` fails on 0.2.0 and passed with the fix.
Also `AccountTest.ADelayedAttemptOfAnAdmissionRevokesNoViewer`, which passed with the fix and were not run on 0.2.0's
logic.
