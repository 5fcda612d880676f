# After a replacement by a shorter version, the page offers a resume beyond the end

**Found by.** An independent test of the pages, by a model.

**How it showed.** A card read "0:12 · resume at 1:42", and a click ended the film at once. With the loader alone, hls.js started at 0, and the other libraries ended at once.

**Cause.** The card showed the browser's saved position without comparing it with the duration, and the gateway limits a stored position to the video's end.

**Fix.** The card omits such a position, and the page and the loader start at 0. A playback that is running during the replacement still goes to the end.
A first comparison with `duration_s` failed, because the audio outlasts the video by a few frames.

**Test.** `test_position_beyond_a_shorter_version_is_not_resumed`.
