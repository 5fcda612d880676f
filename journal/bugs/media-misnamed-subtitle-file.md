# CAT-9: Ingest of one file omits subtitle files without a message

**Found by.** Two independent model-run tests of the clients.

**How it showed.** `ingest dune.mp4` ignored `dune_en.srt`, `dune - French.srt` and `dune.es.sbv`. Only the ingest of a directory named them.

**Cause.** A sidecar needs a dot after the film's stem, and nothing reported the other files. `.sbv` was no subtitle extension, although its format is read.

**Fix.** `.sbv` files are saved. A subtitle file that has the stem and another separator, and belongs to no other video, is named as skipped.

**Rejected option.** Saving those too would attach `Alien 3.srt` or `dune - Part Two.en.srt` to the wrong film.

**Cost.** A second ingest warns about an `.sbv` file that the saved title lacks.

**Tests.** `ingest/subtitle_file_is_omitted_silently.py` fails before the fix.
