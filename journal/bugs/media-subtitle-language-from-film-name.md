# L27: An explicit subtitle file gets its language from a word of the film's name

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** `Dr.No.1962.en.srt` was Norwegian.

**Cause.** Tags were parsed from the first period.

**Fix.** `ParseTrailingLabel` takes them from the end, and does not take a short capitalized word for a language code.

**Cost.** None.

**Tests.** `tests/reproductions/leads/subtitle_language_comes_from_film_name.py`, which fails on 0.2.0 and now passes
with its control; `src/media/demux/package/sidecar_label_test.cc`.
