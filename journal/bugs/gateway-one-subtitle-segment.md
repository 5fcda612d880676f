# players-1: VLC shows nothing after a late start of a title with subtitles

**Found by.** An independent model-run test of players.

**How it showed.** With `--start-time 200`, VLC showed no frame for about that long.

**Cause.** The subtitle playlist had one segment for the whole film, and VLC plays through a segment from its start.

**Fix.** HLS subtitles have segments of 4 s, or up to 20 s so as to end between cues. `cues.vtt` remains, for DASH.

**Cost.** A player that shows subtitles makes one more request every 4 s.

**Tests.** `subtitle_segments_test.cc`; `players/slow/vlc_start_freezes_with_subtitles.py`, by hand, since it needs VLC.
