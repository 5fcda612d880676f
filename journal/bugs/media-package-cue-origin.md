# M19: A package's cues are late by the time of its first frame

**Found by.** An independent model-run test of media.

**How it showed.** A cue due at 3 s started at 7 s.

**Cause.** The title's origin was subtracted only from embedded cues.

**Fix.** All cues are converted to the units' timeline, and share its origin. That includes audio that starts before the
video.

**Cost.** None.

**Tests.** `tests/reproductions/media/package_start_time_shifts_cues.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`. `test_variants_audio_and_subtitles_of_hls_are_saved` expected cues 21 ms
before their video frame, and was corrected.
