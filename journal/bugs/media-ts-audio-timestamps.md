# M13: Audio from MPEG-TS does not follow its timestamps

**Found by.** An independent model-run test of media.

**How it showed.** The audio was 1.3 s early after a gap, and drifted with a fast sample clock.

**Cause.** Only the first timestamp of a unit counted, and audio was never moved earlier.

**Fix.** Every timestamp counts. Frames stay contiguous until they are half a frame from it; a sample table then
lengthens or shortens a frame. The frame that the DTS parser holds at the end of the file is now served too.

**Cost.** Such a title has media description version 3, which a 0.2.0 gateway refuses.

**Tests.** `tests/reproductions/media/ts_audio_ignores_timestamps.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`; the DTS sample of `test_media.py`.
