# ingest-6: The new SubRip parser loses or changes valid cue text

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** A number before two times ended a cue, `[Events]` made the file ASS, and voice tags were shown. The
fixes of M10 and M23 caused this.

**Cause.** Any number counted as a cue number, and the list of tags was short.

**Fix.** A cue number starts a block, and a block without a time must continue the count. ASS needs a dialogue line.
More tags are known.

**Cost.** None.

**Tests.** `subrip_text_is_taken_for_syntax.py`, which failed before this fix and passes with it.
