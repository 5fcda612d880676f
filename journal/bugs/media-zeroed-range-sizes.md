# ingest-4: MPEG-PS and ASF with 16 KiB of zeros are still saved

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** A few frames were missing without a warning.

**Cause.** The allowance for a Video CD's empty sectors covered that size, and ASF had only a search for aligned blocks.

**Fix.** The allowance needs packs at multiples of the sector size. ASF packets are followed one by one. The other
formats are searched in blocks of 4 KiB, and VP8, VP9, AV1 and MPEG frames for 2 KiB of inner zeros.

**Cost.** None.

**Tests.** `zeroed_range_is_still_accepted.py`, which failed before this fix and passes with it.
