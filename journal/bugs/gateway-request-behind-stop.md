# A request behind a `stopped` report has no deadline, and the report can get 409

**Found by.** A reading of the gateway, and the script that was written for it.

**How it showed.** If the nodes fell silent after the takeover for a `stopped` report, that report got 409, which means
that it is outdated. A wait without an end was not reproduced: silent nodes end the ticket after 10 s.

**Cause.** `waiters_after_stop_` had no deadline, and an internal error code that asks for a repetition reached a report
that is not repeated.

**Fix.** Those requests fail 25 s after their arrival, also if they then wait for a takeover. A stop whose report has
timed out is closed. The report gets 503.

**Cost.** None.

**Tests.** `gateway/request_waits_behind_stop_report.py` shows the 409 before the fix. `RequestBehindStopTest` reaches the deadline on a simulated clock, and fails without it. It also showed that a request could
begin a takeover at its deadline and fail a second later, so that deadline is now checked first.
