# An idle gateway refused posters and downloads, and two downloads starved every poster

**Found by** a review of the design, by a model.

**Symptom.** After 20 short playbacks, an idle gateway answered 503 for a poster and a download. Beside two downloads, it did so for every poster.

**Cause.** Spare capacity was an end time with two rules. Playbacks and downloads charged first and waited afterwards, also for the bursts of their starts, so the debt had no bound, and it stayed at the low rate of a full gateway. Posters and CDN misses waited for a moment without debt.

**Fix.** All of them take turns in one `TransferQueue`, and are charged when they start. The debt is at most one transfer, and is kept in bytes. The bursts of starts are no longer charged to it.

**Test.** `ExcessLimiterTest.PlaybacksThatHaveLeftAFullGatewayLeaveNoDebt` and `TransferQueueTest.AShortTransferPassesWaitingDownloads`.
