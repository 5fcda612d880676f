# M16: Each rendition has its own time origin

**Found by.** An independent model-run test of media.

**How it showed.** The audio was 0.62 s late with the variant that had none of its own.

**Cause.** Time 0 was the first frame of each rendition.

**Fix.** `TitleTimeline` gives all renditions of a title one origin, also for separate files with `--title`, whose first
pictures coincide.

**Failed attempts and rejected options.** Trusting the variants' clocks alone would shift variants that FFmpeg muxed
separately by their different delays.

**Cost.** Saved titles need `--replace`.

**Tests.** `tests/reproductions/media/renditions_have_different_time_origins.py`, which fails on 0.2.0 and now passes
with its control; `tests/integration/media/test_joined_clips.py`.
