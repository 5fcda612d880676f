# M11: MicroDVD subtitle files are timed at 23.976 frames/s for every film

**Found by.** An independent model-run test of media.

**How it showed.** Cues were 4.3% late beside a film of 25 frames/s.

**Cause.** The demuxer's `subfps` option was not set.

**Fix.** It gets the film's frame rate. A rate in the file still wins.

**Cost.** None.

**Tests.** `tests/reproductions/media/microdvd_ignores_frame_rate.py`, which fails on 0.2.0 and now passes with its
control.
