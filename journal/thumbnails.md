# Thumbnails, I-frames, chapters, posters and metadata

A title needed five things that are not played, each of which must survive a backup, a copy to another group and a loss of etcd.

## Where they are stored

| Option | Why not, or why |
|---|---|
| Fields of `TitleInfo` | Every marker on every node repeats that message, listings return it, and a title's record must fit in one transaction of etcd. 30,000 titles with 64 KiB of metadata are 1.8 GiB of etcd. A mutable field would also need its own merge rule for a restore |
| A key of its own in etcd | Lost with etcd |
| **Tracks** | Parity, copies, scrubs, restores and backups needed no change. The catalog got one rule: an added track of such a kind replaces its predecessor in the same revision |

The cost: each edit uses one of a version's 256 track indexes, and an interleaved title must be converted first.

Tiles and I-frames are units, one image or frame each. Chapters, the poster and the metadata are in the *manifest*. A catalog page needs posters without
an admission, and so without a ticket for the nodes. Any one node has the whole manifest, so a head-end reads it with the call that it already had.
Gateways cache posters by their id, and do not load those two manifests for a playback.

## Generating from the stored title, not from the source

`--thumbnails` streams the export of a small rendition to FFmpeg. There is one path for `ingest`, `--encode`, packages, backups and old titles without a source,
and the times are the title's own, whatever edit lists, periods or timestamp wraps the source had. The price is a second revision: the video is published first.
It is not the default, because a plain ingest decodes nothing.

An HLS I-frame playlist could instead list byte ranges of the video's own keyframes, without any encoding. But a gateway would fetch a whole 2 s unit from
the nodes for each keyframe, so 8x trick play would cost eight streams. It would also give DASH nothing.

Only keyframes are decoded if they are at most 2.5 s apart. Otherwise a thumbnail could be a whole long GOP early, so all frames are.

CPU seconds of the command and FFmpeg, for 720p H.264 at 1.5 Mbit/s. Each is one run on a busy host, so wall times are left out.

| Title | `ingest` | `tracks add --thumbnails` | Tiles | I-frames |
|---|---|---|---|---|
| 10 min, 2 s GOPs: keyframes only | 0.4 | 2.5 | 0.8 MiB | 1.7 MiB |
| 10 min, 10 s GOPs: all frames | 0.5 | 14.5 | 0.8 MiB | 1.7 MiB |
| 2 h, 2 s GOPs | 3.9 | 21.8 | 1.7 MiB | 19.8 MiB |

## What went wrong

- The test film's brightness states its time, and every thumbnail seemed 2 s early. I suspected the rounding of the filter `fps`, but the times were right: each of
  the two changes of the colour matrix darkened the picture by two or three levels. `accurate_rnd+full_chroma_int` removed that. `--encode` had the same fault with standard-definition masters.
- The loader takes every `init.mp4` and `.m4s` for a file of the nodes, so the I-frames have other names, under `previews/`.
- A page cannot learn where the browser's own seek bar is. With previews, the page has its own, and hides Chromium's outside full screen.
- If the export fails, closing FFmpeg's input would make it fill the rest with the last frame and succeed. Only FFmpeg's own early exit excuses a failed export.
