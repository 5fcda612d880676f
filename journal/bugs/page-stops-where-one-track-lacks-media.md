# The page stops for good at a gap in the audio, or where the shorter track ends

**Found by.** An independent model-run test of the clients. 0.2.0 has it too.

**How it showed.** At a gap or a tail of over about 4 s, the page reported an outage and retried forever.

**Cause.** A library skips a gap only when both tracks are buffered after it, and a browser passes the end of one track only after the other's last segment. The
page's buffer target of 3.75 s let neither happen.

**Fix.** When the element has had no media for 1 s while one track has its full buffer, the target follows that buffer until playback continues.

**Failed attempts.** A target computed from the tracks' durations could not cover gaps. The first version did nothing for dash.js, which counts the next
segment as buffered and so never reached the threshold.

**Audio after the video, in DASH.** dash.js keeps its audio at most 1 s ahead of its video buffer, whatever the settings. Since 0.4, the page reports video that is buffered to its
end as lasting until the end of the film. That alone left a seek into the tail waiting for ever, because no video segment had its target, so the page also lengthens the last one in
the parsed manifest. The gateway's manifest stays true for other players. `tests/browser/test_shorter_track.py` covers both.

**Still open.** A gap or tail must fit the browser's buffer quota, about 150 MB in Chromium; that was not tested.

**Cost.** The picture pauses for 1 s, plus the download of the gap or tail.

**Tests.** `players/slow/page_stops_at_end_of_shorter_track.py` and `players/slow/page_stops_at_audio_gap.py` fail before the fix, also with `--dash`.
