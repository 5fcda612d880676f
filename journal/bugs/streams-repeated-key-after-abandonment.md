# release-record-3: After an abandonment, a repeated `idempotency_key` resets a position that a healthy group keeps

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** The title's first group was abandoned after the title and the stream had moved. A repeated admission then started at 0 s, and so did later resumes.

**Cause.** The pointer to the stream was lost with its home group. A resume then searches the other groups, but an admission took the key for a new one.

**Fix.** An admission searches too if the home group was abandoned, or if its pointer leads to an abandoned group. It starts a new stream only after a complete search.

**Cost.** For a title whose first group was abandoned, an admission with a new key reads from every group, and fails with `unavailable` while one is. An abandonment by
0.2.0 left no mark, so it causes no search.

**Test.** `record/repeated_key_after_abandonment_resets_position.py` failed before and passes.
