# players-1 (open): VLC shows nothing after a late start of a title with subtitles

**Found by.** An independent model-run test of players.

**How it showed.** With `--start-time 200`, VLC showed no frame for about that long.

**Cause.** The subtitle playlist has one segment for the whole film, and VLC plays through a segment from its start.

**Failed attempts and rejected options.** Segments of 4 to 20 s ended the wait, and hls.js and Shaka Player kept the
cues' times. But VLC then lost the last cue before each pause of 30 s in the dialogue, showed none at all if cues
overlap, and still waited inside a long cue. That needs no late start and is worse, so the change was undone.

**Cost.** None.

**Tests.** `players/slow/vlc_start_freezes_with_subtitles.py` fails, and `players/slow/vlc_drops_cue_before_silence.py`
guards against that attempt. Both need VLC, and run by hand.
