# L26: One audio segment's URL returns another rendition's audio

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** The bytes of a segment depended on the previous video request.

**Cause.** Equal sizes and headers counted as equal audio, which at a constant bitrate shows nothing.

**Fix.** The description has a checksum of each audio track. Without one, equal sizes count only for codecs with
variable frames.

**Cost.** A title from 0.2.0 with several renditions and AC-3, E-AC-3, DTS, MP2, MP3 or PCM also reserves its lowest
rendition for the audio, until it is saved again.

**Tests.** `tests/reproductions/leads/audio_segment_depends_on_video_request.py`, which fails on 0.2.0 and now passes
with its control.
