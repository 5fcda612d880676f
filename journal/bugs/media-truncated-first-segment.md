# ingest-3: A truncated MPEG-TS segment is still saved with a hole

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** A first segment with only tables, and a cut between frames with restarted counters, were saved.

**Cause.** A boundary was checked only after a frame, and a restarted counter excused every gap.

**Fix.** A segment without frames is refused, as is a gap in two streams. Boundaries are judged after the whole part is
read, when the frame interval is known.

**Cost.** None.

**Tests.** `truncated_segment_is_still_accepted.py`, which failed before this fix and passes with it.
