# M22: A Matroska file with a zeroed range is saved without those frames

**Found by.** An independent model-run test of media.

**How it showed.** 318 of 500 frames were saved without a warning.

**Cause.** libavformat skips bytes that are no element, and only logs that. It does the same in AVI, FLV, MXF, MPEG-PS,
NUT and ASF. In MP4 the index stays valid, so frames of zeros were saved.

**Fix.** `CheckStructure` follows the elements of each format before the upload, or looks for a block of zeros in the
formats without a walker. `FrameDamageDetector` finds compressed frames of zeros, and zeros inside a NAL unit, in every
container.

**Failed attempts and rejected options.** Treating libavformat's log messages as errors was rejected: AVI and MPEG-PS
log nothing, and some messages concern valid files.

**Cost.** One small read for each element before the upload, and a search of each H.264 and HEVC frame. Damage that is
not zeros and lies wholly inside frames is not detected; that needs a decoder.

**Tests.** `tests/reproductions/media/corrupt_matroska_is_saved_with_gap.py`, which fails on 0.2.0 and now passes with
its control; `tests/integration/media/test_damaged_media.py` with ten containers, and five valid files that have long runs of
zeros.
