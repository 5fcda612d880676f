# M10: SubRip text in braces or angle brackets is removed

**Found by.** An independent model-run test of media.

**How it showed.** `{laughs}` and `<Door slams>` vanished without a count.

**Cause.** libavcodec removes unknown tags, and every pair of braces counted as an ASS override.

**Fix.** `ConvertToCueText` converts SubRip itself: only known tags and blocks that start with a backslash are markup. A
cue that has only markup is counted.

**Cost.** None.

**Tests.** `tests/reproductions/media/bracketed_cues_are_dropped.py`, which fails on 0.2.0 and now passes with its
control; `src/media/subtitles/subtitle_parsers_test.cc`.
