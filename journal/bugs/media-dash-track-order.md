# M15: DASH periods are joined by track order

**Found by.** An independent model-run test of media.

**How it showed.** The main audio continued with the commentary.

**Cause.** Only the language was compared.

**Fix.** Tracks are paired by language, roles, codec, size, bitrate rank, name and ids, the most similar first.
Subtitles need equal language and roles. The streams of HLS parts are paired by language, roles and PID.

**Cost.** A title that was saved with swapped tracks needs `--replace`, and a second ingest warns of that.

**Tests.** `tests/reproductions/media/dash_periods_swap_tracks.py`, which fails on 0.2.0 and now passes with its
control.
