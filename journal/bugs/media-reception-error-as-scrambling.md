# ingest-10: One packet with a reception error makes a clear recording "encrypted or scrambled"

**Found by.** An independent model-run test of the media fixes.

**How it showed.** One flipped bit refused a recording. The fix of L22 caused this.

**Cause.** `transport_error_indicator` was ignored.

**Fix.** The scrambling bits of such a packet do not count.

**Cost.** None.

**Tests.** `reception_error_is_taken_for_scrambling.py`, which failed before this fix and passes with it.
