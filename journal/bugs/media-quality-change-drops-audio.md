# M18: A change of quality drops audio from broadcast-style MPEG-TS

**Found by.** An independent model-run test of media.

**How it showed.** 0.32 s of audio were missing after a change of quality, and likewise after a seek.

**Cause.** A new feed lacked the start of an audio PES packet that ends in its first unit.

**Fix.** The extractor compares its audio with the stored byte count. If some is missing, the feed reads the previous
unit first. That also corrects stored titles.

**Failed attempts and rejected options.** Storing the start of each such packet in the description would take about 10
MB for a film.

**Cost.** Such a seek transfers two more units, one after the other.

**Tests.** `tests/reproductions/media/quality_change_drops_ts_audio.py`, which fails on 0.2.0 and now passes with its
control; `test_segments_do_not_depend_on_earlier_requests`.
