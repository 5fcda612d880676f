# Ingest of tracks

Status: built. [Titles as tracks](title-tracks.md) has the interfaces; this records what the upload, the commands and encrypted packages taught.

## The cost of hashes

0.3.0 hashes a remuxed source twice: the file and the units. Tracks would need a third pass, for each track's own hash. SHA-256 runs at 1.7 GB/s on a core, and is
a third of the client's CPU time. All runs below alternate with 0.3.0 three times, with the client and a cluster of eight nodes in memory on the same three cores of a host with a load of 60 to 130.
The inputs have two audio tracks. Times are the client's user CPU time and the elapsed time, in seconds.

| Step | MP4 of 0.96 GB: CPU, elapsed | 0.3.0 beside it |
|---|---|---|
| Three hashes | 3.25 to 3.38, 2.72 to 2.83 | 2.27 to 2.59, 2.11 to 2.41 |
| A track's `sha256` covers its unit checksums | 2.64 to 2.83, 2.88 to 2.99 | 2.52 to 2.61, 2.60 to 2.74 |
| The same, again | 2.76 to 2.84, 2.65 to 2.98 | 2.54 to 2.70, 2.40 to 2.53 |
| jemalloc, and the video's header written in place | 3.01 to 3.04, 3.15 to 3.65 | 2.44 to 2.63, 2.89 to 3.16 |
| Unaligned XOR vectorized (final) | 2.60 to 2.74, 3.07 to 4.28 | 2.68 to 2.76, 3.02 to 3.29 |

Writing the header in place was a loss at first: the unit is then unaligned, and its parity took a byte loop, 12% of the profile. jemalloc alone saved 10% of the user time on two small renditions; `M_MXFAST=0` saved 7%.

| Final, elapsed | Tracks | 0.3.0 | Peak memory |
|---|---|---|---|
| MP4 of 16 MB | 0.29, 0.22, 0.24 | 0.20, 0.24, 0.22 | 80 against 76 MB |
| MP4 of 0.96 GB | 3.07, 3.10, 4.28 | 3.29, 3.17, 3.02 | 135 against 131 MB |
| Three renditions, 1.46 GB | 6.41, 6.26, 5.32 | 6.94, 6.62, 6.05 | 138 against 135 MB |
| HLS package of MPEG-TS, 1 GB | 3.87, 3.71, 4.08 | 3.31, 3.45, 4.02 | 146 against 125 MB |

The package remains slower, with 29% more user time. 0.3.0 stored its bytes unchanged, so one hash served both purposes; now the source and the export each need one. They run on separate threads.

The price of the cheaper track hash is that a track id rests on a CRC-64 of each unit. The export's SHA-256 still covers every byte of a rendition, and `verify` computes it for each replica of a video track.

## Repeated audio

Whether a rendition repeats earlier audio is known only at its end.

| Option | Result |
|---|---|
| Upload all, and abandon the repeats | Simple, but six renditions with eight languages write 40 useless replicas |
| Buffer the audio | No bound on memory |
| Skip a track whose first batch equals a known one, and read the source again if that was wrong (chosen) | No extra work for an ordinary ladder |

A rendition with other GOPs cuts the same samples elsewhere. Its audio is uploaded and abandoned, and its export is read back from the prepared replicas for the hash.
Two tracks of one title with equal bytes would have one id, so the second gets a `repetition` in its description.

## Repairs

An ingest that finds a damaged title takes that title's layout. Otherwise a remuxed title from 0.3.0 whose group is lost could not be repaired from its source: tracks would be other content, and no manifest would remain to show that no subtitles are lost.
So the remuxer still can produce interleaved units, which the splitter needs anyway, and no remuxing code became obsolete.

After such a repair no copy had a lost dub, and the head-end granted `tracks add` only beside a complete copy. It now asks only for the intact tracks.

## Wrong guesses

- The stored samples of Shaka Packager had no discontinuity, but its default output, with a clear lead of one whole segment, marks the lead's end with one. The reader ignores that one.
- libavformat 5.1 was expected to measure encrypted parts as it does clear ones. It fails after a seek in them, so their times come from their boxes.
- A directory with both manifests is read through one of them, and only HLS has FairPlay's URI. The second manifest now contributes its systems.
- The check for ranges of zeros refused every FLAC file from FFmpeg, whose tags are padded with 8 kB of them.
- The gateway ranked renditions by their exports and the head-end by their videos, so a source without audio could vanish from the playlist. Both must rank by the video.

## The shared samples

All 26 valid samples, stored as tracks, match their sources through the export and HLS, and 25 through DASH. For audio that outlasts the video, FFmpeg's DASH reader stops with the video, as it does for 0.3.0; the audio alone has its full 13 s.
