# M4: A segment is listed at another time than its first frame

**How it showed.** With video that starts 0.8 s after the audio, Shaka Player showed the cues of HLS 0.8 s early. A probe then read the buffered ranges and a cue's
time in hls.js and Shaka Player, for films of 20 s with B-frames, from their start and from 14.5 s.

| Film | Before | After |
|---|---|---|
| Video 0.8 s or 4 s late | Shaka moved the first segment and the cues by that much. hls.js moved everything, but only from the start, so its positions had two clocks. Both put later video 0.08 s late | Exact |
| Still pictures before two keyframes | hls.js moved the audio by 3.2 s | Exact |
| The first frame lasts 4 s | Shaka put the video 2 s early; hls.js moved the audio and the cues by 2.2 s | Exact |
| Audio 3 s late | Shaka played the first audio segment 3 s early | Unchanged; exact up to 0.9 s |
| An edit list hides 1.4 s | Shaka moved all but the first segment by 1.4 s, and hls.js everything when it started at 14.5 s | Within 45 ms |

**Cause.** Both players subtract a segment's first decode time from its listed time, and hls.js also ignores the edit list. A first segment was listed from 0, the
decode times of late video omitted the delay of B-frames, and around a still picture decode times are seconds from presentation times.

**Fix.** `segment_timing.h` makes the first decode time the listed time. A late track starts with a `traf` without samples at time 0. For still pictures, ingest
stores each unit's earliest presentation time, and the extractor derives decode times from the presentation times. No shown frame, presentation time or segment boundary changes.

Pre-roll has no decode time of 0 or more that equals its listed time. So the extractor compresses hidden video into 20 ms before time 0, and drops hidden audio
except 2,112 samples. This needs no new ingest. Before, the page did not start a film with 7.7 s of pre-roll at all.

**Failed attempts and rejected options.**

- An empty `traf` before audio that is 3 s late was exact in Shaka, but hls.js adds up the samples' durations, took the segment to end at 1 s, and omitted the next.
- After such a gap of 4 s in the video, hls.js needs `play()`, as it does for late audio. Stored titles therefore get no gap of over 0.9 s.
- Repeating the first frame at time 0 would add a frame that the source lacks. `EXT-X-GAP` needs a segment that players without it can fetch. Neither was tried.
- The first edit of a retimed track was 0.35 s, and GStreamer 1.22, which ignores it, showed the video that late. It is now at most 85 ms, like an ordinary title's.
- Negative composition offsets would remove the edit list, but FFmpeg 5.1 delays such a track.
- Hidden frames that filled all 20 ms before time 0 were too close to it: the playback comparison counted 18 of 192 as shown.
- A sample of size 0 could fill a long gap before audio, but newer FFmpeg refuses one. It was not tried.

**Cost.** Eight bytes or fewer for each unit of such a title. Titles with still pictures need a new ingest.

**Tests.** `segment_timing_test.cc` and `tests/browser/test_segment_times.py`. `RenditionTest`'s expected failure is now a test.
