# streams 17: An idle cluster refuses a playback for as long as it retries

**Found by** an independent model-run test of streams and accounts.

**Symptom.** 503 through 50 s of retries.

**Cause.** A secondary reservation had lapsed, and each takeover renewed the primary one with the same replicas.

**Fix.** The pause now keeps both (streams 4). After a grant that lacks a rendition, the gateway also asks once for
`needs_new_replicas`, which admits the stream anew, or gives 404 if its version was replaced.

**Cost.** An optional request field.

**Test.** `tests/reproductions/streams/retries_keep_playback_refused.py` fails on 0.2.0 and passed with the fix. With
streams 4 fixed it no longer reaches `needs_new_replicas`, which has no test of its own.
