# players-1 (open, in VLC): VLC shows nothing after a late start of a title with subtitles

**Found by.** An independent model-run test of players.

**How it showed.** With `--start-time 200`, VLC showed no frame for about that long.

**Cause.** The subtitle playlist has one segment for the whole film, which RFC 8216 permits, and VLC plays through a segment from
its start. VLC 3.0.24 does the same from a file server, so the gateway keeps its promise to behave like one:

| Time to the first frames of a film of 300 s | Gateway | Its files on nginx | FFmpeg's segments and `.vtt` on nginx |
|---|---|---|---|
| HLS from the start | 0.3 s | 0.4 s | 0.3 s |
| HLS from 13 s | 10.3 s | 10.5 s | 10.3 s |
| HLS from 200 s | None in 25 s | None in 25 s | None in 25 s |
| DASH from 200 s | 0.4 s | 0.4 s | |
| DASH with `--sub-track 0` | SIGSEGV | SIGSEGV | |

**Failed attempts and rejected options.** Segments of 4 to 20 s ended the wait, and hls.js and Shaka Player kept the
cues' times. But VLC then lost the last cue before each pause of 30 s in the dialogue, showed none at all if cues
overlap, and still waited inside a long cue. That needs no late start and is worse, so the change was undone.

**Cost.** None.

**Tests.** `players/slow/vlc_start_freezes_with_subtitles.py` fails, and `players/slow/vlc_drops_cue_before_silence.py`
guards against that attempt. Both run by hand, after `scripts/install-packages manual`.
