# ingest-5: An explicit subtitle file loses its language

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** `other.Rus.srt` had no language. The fix of L27 caused this.

**Cause.** `ParseTrailingLabel` accepted too few forms.

**Fix.** It ranks all words: the last before the flags, then a code in lower case, then any other language. Only
capitalized words of two letters, and of three inside the name, do not count.

**Cost.** A film's name that ends with a language, or has one as its second word, still gives that language if no tag
follows.

**Tests.** `explicit_subtitle_file_loses_language.py`, which failed before this fix and passes with it;
`sidecar_label_test.cc`.
