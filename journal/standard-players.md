# Testing with real players

## Problem

Viewers reported freezes after seeks on an idle cluster, although the browser tests passed. Those tests used a 3.75 s buffer
and made one seek. `tools/players` instead runs five players with their default settings, and nginx with a copy of the gateway's own files as the reference.

## Decisions

- **Measure the playhead, not events.** The players' buffering events mean different things. A playhead polled every 40 ms
  is the same for all; a stall is the time without progress.
- **Limit the downlink to 50 Mbit/s, with a 15-minute film.** Otherwise players hold most seek targets in their buffers.
- **Test `playbin3` by default.** From nginx, the older `playbin` crashed in a DASH drag and froze on a slow downlink in HLS.
  `playbin3` aborted in 2 of 3 DASH trials from nginx when seeks overlapped, so the tool now lets each seek finish first.
- **mpv seeks in HLS only on request.** Debian 12's mpv froze at its first uncached seek from nginx too.
- The first version passed a step in which the reference had crashed. Such a step now fails.

## Results

The wait after a drag from 0:05 to 0:59, in seconds, on a shared 32-core host. 0.1.0 ran once; the others are medians of three alternating runs.

| Player | nginx | 0.1.0 | One playback, one stream (132f36a) |
|---|---|---|---|
| hls.js | 0.11 | 20.3 | 0.09 |
| dash.js | 0.10 | 38.5 | 0.09 |
| Shaka Player, HLS and DASH | 0.30, 0.34 | over 40 | 0.30, 0.30 |
| mpv, DASH | 0.00 | 0.52 | 0.00 |
| GStreamer, HLS and DASH | 0.34, 2.20 | over 40 | 0.34, 1.72 |

Over all 11 steps, no median wait or stall exceeded nginx's by more than 0.12 s. On a full group with faults, 0.1.0 froze six of the eight players for over 40 s.

One more run, after the redesign of delivery (048cc37), passed every step, now also with a reference for all of GStreamer's. On a group of
50 Mbit/s nodes that 66 other viewers filled, with a node and the head-end dead, no player or other viewer stalled. The longest
waits were 0.9 to 3.7 s, and 16 s for GStreamer's DASH, which fills a long buffer before it plays.
With mpv 0.41, `--players mpv-hls-seeks` passed both parts in one run, at most 0.13 s behind nginx.

With the gateway as a cache, one trial of the part `idle` ran on a host with a load average above 100. The reference had lost its DASH segments when their names changed, which is fixed. hls.js, Shaka Player, mpv and
GStreamer's DASH were at most 0.39 s behind nginx. dash.js passed one of two trials: in the other, it played on from an earlier point of a drag. GStreamer's HLS lost its playhead in a drag in both
trials, once on nginx and once on the gateway, and its first start took 0.73 s longer than on nginx. I did not find the cause of either fault.

## The rules as built in 0.4

### Tested players

`/usr/bin/python3 -m tools.players` drives hls.js, dash.js, Shaka Player, mpv and GStreamer, with their default settings, through
starts, skips, drags, 2x speed and bandwidth changes. It takes about 17 minutes. It compares each wait and stall with nginx
serving the same files, and then plays on a full group with a dead node and no head-end. Give each player a core, or select some with `--players`.
[The journal](standard-players.md) has the figures.

### Limits in players

Some players have faults that you may meet with the gateway.

- FFmpeg 5.1, and so Debian 12's mpv, cannot seek beyond its cache in HLS with MP4 segments, from any server. Use the DASH URL, or mpv 0.41.
- GStreamer 1.22 can crash or stop loading a track if a seek comes just after it has queued a request, as in a drag, from any server.
- hls.js starts a title whose first keyframe comes after 1 s only if the page calls `play()`; `autoplay` is not enough.
- In HLS, Shaka Player plays the first segment of an audio track early if that track starts over 0.9 s after the video. Use DASH.
- dash.js sometimes does not signal the end, and rests at it or 0.5 s before it.
- FFmpeg 5.1 ends a DASH stream with its shortest track.
- At a gap of over 0.1 s in the audio, browser players skip to its end. Chromium plays the audio after a shorter gap early by that much, until the next seek.
- A browser player passes such a gap, or the end of a shorter track, only if its buffer reaches beyond it. The web page then extends its buffer, after a pause of
  about 1 s plus the download. With audio that outlasts the video, no setting makes dash.js do so; use HLS, or `web/player/dash_audio_tail.ts`.
- With B-frames, dash.js stops in a still picture that lasts longer than the rest of the film, unless `useAppendWindow` is off, as on the web page.
- With B-frames, the clock of hls.js can jump ahead after a long still picture, by about its duration. The web page corrects that in its `BUFFER_APPENDING` handler.
- Chromium cannot play AAC with a custom layout, which FFmpeg writes for 5.1(side), as from AC-3; ingest warns. Encode it with `-af aformat=channel_layouts=5.1`.
- dash.js starts where all tracks have begun, so it skips video that precedes a delayed audio track.
- If an edit list starts a film inside a GOP, as after `ffmpeg -ss -c copy`, browser players start at the next keyframe, because browsers drop the frames before time 0.
  The loader avoids that: it delays the media by the playback's `hidden_start_s`, with `timelineOffset` in hls.js and the period's start in DASH.
- Chromium stops with a decoding error after a seek, a resume or a cut in H.264 that has both open GOPs and B-frame pyramids. It cannot
  play such a cut in the source file either. Ingest warns; encode with closed GOPs, which is x264's default.
- VLC 3.0 shows no picture after a late start of HLS with subtitles, for about the time that it skips, and crashes if a DASH
  subtitle track is selected. Both happen with the same files on nginx. Start late with the DASH URL, or seek after the start.
- GStreamer 1.22 buffers 10 s of DASH after each seek, which takes 3 to 9 s on a full group with a dead node. For HLS it needs 3 s.
- Chromium does not accept MP3 in fragmented MP4 under its RFC 6381 name.
