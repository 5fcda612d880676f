# Long GOPs: a pre-roll inside the segment

**Problem.** A GOP of over 12 s is divided into segments, and a browser drops one that has no keyframe unless it follows its predecessor directly. Only the web page
handled that. It restarted its library at the keyframe and played hidden, at up to 16 times the speed, to the target. With the loader alone, a resume at 15 s began at 30 s.
The page's method had three rounds of fixes behind it and five new bugs: while it ran, the element's time, rate, visibility and pause state were not the viewer's.

| Option | Result |
|---|---|
| Start at the keyframe (`positionSeconds`) | Not built. Never late, but a film with one keyframe always resumes at 0, and seeks still skip ahead |
| Move the page's hidden playback into the loader | Not built. The loader cannot restart an application's library, and a second seek would still compete with the hidden one |
| List each GOP as one segment, in the loader's copy of the manifest | Not built. Even a start at 0 would wait for a whole GOP, which can be the film |
| Prepend the earlier segments unchanged | Not built. hls.js derives its timeline from the first decode time of a segment, so it would shift by up to a GOP |
| Prepend them with all frames at one time, 2 ms before the segment, without duration | Built; the resume still began at the next keyframe in all three libraries. A step in decode time of over twice the last frame's duration is a discontinuity, and twice 0 is 0 |
| The same, but the frames of the last fragment share up to 20 ms and end exactly at the segment | Chosen. All three libraries land on their target, and none knows of it |

The seek is now the element's own. So the latest seek wins, the controls stay, and a pause holds, without any code. The page lost its hidden playback, its detection of skips and its flush of the buffer.

**When a segment needs a pre-roll.** The loader cannot see the `SourceBuffer`, so it tracks what it has delivered. A segment needs none if it follows the last delivered one of the same track,
and no seek has left the consecutive delivered segments since. At such a seek, dash.js resets the parser and Shaka Player empties the buffer. A needless pre-roll costs only time, so doubt counts as a break.
Whether a segment starts with a keyframe is read from its bytes, since `long_gops` unites all renditions.

**Shaka Player with HLS** still lost the segment after a pre-roll in random seeks. It compares each segment's first decode time with the playlist, so the 20 ms look like a drift to it.
The adapter turns that comparison off for titles with long GOPs.

**hls.js keeps older ranges,** and a segment that overwrites the pre-roll of one [leaves a hole that Chromium does not report](bugs/hls-seek-back-before-pre-roll-skips-frames.md).
The first guess was that playback had run into a pre-roll. A log of `SourceBuffer.buffered` after each append disproved that.

| Option | Result |
|---|---|
| Keep the overlap under the 0.1 s for which hls.js flushes by itself | Not built. The delay of B-frames alone can exceed that |
| `frontBufferFlushThreshold` | Not built. It spares ranges near the playhead |
| Flush everything at a seek, as the page did | Not built. That made a seek back from the end jump to the end |
| A new function that takes the player | Not built. Existing applications would keep the bug |
| Flush the video after a segment, before hls.js gets that segment | Chosen. A loader gets no reference to its player, so `createHlsLoader` extends `Hls.DefaultConfig.bufferController` to record it |

**A wrong premise of the old design.** It played through the GOP "so that the browser never has to hold a whole GOP". But a browser evicts only whole GOPs, and the page itself kept a back buffer of the longest one.

**Cost.**

- A start or seek downloads the GOP up to its target, as before, but no longer plays through it.
- If playback runs into a segment with a pre-roll, the browser shows the keyframe until it has decoded the pre-roll. That takes a change of rendition inside a GOP, which the page defers, or in hls.js a return to an
  older buffered range that ends inside a GOP. Other pages lost the rest of the GOP there. The web page flushed its buffer to avoid the second case, which is what made it jump to the end.
- In 104 random bursts of seeks, with four titles and three libraries, one lost pictures: hls.js on a ladder whose renditions have different keyframes froze from 81 s to the keyframe at 90 s.
  Presumably a change of rendition replaced the GOP that was playing.
- After a seek back out of the buffer, hls.js downloads later video again. An application with its own `bufferController`, or with a player that is older than its first loader class, gets no flush.
- A browser without Media Source Extensions fetches by itself. The page starts it at the keyframe, which is earlier than the position.
- `video_fragments.ts` depends on the fixed layout of `fragment_writer.cc`. Only Chromium was tested.
