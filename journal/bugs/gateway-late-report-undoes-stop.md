# playback-3: a delayed numbered report undoes `stopped`

**Found by** an independent model-run test of the fix of G2.

**Symptom.** A `paused` report that arrives a second after the acknowledged `stopped` admits the stream again, and
`max_streams` then revokes it.

**Cause.** Only the position had a version. The gateway forgets a closed playback, so the late report began a takeover.

**Fix.** A takeover for a numbered report carries its sequence, and the owner refuses it with 409 if the stream has a later
report. Keeping closed playbacks in the gateway was rejected, because the report may reach another gateway.

**Cost.** None.

**Tests.** `tests/reproductions/playback/late_report_undoes_stop.py`;
`test_report_with_a_lower_sequence_changes_nothing_on_any_gateway`.
