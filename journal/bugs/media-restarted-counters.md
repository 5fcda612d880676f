# ingest-1: Complete HLS packages from ffmpeg -f segment are refused as truncated

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** Packages with restarted continuity counters were refused if they had open GOPs or a still picture.
The fix of L23 caused this.

**Cause.** The last frame was decoded without the segments before it, and one stream's gap counted as proof.

**Fix.** The check decodes from the start of the part. After a restarted counter, a gap in one stream gives a warning,
and only one in two streams a refusal.

**Cost.** None.

**Tests.** `complete_segments_are_refused.py`, which failed before this fix and passes with it;
`test_gaps_of_the_source_are_no_truncation`.
