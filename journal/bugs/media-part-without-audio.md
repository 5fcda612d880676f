# L29: An HLS package whose later part has no audio is saved silently

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** Ingest exited 0.

**Cause.** Only added tracks were detected.

**Fix.** `PartReader` refuses a part that lacks a track or changes its sample rate or channels, as documented;
[AAC](media-aac-channel-change.md) is converted instead. It
ignores data streams, such as ID3 tags, that a part adds.

**Cost.** None.

**Tests.** `tests/reproductions/leads/hls_part_without_audio_is_accepted.py`, which fails on 0.2.0 and now passes with
its control.
