# L20: Segments of CENC titles lose their initialization vectors or pssh boxes

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** Segments lacked vectors from a PIFF box or from `mdat`, and `pssh` boxes of `moof`.

**Cause.** Only `senc` was copied.

**Fix.** The PIFF box and the `pssh` boxes are copied, and data that only `saio` locates becomes a `senc` box. Stored
titles are served correctly without a new ingest.

**Cost.** None.

**Tests.** `tests/reproductions/leads/cenc_segments_lose_boxes.py`, which fails on 0.2.0 and now passes with its
control.
