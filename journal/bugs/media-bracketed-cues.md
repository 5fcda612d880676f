# M10: SubRip text in braces or angle brackets is removed

**Found by.** An independent model-run test of media.

**How it showed.** `{laughs}` and `<Door slams>` vanished without a count.

**Cause.** libavcodec removes unknown tags, and every pair of braces counted as an ASS override.

**Fix.** `ConvertToCueText` converts SubRip itself: only known tags and blocks that start with a backslash are markup. A
cue that has only markup is counted.

**Cost.** None.

**Tests.** `tests/reproductions/media/bracketed_cues_are_dropped.py`, which fails on 0.2.0 and now passes with its
control; `src/media/subtitles/subtitle_parsers_test.cc`.

## M1: the formats that libav still read

**How it showed.** SBV lost lines that start with `[`. SAMI showed `&amp;`, and joined its languages. The same sample in every format then showed that
SubRip and MicroDVD did not decode character references, MicroDVD showed `<i>`, and WebVTT showed `{\an8}` and lost the text after a bare `<`.

**Cause.** libavformat takes a bracket in SBV for a SubViewer header, and libavcodec's SAMI decoder ignores classes and references. No option changes either.

**Fix.** SBV, SAMI and TTML have parsers here, and one function converts the markup of all formats. libxml2 supplies HTML's entities and parses TTML.
Its HTML parser was not tried for SAMI, which closes no `SYNC`, because it limits the depth of a tree to 256.

**Cost.** A SubRip cue that means the text `&amp;` now shows `&`.

**Tests.** `subtitle_document_test.cc`, and `test_each_language_of_a_file_is_a_track`.
