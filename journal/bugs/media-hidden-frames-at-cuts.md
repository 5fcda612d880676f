# K7 (partly open): Frames that a cut inside a GOP hides are shown

**Found by.** The project's own sweeps of media files, and a random test of the first fix.

**How it showed.** The hidden frames before a cut covered the last quarter of a frame. Those that the last B-frames
before a cut need kept their own times, so they were shown in full among the frames after the cut, and were not counted.

**Cause.** `FrameQueue` placed hidden frames after the last shown frame, before it knew when the next one starts, and
only those before a cut.

**Fix.** Hidden frames on both sides of a cut wait until the first shown frame after it is known. They get one tick
each, and end 1.1 ms before it.

**Failed attempts and rejected options.** No complete fix exists without an encoder. Later frames are predicted from the
hidden ones, so a player must decode them. H.264 has no flag that suppresses a picture, browsers and FFmpeg 5.1 ignore
edits inside fragmented MP4, and Media Source Extensions drop everything up to the next keyframe if a frame is outside
the append window. By its source code, Chromium drops a frame that follows another by under 1 ms, which would be the
first shown one. With 50 hidden frames, the window is 1.7 ms at 90 kHz and 5 ms at 12.8 kHz, so a display of 60 Hz can
show one of them at 10% to 30% of the cuts.

**Measured.** In a film whose hidden frames were red, Chromium presented none of 1,444 at 40 cuts in closed GOPs
(`requestVideoFrameCallback`, hls.js): its renderer picks the frame that covers most of a refresh interval. Two did appear in a
run with open GOPs, before a decoding error. If the film ends with a cut, the hidden frame that the last B-frames need is its last picture,
and the warning now counts it. Encoding the cut GOP again at ingest is untried. It would remove all of them, and change the shown pictures of that GOP.

**Cost.** Such sources are remuxed to other bytes than before.

**Tests.** `test_frames_that_cuts_hide_last_under_2_ms_together` fails before the fix.
`test_frames_that_cuts_hide_are_not_served` is expected to fail.
