# ingest-2: Short lines of windows-1251 and windows-874 subtitles become other characters

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** A Ukrainian line of two letters was served as a Greek character. The fix of M7 made this more
frequent.

**Cause.** Such a line is valid UTF-8 by chance, which was considered only for double-byte encodings.

**Fix.** In any encoding but the Latin ones, a valid line is converted too if its characters are not in that encoding's
repertoire.

**Cost.** None.

**Tests.** `short_legacy_lines_are_not_converted.py`, which failed before this fix and passes with it.
