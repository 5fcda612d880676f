# One large account blocked every rebuild, report and backup

**Found by** an independent test with real amounts of data, by a model.

**How it showed.** A shared guest account had 180,000 streams. A spare stayed `rebuilding` for good, with nothing logged. Reports got 503, and backups had no positions.
The account's list of positions and its restore took quadratic time.

**Cause.** All copies of an account are in one bucket. A scan's cursor was a bucket, so a page had the whole file, which exceeded the 32 MiB of a message. Every read and write also handled that whole file.
The importer retried every failure in silence.

**Fix.** A cursor is the high 32 bits of a key, and a page ends at 1,000 records or 1 MiB of each source. The archive [splits large files](../archive-parts.md).
A copy that has failed for 15 s is logged, and `status` shows its cause for a node that is being rebuilt.

**Tests.** `LargeBucketTest`, `LargeDataTest.AnEmptyNodeCopiesALargeAccountAndAReportCountsIt` and `LargeDataTest.ANodeNamesThePeerWhosePositionsItCannotCopy`.
