# CAT-9: Ingest of one file omits subtitle files without a message

**Found by.** Two independent model-run tests of the clients.

**How it showed.** `ingest dune.mp4` ignored `dune_en.srt`, `dune - French.srt` and `dune.es.sbv`. Only the ingest of a directory named them.

**Cause.** A sidecar needs a dot after the film's stem, and nothing reported the other files. `.sbv` was no subtitle extension, although its format is read.

**Fix.** `.sbv` files are saved. A subtitle file that has the stem and another separator, and belongs to no other video, is named as skipped.

**Rejected option.** Saving those too would attach `Alien 3.srt` or `dune - Part Two.en.srt` to the wrong film.

**Cost.** A second ingest warns about an `.sbv` file that the saved title lacks.

**Tests.** `ingest/subtitle_file_is_omitted_silently.py` fails before the fix.

## M6: other files of the film, and tracks that a replacement removes

`film.fr.itt` and `film.fr.m4a` were not named, because the finder looked only at known subtitle extensions. It now names every file with the film's stem
except videos, manifests, posters and checksums, so an unknown extension errs toward a message. TTML and iTT are saved. Separate audio is not: it would turn a file that
is stored unchanged into a remuxed one with another source hash.

`--replace` reads the manifests of both versions, and names each audio or subtitle track without a successor of the same label, file, or language and roles.
Carrying the old subtitles over was rejected, because the replacement may be another cut. `tests/integration/media/test_subtitles.py` has both cases.
