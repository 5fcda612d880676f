# ingest-9: A gap of over 10 s in one track puts the rest of the film out of sync

**Found by.** An independent model-run test of the media fixes.

**How it showed.** A still picture of 16 s in a separate playlist, or 14 s without audio in MPEG-PS, was removed from
that track alone. The common rule for discontinuities caused this.

**Cause.** A step over 10 s counted as a discontinuity unless another track of the same file had already reached that
time.

**Fix.** A jump ahead keeps its offset if any track fills it, also later in the file. In a package, a step within the
declared duration is always a gap. MPEG-PS keeps gaps of up to 10 min.

**Cost.** None.

**Tests.** `long_gap_desynchronizes_tracks.py`, which failed before this fix and passes with it;
`KeepsGapsThatAreWrittenAheadOfTheOtherTrack`.
