# storage 15: An ingest waited 300 s for a hung disk

**Found by.** An independent model-run test of storage.

**Symptom.** It still waited long after a spare had rebuilt the slot.

**Cause.** The node never answered a request whose write hung.

**Fix.** A node fails every request to its slot that is still pending after its disk has failed or it has lost the slot.
That also ends copies, mirror builds and `verify`.

**Cost.** None.

**Tests.** `tests/reproductions/storage/hung_disk_blocks_ingest.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.AnIngestDoesNotWaitForAHungDisk` uses the simulated clock.
