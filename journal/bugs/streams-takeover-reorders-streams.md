# streams 6: Closing an old tab replaces the account's position (also G14)

**Found by** an independent model-run test of streams and accounts.

**Symptom.** The list had the old stream, and the limit revoked the newer one.

**Cause.** Streams were ordered by `resume_epoch`, which every takeover raises.

**Fix.** They are ordered by `start_epoch`, which only a start or a resume sets.

**Cost.** 10 bytes in each record.

**Test.** `tests/reproductions/streams/closing_old_tab_replaces_position.py`,
`tests/reproductions/streams/takeover_reorders_stream_limit.py` fail on 0.2.0 and passed with the fix.
