# streams 2: A resume applies the limit of the stream's first admission (also G5)

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Viewers within their limit were revoked, and others exceeded theirs.

**Cause.** A resume had no field for the limit.

**Fix.** A resume takes the `max_streams` and the link that it presents. The gateway always sends both.

**Cost.** New optional request fields.

**Test.** `tests/reproductions/streams/resume_ignores_link_stream_limit.py`,
`tests/reproductions/gateway/resume_ignores_link_stream_limit.py` fail on 0.2.0 and passed with the fix.
