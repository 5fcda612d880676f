# ingest-7: A complete ASF file with large packets is refused as corrupt

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** Packets of 64 KiB were refused. The fix of M22 caused this.

**Cause.** Their padding counted as damage.

**Fix.** Only the start of each packet is checked.

**Cost.** None.

**Tests.** `padded_asf_is_refused.py`, which failed before this fix and passes with it.
