# G13: after a pause, the only gateway applies the page's reports out of order

**Found by** an independent model-run test of the gateway.

**Symptom.** The viewer pauses and seeks from 20 s to 5 s while the gateway is stopped for 4 s. The stored position is 18 or
20 s in 13 of 20 tries, and stays so, because a paused page sends no more reports.

**Cause.** The page's reports wait on several connections, which different threads read. The last to run won. The page also
never repeated a failed `paused` report.

**Fix.** The page numbers its reports, and a playback keeps the report with the highest number: one that arrives late stores
that report again, so its answer still means that the position is durable. The page repeats its last report each second
while that fails with a transient error. [G2](gateway-late-report-overwrites-position.md) has the order across gateways.

**Rejected.** Sending one report at a time: the `stopped` report at `pagehide` cannot wait, and a timeout reopens the race.
Answering a late report with 409: a player can do nothing useful with that error.

**Cost.** None beyond G2's.

**Tests.** `tests/reproductions/gateway/page_reports_are_reordered.py`; `test_gateway_reports.py` forces the order;
`test_paused_page_repeats_a_failed_report` in `tests/browser/test_player_restarts.py`. All fail on 0.2.0.
