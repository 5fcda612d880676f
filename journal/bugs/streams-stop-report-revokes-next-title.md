# G6: A repeated stop revokes the next episode

**Found by** an independent model-run test of the gateway.

**Symptom.** The account's only playing stream got 403.

**Cause.** The report admitted the finished stream again, as the account's newest.

**Fix.** A takeover keeps the stream's start. One for a `stopped` report has `is_stopping`, which the limit does not
count. The gateway serves nothing else on that ticket, and closes it when the position is stored.

**Cost.** Such a report still has a reservation for a few milliseconds, because only a viewer's connection stores a
position.

**Test.** `tests/reproductions/gateway/stop_report_revokes_next_title.py` fails on 0.2.0 and passed with the fix. Also
`AccountTest.ARenewalThatOnlyStopsCountsTowardNoLimit`, which passed with the fix and were not run on 0.2.0's logic.
