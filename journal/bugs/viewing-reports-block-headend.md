# Viewing reports blocked or exhausted a head-end

**Found by** two independent tests, of real amounts of data and of the control plane, by models.

**How it showed.** Totals by day for 9,000 titles blocked the event loop for 5 s, and the head-end lost its groups. Forty reports a second on single accounts grew it to 1 GiB, and resumes failed.

**Cause.** All 270,000 rows were built, sorted as JSON values and serialized in one step. Reports bypassed the load shedder, any number ran at once, and each scanned all records, also for one account.

**Fix.** A worker thread sorts the keys and formats one row at a time. A report on one account reads only that account's bucket. Four of those and two full scans run at once, the others wait,
and more than 64 in all are refused with 503 and `Retry-After`. The shedder alone would not do: it stops counting a request after 1 s.

`viewings list` keeps each row as text until it has sorted them, not as a JSON value.

**Tests.** `ViewingRoutesTest.ExcessReportsAreRefusedWhileEarlierOnesWait` and `AReportOnOneAccountHasOnlyItsStreams`. No test times the loop.
At forty reports a second, the head-end now stays at 38 MiB, and no resume fails.
