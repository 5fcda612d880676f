# M5: A package with an empty segment file is saved with a hole

**Found by.** An independent model-run test of media.

**How it showed.** HLS and DASH packages with a segment of 0 bytes were saved with 250 of 300 frames.

**Cause.** Only the existence of a segment was checked, and libavformat reads the concatenation.

**Fix.** `CheckSegmentSizes` refuses an empty video or audio segment when the source is opened, so a second ingest also
reports a title that was saved with the hole. Empty subtitle segments are counted in a warning.

**Cost.** None.

**Tests.** `tests/reproductions/media/empty_segment_is_accepted.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_damaged_media.py`.
