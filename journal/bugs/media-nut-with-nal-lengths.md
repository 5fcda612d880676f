# A complete NUT file with video from MP4 is refused as truncated

**Found by** an independent model-run test of the media fixes; 0.2.0 has it too.

**Symptom.** Ingest refused a NUT file whose H.264 or HEVC had been copied from MP4.

**Cause.** The check of the last frame looked for start codes, but such a stream has NAL lengths.

**Fix.** The check skips such streams. NUT, the only checked format that allows them, declares the size of each frame, and
a separate check compares that. Three places now share one test for NAL lengths.

**Cost.** None.

**Tests.** `test_nut_with_nal_lengths_is_refused_only_if_truncated`, which fails without the fix.
