# streams 13: A full disk fails reads of positions

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Lookups and resumes got 503, and peers could not catch up from that node.

**Cause.** A read was an empty update, which rewrote a file with expired records.

**Fix.** Reads and scans write nothing. A failed write that only drops expired records is ignored. On a full disk, a
catch-up skips the records that the node has, and puts a bounded number of others in the log.

**Cost.** None.

**Test.** `tests/reproductions/streams/full_disks_fail_position_reads.py` fails on 0.2.0 and passed with the fix.
`PositionStoreTest.AFullDiskServesReadsScansAndRepeatedImportsOfFilesWithExpiredRecords` replaces the script that needs
32 minutes, which was not run.
