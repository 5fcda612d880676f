# W7: the dashboard counts no stalled viewer while the only gateway is down

**Found by** an independent model-run test of the player page.

**Symptom.** All viewers are frozen, and the count is 0.

**Cause.** Only a running gateway reports its players' stalls, and the status of a dead one was empty.

**Fix.** While no gateway is up, the last reported playbacks of each count as stalled. "Stalls in 1 min" still counts only
what players report after a gateway has returned.

**Cost.** Paused players count too during such an outage.

**Tests.** `test_playbacks_count_as_stalled_while_no_gateway_is_up` in `tests/integration/gateway/test_gateway_reports.py`.
