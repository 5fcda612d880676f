# L27: An explicit subtitle file gets its language from a word of the film's name

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** `Dr.No.1962.en.srt` was Norwegian.

**Cause.** Tags were parsed from the first period.

**Fix.** `ParseTrailingLabel` takes them from the end, and does not take a short capitalized word for a language code.

**Cost.** None.

**Tests.** `tests/reproductions/leads/subtitle_language_comes_from_film_name.py`, which fails on 0.2.0 and now passes
with its control; `src/media/demux/package/sidecar_label_test.cc`.

## M6: names without a tag

`Johnny.English.srt` was still English, and `The.French.Connection.srt` French. The stem alone cannot decide the first, so `ParseTrailingLabel` now gets the
names of the videos and of the title, and takes no tag from the words that they share or from those up to a year. If no word is certainly the film's, a language
that could be a word of a name gives a warning. `SidecarLabelTest` and `test_language_does_not_come_from_the_name_of_the_film` show this.
