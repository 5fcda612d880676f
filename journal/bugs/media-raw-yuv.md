# M28: Uncompressed planar YUV in AVI is saved in an undecodable form

**Found by.** An independent model-run test of media.

**How it showed.** The export had no decodable frame.

**Cause.** The QuickTime muxer accepts any pixel format, and writes an entry for RGB.

**Fix.** Uncompressed video is accepted only with a QuickTime tag or as UYVY, and otherwise refused like other video
that MP4 cannot hold.

**Cost.** None.

**Tests.** `tests/reproductions/media/raw_yuv_video_is_saved_undecodable.py`, which fails on 0.2.0 and now passes with
its control.
