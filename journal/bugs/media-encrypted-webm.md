# L21: Encrypted WebM is saved as a clear MP4 of ciphertext

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** Ingest printed "Saved", and none of 100 frames of the export decoded.

**Cause.** Encryption was checked only in the first sample entry of MP4 tracks.

**Fix.** Ingest refuses `ContentEncryption` in Matroska, scrambled MPEG-PS packets, and encrypted FLV, MXF and ASF. An
MP4 track counts as encrypted if any of its sample entries is.

**Cost.** None.

**Tests.** `tests/reproductions/leads/encrypted_webm_is_saved_as_clear.py`, which fails on 0.2.0 and now passes with its
control; `test_scrambled_streams_are_refused`. The FLV, MXF and ASF checks follow the formats' constants, and were not
run on encrypted files.
