# M23: Malformed cues are dropped or merged into the previous cue without a count

**Found by.** An independent model-run test of media.

**How it showed.** Times without milliseconds or hours, or with a wrong arrow, became text of the previous cue.

**Cause.** libavformat parsed the cues, and a second, more lenient parser counted the errors.

**Fix.** One parser for SubRip and one for ASS read these forms, follow the `Format` line, and count what they cannot
read. The WebVTT parser counts a block without a timing line.

**Cost.** None.

**Tests.** `tests/reproductions/media/malformed_cues_are_not_counted.py`, which fails on 0.2.0 and now passes with its
control; `src/media/subtitles/subtitle_parsers_test.cc`.
