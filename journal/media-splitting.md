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
