# M12: Valid MPEG-TS is served with corrupt video unless each PES packet is exactly one frame with a timestamp

**Found by.** An independent model-run test of media.

**How it showed.** 0 of 150 frames were intact over HLS.

**Cause.** A PES packet stood for a frame, both for cutting units and for converting them.

**Fix.** `TsVideoScanner` finds frames with libavcodec's parser, and missing timestamps are derived from the neighbors
and the picture order. A unit with irregular packets gets a sample table, with the end of its last frame if that is in
the next unit. Stored titles whose frames only continue in packets without a timestamp play correctly without a new
ingest.

**Failed attempts and rejected options.** Remuxing such files was rejected, because MPEG-TS is promised to be stored
unchanged.

**Cost.** Such a title has media description version 3, which a 0.2.0 gateway refuses. A table has about 7 bytes for
each frame, and up to 512 bytes of tail. If a keyframe starts further into its PES packet,
its unit starts inside that packet, and the init segment opens one for `play --from`.

**Tests.** `tests/reproductions/media/ts_frames_not_aligned_with_pes.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`, with random PES sizes and B-frames.
