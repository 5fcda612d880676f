# M25: An HLS package with an audio-only variant without CODECS is refused

**Found by.** An independent model-run test of media.

**How it showed.** Ingest failed with "the file has no video stream".

**Cause.** Audio-only variants were recognized only by `CODECS`.

**Fix.** A variant without `RESOLUTION` is probed for video.

**Cost.** None.

**Tests.** `tests/reproductions/media/audio_variant_without_codecs_is_refused.py`, which fails on 0.2.0 and now passes
with its control.
