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
