# Encoding a master

## Problem

A ProRes master was saved and played nowhere. A service needed its own FFmpeg command, in which unaligned keyframes, a wrong color matrix or an AAC layout that Chromium refuses show only in a player.

## Options

None of the rejected ones was built.

| Question | Options | Choice |
|---|---|---|
| The encoder | libavfilter and libavcodec in the CLI, or the program `ffmpeg` | The program. It has the threading and the filter graph, and a crash of a decoder ends only the child |
| Renditions | One process for each, or one graph | One graph: the master is decoded, deinterlaced and tone-mapped once |
| Audio | In the first file only, encoded for each file, or the `tee` muxer | `tee`. Each export then has sound, and ingest stores equal tracks once |
| Keyframes | Forced at multiples of 2 s, or a constant frame count | The count. At 24000/1001, forced times alternate between 47 and 48 frames |
| Deinterlacing | By the container's field order, or by each frame's flag | The flag, with the filter always present. It needs no detection |
| Subtitles | Timed text in the MP4 files, or WebVTT files | WebVTT. Timed text cannot overlap cues |
| An unchanged source | A new catalog field, or `source_sha256` | `source_sha256`, over the master, its subtitle files and the planned ladder. It already survives backups and a loss of etcd |

The master is hashed beside the encode, and before it only if the name exists. Any line that FFmpeg logs as an error fails the encode, because it exits with 0 after damaged frames.

## Wrong guesses

An independent test of about 45 masters found three. The declared duration is no proof of truncation: a master that starts late, or has a cue after its last frame, was refused. `zscale` fails on missing color tags
and odd sizes. And more than six unlabelled channels are not one mix.

The cost against the same FFmpeg command is not measured.
