# W1, W2: the Right key during a start of the HLS engine sends the film to its start

**Found by** an independent model-run test of the player page.

**Symptom.** Two quick presses after a track choice (W1), or one before the first frame of a resume (W2), play from 0:01 and store
that position.

**Cause.** From an engine's start until hls.js has moved to the start position, `video.currentTime` is 0, and the browser's
controls seek relative to that. The page then took the result for the viewer's position.

**Fix.** Until the first frame, the page handles Left and Right itself. It adds up 5 s for each, and applies the sum to the
element once it has the frame, when the element can also clamp it to the duration.

**Rejected.** Restarting the engine at the new position: the duration may be unknown, and HLS restarts at 0 beyond it. Removing the
controls during a start: an outage would leave the viewer without them.

**Wrong guess.** The first test held only the segments and once got 52.3 s on 0.2.0, so it showed only the size of the step. It
now also holds the master playlist and the init segment; one of the three cases got 1.8 s instead of 60.5 s there.

**Cost.** None. Only Chromium was tested; the double tap of touch screens was not.

**Test.** `test_keys_and_choices_during_a_start_of_the_engine_apply_to_the_position` in `tests/browser/test_player_restarts.py`.
