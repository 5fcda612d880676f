# L22: MPEG-TS with scrambled packets is saved without a warning

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** HLS had 249 of 500 frames.

**Cause.** `ParseTsPacket` ignored `transport_scrambling_control`.

**Fix.** A scrambled packet of a track refuses the file, also in a segment of a package.

**Cost.** None.

**Tests.** `tests/reproductions/leads/scrambled_ts_is_saved_silently.py`, which fails on 0.2.0 and now passes with its
control; `test_scrambled_streams_are_refused`.
