# With hls.js, a seek back before a pre-roll loses the rest of the GOP

**Found by.** `test_resume_and_seeks_land_on_their_target[film.mp4-3-hls]`, which failed in some runs, and an independent test of the players, by a model. No release had it.

**How it showed.** In a title with GOPs of 30 s and B-frames, a seek to 108 s, some playback and a seek to 100 s made the picture freeze at 102 s and continue at 120 s. hls.js requested nothing for that time.

**Cause.** The segment from 90 s overwrites the pre-roll of the one from 102 s, so the browser removes all frames up to the next keyframe. If that keyframe is in the same buffered range,
Chromium hides the hole: the video's `SourceBuffer` reported 90.020 to 132.087 s. If it is not, the range ends at 102.020 s, and hls.js loads the rest again.
So the test failed only if the segment from 120 s arrived before its next seek. hls.js has a workaround for overlaps of under 0.1 s, which covers titles without B-frames; here the overlap was 0.15 s.
dash.js and Shaka Player pass the same seeks.

**Fix.** Before the adapter passes a video segment to hls.js, it flushes the video after that segment. [The options](../long-gop-pre-roll.md) are recorded with the design.

**Tests.** `test_playback_continues_into_an_earlier_range_that_has_a_pre_roll_and_a_later_keyframe` for the loader, and `test_seek_back_to_the_segment_before_a_pre_roll_loses_no_frames` for the page.
Both play past the keyframe before they seek back, which forces the order.
The page's test plays at normal speed. Its first version played at four times the speed, and failed in DASH with six browsers on four cores: the segment from 90 s arrived too late.
