# The page drops subtitles in DASH at 2x speed

**Found by.** An independent model-run test of the clients.

**How it showed.** 4 to 9 of 20 cues were never shown.

**Cause.** At each pruning of its buffer, dash.js 5.3.0 adds the cues of twice the pruning interval divided by the playback rate, not multiplied by it.

**Fix.** From a rate of 1.42 on, the page prunes every 0.2 s instead of every 10 s. It keeps that interval, since the last window of cues is short.

**Cost.** At such a rate, a cue can be about 0.25 s late.

**Tests.** `players/slow/page_drops_dash_subtitles_at_2x_speed.py` fails before the fix.
