# L20: Segments of CENC titles lose their initialization vectors or pssh boxes

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** Segments lacked vectors from a PIFF box or from `mdat`, and `pssh` boxes of `moof`.

**Cause.** Only `senc` was copied.

**Fix.** The PIFF box and the `pssh` boxes are copied, and data that only `saio` locates becomes a `senc` box. Stored
titles are served correctly without a new ingest.

**Cost.** None.

**Tests.** `tests/reproductions/leads/cenc_segments_lose_boxes.py`, which fails on 0.2.0 and now passes with its
control.

## M5: FFmpeg's interleaved CENC, and key formats

**How it showed.** The file was saved and did not play. hls.js found only Widevine.

**Causes and fixes.** The first guess, that FFmpeg never writes usable fragments, held only for 5.1.

| Source | Fault | Result |
|---|---|---|
| FFmpeg 5.1 | No fragment has initialization vectors, and they start at a random value | Refused; FFmpeg cannot decrypt the file either |
| FFmpeg 9.0 | In each track but the first, `senc` and `saiz` list all earlier samples too | Segments get only the last entries, also for stored titles |
| FFmpeg 9.0 without `delay_moov` or `empty_moov` | The samples in `moov` have no vectors of their own | Refused |

libavformat also decoded encrypted mono frames as stereo, so an encrypted track's format now comes from its header.

Players know PlayReady and FairPlay by names, not by UUIDs. FairPlay needs no `pssh` box, so `cbcs` titles list it without one. The exception is a
title for ClearKey only, where a known key format could make hls.js require that system. No CDM but ClearKey was available to test.

**Still open.** A unit of several source fragments is served as one `moof` box with several `traf` boxes. Chromium decrypts that, and FFmpeg does not.

**Tests.** `test_encryption.py`. By hand, four variants from FFmpeg 9.0 stopped in Shaka Player after 0.4 s with ClearKey, and now play.
