# M8: After an HLS discontinuity, cues without X-TIMESTAMP-MAP are shown in the wrong part

**Found by.** An independent model-run test of media.

**How it showed.** A cue due at 11 s started at 3 s.

**Cause.** Without the map, cues counted from the start of the title.

**Fix.** Cues get the offset of the video part that they accompany. Without a map they count from MPEG-TS time 0, except
for FFmpeg's delay of 1.4 s and for cues that would precede the video.

**Failed attempts and rejected options.** Counting from the first frame whenever that was before 0.2 s made FFmpeg's
cues 80 ms late.

**Cost.** None.

**Tests.** `tests/reproductions/media/hls_discontinuity_shifts_cues.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`.
