# The observations and leads of the first media test

**Found by.** An independent model-run test of media, which saw these once or did not try them. Each has now been run on real processes.

| Lead | Result |
|---|---|
| DTS in MPEG-TS loses its last frame | [Fixed](media-ts-audio-timestamps.md) |
| A middle segment is truncated at a packet boundary | [Refused](media-truncated-segment.md) |
| A later HLS part lacks audio, or has AC-3 or MP3 at another rate | [Refused](media-part-without-audio.md), as 0.2.0 documents |
| WebVTT from mkvmerge is left out | Fixed: libavformat lacks Matroska's codec id, so the track is recognized by its header |
| An AVI that was written to a pipe is refused | Fixed: its placeholder size disables the duration check |
| `Dr.No.1962.en.srt` is Norwegian | [Fixed](media-subtitle-language-from-film-name.md) |
| The export of an MP4 cut with `-ss -c copy` has 135 frames instead of 102 | No bug: 33 are pre-roll before time 0 that its edit list hides, and the other 102 equal the source's. FFmpeg 5.1 outputs pre-roll from fragmented MP4 |
| PIFF, `saio` and `pssh` boxes; encrypted WebM; scrambled MPEG-TS | [Copied](media-cenc-boxes.md); [refused](media-encrypted-webm.md); [refused](media-scrambled-ts.md) |
| Subtitle parts are paired with video parts by index, and ignore earlier audio | Fixed with [M8](media-hls-cues-after-discontinuity.md). With audio 0.6 s early, cues were exact to 1 ms, also with fewer subtitle parts. A subtitle playlist without the video's discontinuities, which RFC 8216 6.2.4 forbids, gave a warning of cues that are never shown |
| Packed audio or an audio playlist on the other side of the 33-bit wrap | Right to 1 ms in both directions |
| A gap in remuxed audio makes a browser play early | [Fixed](gateway-audio-early-after-gap.md) |
| `endNumber`; a changed manifest | [Fixed](media-dash-end-number.md); [fixed](media-changed-manifest.md) |

A later test saw video-only MPEG-TS whose last frame is 20 s late. If a corrupt PTS or DTS causes that, in any of the last three
frames, all frames get their right times (17 cases). If the encoder meant it, every frame is served, but the gap is closed, by the
documented rule for timestamps that all tracks skip by over 10 s; a gap of 5 s stays. The two cases have the same headers, and
ISO/IEC 13818-1 requires a timestamp every 0.7 s. 0.2.0 closed the gap too, except with B-frames, where it kept that frame's time in
segments beyond the declared duration.

**Cost.** None.

**Tests.** `test_file_from_a_pipe_and_matroska_webvtt_are_saved`, `test_packed_audio_starts_at_its_id3_timestamp`, `ts_times_test.cc`, and
those of the linked files. The other results are from single runs by hand.
