# playback-4: a double tap before the first frame sends the film to 0:10

**Found by** an independent model-run test of the gateway's fixes.

**Symptom.** A resume at 100 s plays from 10 s, and stores that.

**Cause.** That of [W2](page-keys-lose-position.md), whose fix covered only the keys.

**Fix.** The page cancels taps until the engine has its first frame. Setting `currentTime` at the engine's start was tried
first: it passed the script, but six browser tests failed, since Chromium then counts everything before that time as played.

**Cost.** A touch screen's controls do not respond during a start.

**Tests.** `tests/reproductions/playback/double_tap_loses_position.py`.
