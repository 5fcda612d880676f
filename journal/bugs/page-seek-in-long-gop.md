# S7: A seek on the page into a GOP of over 12 s freezes, or lands on the next keyframe

**Found by.** An independent model-run test of the clients.

**How it showed.** The page had no picture for 11 to 14 s and reported an outage, or continued 10 to 20 s after the target.

**Cause.** Only a restart of the engine decoded from the GOP's keyframe, so a seek had to wait for the underrun timeout.

**Fix.** A seek to an unbuffered time in such a GOP restarts the engine if it has not completed after 0.4 s. That delay lets a drag of the seek bar pass.

**Cost.** None. If the library itself skips to the next keyframe within the delay, the seek still lands there.

**Tests.** `players/slow/page_seek_in_long_gop_fails.py` fails before the fix, also with `--dash`.

## W1: with B-frames, the seek still landed up to 19 s late

**How it showed.** FFmpeg's defaults at 15 frames/s with GOPs of 30 s: a seek to 78 s presented 90 s first, in HLS and DASH. The earlier test
read `currentTime`, which follows the audio while the picture is frozen.

**Cause.** A browser decodes a segment that continues a GOP only if it is appended directly after its predecessor. A trace of requests and
buffered ranges showed four ways to break that order. The first guess, that the gateway listed wrong times, was refuted by that trace.

| Break | Fix |
|---|---|
| hls.js ignores the edit list, so it took the keyframe at 60 s for 60.13 s, and appended the previous segment after the keyframe's | The page gives hls.js the playlist's times for each appended segment. That replaces its limit on the end of a still picture |
| dash.js skipped to the next keyframe after 45 ms, before the page's delay of 0.4 s had ended | `watchSeeks` undoes a seek to the start of the next buffered range |
| Both changed the quality inside a GOP, and lost 18 s of pictures without any seek | `QualityLock` suspends the automatic choice until a GOP ends. A viewer's choice restarts the engine |
| After a seek back to an earlier buffered range, hls.js would continue it from the middle of a GOP (found by reading) | A seek out of the buffer empties it |

The pre-roll also slows down at the end of the buffer, where its clock could pass a segment that has not arrived.

**Rejected.** Negative composition offsets instead of an edit list would suit hls.js on every page, but FFmpeg adds the most negative offset
to all times of a fragmented track. Segments of whole GOPs remain too large.

**Cost.** In a title with long GOPs, the quality adapts only at keyframes. Other pages must do the same themselves.

**Tests.** `tests/browser/test_long_gops.py` checks the frames that `requestVideoFrameCallback` reports.

**Later failures, with other frame rates and a cut start.**

- dash.js skips to the next GOP as soon as it has that video. The element's ranges omit it until the audio arrives, so the page took the skip for the viewer's seek,
  and landed 6 or 11 s late in some runs. The end of the target's GOP now counts as a skip too.
- hls.js seeks to its start position when it has one segment of each track. If the audio's ended just before that position, the page took the seek for a jump and flushed
  the buffer, and a segment in flight was appended without its predecessor. A first guess, hls.js's backtracking, was wrong.
- A browser drops a keyframe that an edit list hides, and its GOP, so the page skipped up to a GOP of the film. It now delays such a title by 20 ms (`hidden_start_s`).
