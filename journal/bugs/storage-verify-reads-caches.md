# storage 7: `verify` passed data that was not on the disk

**Found by.** An independent model-run test of storage.

**Symptom.** `verify` said OK for a removed file, and for blocks that were zeroed on the device. The next failure lost
the title.

**Cause.** Scrubs read through a cached descriptor and the page cache.

**Fix.** A scrub first drops the descriptor and the pages of each layer file and of the manifest (`Disk::EvictFile`). A
repair also syncs the name of a file that it has recreated.

**Rejected approaches.** `O_DIRECT` would leave the cache alone, but needs aligned buffers and a fallback for file
systems without it.

**Cost.** Viewers of a title read from the device until its scrub has refilled the page cache, once in each scrub
interval.

**Tests.** `tests/reproductions/storage/verify_misses_lost_data.py` fails on 0.2.0 and passed with the fix. So did its
`--overwrite` trigger.
