# L5: An account's previous limit revokes streams within its current one

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** Streams admitted with `max_streams=4` were revoked while a group was down.

**Cause.** A repeated check kept the limit of its admission.

**Fix.** A check has no limit of its own. It takes that of the active stream that started last.

**Cost.** None.

**Test.** `tests/reproductions/leads/old_stream_limit_revokes_new_streams.py` fails on 0.2.0 and passed with the fix.
