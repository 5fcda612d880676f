# L6: An owner's pause turns one admission into two streams

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** `max_streams` revoked a viewer within the limit.

**Cause.** The reservation that timed out still succeeded, beside that on the next replica.

**Fix.** Each attempt of an admission carries one `admission_id`, from the client or else from the first head-end. Lists
and the limit drop a stream without a viewer if another with its id has had one, also a recently archived one, and
otherwise count them as one.

**Cost.** As for streams 1.

**Test.** `tests/reproductions/leads/timed_out_reservation_revokes_viewer.py` fails on 0.2.0 and passed with the fix.
