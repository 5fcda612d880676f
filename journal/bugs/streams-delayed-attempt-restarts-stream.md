# release-record-5: A delayed attempt of a resume or keyed admission restarts its closed stream

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** A paused head-end ran an attempt after its repetition had succeeded and that viewer had closed the stream. The stream became active, and `max_streams` revoked another viewer.

**Cause.** A repetition got a new reservation whenever the stream had none, which is right only if no viewer has used the first grant.

**Fix.** A repetition of a request fails with 409 if the stream has had a report since, and has stopped. `StreamApi` then resumes with a new sequence if its caller is still waiting.

**Not covered.** A record keeps one `admission_id`, so a keyed attempt that is delayed past a later call with the same key counts as a new call.

**Cost.** A backend that reuses a `client_id` and `sequence`, or an `admission_id`, to restart a stopped stream must send a new one.

**Tests.** `record/delayed_resume_revokes_other_viewer.py` failed before and passes. `StreamServiceTest.ADelayedAttemptDoesNotRestartAStreamThatHasPlayedAndStopped` covers both requests.
