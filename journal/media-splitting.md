# Splitting and remuxing media

## Problem

Units must be whole GOPs of about 2 s for any input, MPEG-TS and fragmented MP4 must stay byte-exact, and the gateway must
later serve one track at a time from those units.

## Who writes the fragments

| Option | Assessment |
|---|---|
| libavformat's muxer with `frag_custom+delay_moov` | Not built. It writes `moov` at the first fragment, so a track that starts later has no packet yet, and AC-3 and ADTS AAC have their configuration only in packets |
| libavformat for demuxing and for `moov`, from each track's first packet; own `moof` writer | Chosen. The gateway needs that writer anyway, and timestamps stay under our control |

## Who decides which samples a unit holds

The first sketch had the MPEG-TS scanner emit complete frames for both planning and the description. A video PES has no
length and ends only at the next one, so in a file whose audio outlasts its video the last frame would be reported units
too late. Now each container only reports cut points, and the description comes from running the gateway's own
`UnitDemuxer` on the finished unit. The two cannot disagree. It costs a second pass over MPEG-TS units.

## What failed

- All AAC tracks in MPEG-TS were dropped from the header. With an empty `moov`, the muxer turns off automatic bitstream
  filters during initialization. Setting the flag again before `avformat_write_header` fixed it.
- The last unit of an MPEG-TS was up to 0.3 s too long, because the last audio PES was assumed to be as long as the one
  before. Audio cut points now have no duration.
- With one frame for each fragment, HLS audio ended 277 ms early: those files have sample durations that do not add up to
  their `tfdt` steps. The extractor now keeps the `tfdt` differences inside a unit.
- Cutting 68 samples at 30%, 60% and 95% gave 204 files, of which 201 were refused as truncated. One MPEG-TS cut fell exactly
  after a PMT, which is a valid file. The other two were an HEVC MPEG-TS cut between packets and an MPEG-PS that kept its
  full video duration. A cut at a round percentage often falls on a packet boundary, which is why the last frame is
  decoded if it has no padding.

## Detecting a truncated last frame

The 3 of 204 above understated the problem, because most of those files declare a length. A second sweep cut 18 files 20
times each at random, MPEG-TS between packets and MPEG-PS at multiples of 1 KiB. ffprobe's packet sizes showed which cuts
were inside a frame.

| Files with an incomplete frame that were saved, of 20 cuts each | Before | After |
|---|---|---|
| MPEG-TS with HEVC | 5 | 0 |
| MPEG-PS with MPEG-1, MPEG-2 and H.264 | 12, 10, 10 | 0 |
| Raw H.264, HEVC and MPEG-2 | 20 each | 0 |
| ASF, DV | 19, 20 | 0 |
| NUT | 20 | 5, all inside an AAC frame |
| Five other MPEG-TS files, MXF, FLV, IVF | 0 | 0 |

The HEVC decoder reads past the end of a slice without an error. The last frame is therefore decoded twice, the second
time with 256 other bytes after it; a complete frame gives the same picture. New pictures are filled with different values
in the two runs, which exposes slices that are missing altogether.

- The first version refused valid AC-3, because libavcodec's parser ends a frame only at the next sync word. The frame is
  now passed to it twice.
- It missed the B-frames that lead an open GOP, which the decoder skips unless it has the previous GOP.
- Two batches of apparent misses were errors of the sweep: it compared ffprobe's JSON by lines, and ffprobe counts one byte
  of an HEVC start code with the previous frame.

Ten raw streams (CAVLC, CABAC, interlaced, several slices, open GOPs, HEVC, MPEG-1, 2 and 4) were also cut at 200 frame
boundaries, and none was refused.

## Unseen kinds of media

113 more files were generated, and compared after export and over HLS. Three gave a wrong result:

- An MPEG-PS whose timestamps wrap lost 93 of its 175 frames without a warning. libavformat makes the times before a wrap
  negative, and the edit list hid them.
- Xvid with packed B-frames got swapped presentation times from `AVFMT_FLAG_GENPTS`, which `FrameQueue` now replaces.
- Opus in MPEG-TS was not offered over HLS.

Two differences remain. libavformat returns no timestamps for the negative times of a Matroska file, so they are guessed,
up to 80 ms differently from FFmpeg. A fragmented MP4 whose edit list hides its first 1.4 s is served without them, while
FFmpeg 5.1 shows them.

## Review against libavformat 5.1

| Behavior | Finding |
|---|---|
| `AV_PKT_DATA_NEW_EXTRADATA` changes a stream's configuration | Was ignored. New H.264 and HEVC parameter sets now precede each keyframe; other codecs are refused |
| Probing ends after 5 MB or a few seconds | Audio that started at 14 s was left out. The limits are now 32 MiB and 60 s |
| In formats without a header, `av_read_frame` adds streams | A remux dropped them silently; it now warns |
| `av_new_packet` and `avcodec_parameters_to_context` can fail | Now checked in the remuxer and the last-frame check |
| MP4 and QuickTime hold different codecs | PCM beside Opus was refused with an error about the video. The second track is now left out with a warning |
| The read callback must return `AVERROR_EOF`, and I/O errors can look like the end of the file | Already handled |

## Speed and memory

A 2 h film of 3.05 GB in memory, splitter only, three runs each. The 32-core host had a load average near 140 and 37% steal
time, so only the ratio to SHA-256 in the same run means much.

| Input | Seconds | Peak RSS, MiB |
|---|---|---|
| `openssl sha256` | 5.0, 5.3, 5.5 | |
| MP4, remuxed (the source is hashed on a second thread) | 4.3, 5.7, 6.0 | 66 |
| Matroska, remuxed | 4.6, 5.2, 6.8 | 43 |
| MPEG-TS (no hash) | 3.0, 3.2, 4.3 | 42 |
| Fragmented MP4 (no hash) | 0.9, 0.9, 2.2 | 41 |
