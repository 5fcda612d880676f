# Ingest and export that lose nothing silently

## Problem

Five scripts showed content that vanished with exit status 0: audio that only the highest rendition had, a film whose name
starts with dots, a Windows-1252 cue, all frames after a new PMT, and an HLS package that became one title for each segment.
The runbook's backup kept one rendition and no subtitles. Reading the code for other `continue` and `return` statements that
discard input found more: a second `moov` or Matroska segment in joined files, cues without a duration, empty tracks, chapters,
and ADTS headers that change in mid-stream.

## A changing program map

| Option | Assessment |
|---|---|
| Refuse or warn | Simple, but broadcast recordings change their PMT at programme boundaries, and their frames are intact |
| Remux with libavformat's `merge_pmt_versions` | Not built. The title would no longer be the source's bytes |
| Follow the PMT while splitting | Not built. The movie header is fixed at unit 0, so a track that appears later could only be named |
| Read all tables first, and store each track's PID ranges | Chosen. Swapped, new and added PIDs all play, and the gateway needs no PMT parser |

The cost is one more pass over an MPEG-TS file. Ingesting a cached film of about 520 MB into a group of three nodes on a
shared 32-core host took these times, with the old and the new program alternating:

| Source | 0.1.0, s | Now, s | What is new |
|---|---|---|---|
| MPEG-TS | 0.60, 0.62, 0.63 | 0.73, 0.70, 0.74 | The table pass, and the inspection of frames |
| MP4 | 0.61, 0.64, 0.60 | 0.61, 0.67, 0.67 | The inspection of frames |

libavformat describes a PID by the last PMT that it has seen, so each stream is probed only in its own byte range. Tables
are compared by content, because joined files repeat version 0.

The new test counted 62 AC-3 frames where the source had 63. libavcodec's parser ends a frame only at the next sync word, so
0.1.0 lost the last frame of each AC-3 track in MPEG-TS. The parser is now flushed after a PES packet of whole frames, but only
for descriptions of version 2: the stored sample counts of version 1 depend on the old behavior.

A change of the AAC configuration in MPEG-TS is only named. Playing it needs a second sample entry, with a discontinuity in HLS
and a period in DASH, for all tracks of the title.

Fourteen further variations, tried after the tests passed, found four more silent cases: a joined ASF file lost its second half,
and changes of Opus channels, E-AC-3 channels and the MPEG audio layer were not named. Each is now a test.

## Packages

libavformat has HLS and DASH demuxers. They were not used, because ingest must know which files a package owns even if it
is broken (or its segments become titles), must fail at a missing segment, and must open no URL. The readers here turn a
manifest into byte ranges, and a concatenation of ranges is an `InputFile`. So every existing truncation check applies, and a
package with one muxed track is stored unchanged.

## Subtitles

libavcodec drops a cue that is not UTF-8. Such cues are now collected and converted together. The track's language chooses the
code page; otherwise ICU's detector does, but only from 20 non-ASCII bytes, because its n-gram statistics need text. Ingest
always names the encoding that it assumed.

WebVTT has its own small parser, which keeps cue settings and voice tags and reads `X-TIMESTAMP-MAP`. Its first version accepted
the malformed time `00:00:0x,000`, because `absl::SimpleAtod` reads hexadecimal numbers.

Subtitle files could have been part of `source_sha256`. Then it would no longer equal `sha256sum` of the film, and repeating the
ingest of a library saved by 0.1.0 would fail for each film with subtitles. Each subtitle track has its own hash instead, and a
repeated ingest names the files that the saved title lacks.

## Backup

| Option | Assessment |
|---|---|
| A directory of renditions and WebVTT files | Readable by other tools, but not atomic. A second split loses track names and `source_sha256` |
| One Matroska file | Cannot hold unchanged MPEG-TS or encrypted MP4 byte for byte |
| Each manifest followed by its units | Chosen. It restores the same hashes, is verified by the checksums taken at ingest, and streams |

## Playlist attributes

Titles of 0.1.0 have no color or role fields, but their movie headers have more than expected: libavformat had written `kind`
boxes for audio dispositions, and a `colr` box. It writes that box only if primaries, transfer and matrix are all known, so an
H.264 title with only an HLG transfer still came out as SDR. Opening libavcodec's HEVC decoder on the `hvcC` box gives the
values; for H.264, the gateway parses the sequence parameter set itself.

One HLS audio group for each codec is what RFC 8216 intends, but only if each codec has the same members. An unflagged AAC
commentary beside an AC-3 main track would otherwise hide one of the two, so the names must match too.

## The rules as built in 0.4

### Discontinuities

All tracks and renditions of a title share one timeline, so video, audio and cues stay synchronized however many parts it has.

| Source | Where a part starts |
|---|---|
| An HLS discontinuity, or timestamps that go back in any file, or that all tracks skip by over 10 s in MPEG-TS (in a package, by more than its declared duration) or by over 10 min in MPEG-PS | All tracks get one offset, the smallest at which none overlaps its earlier frames. No frame is dropped; a picture stays a little longer if the audio outlasts it. `EXTINF` does not matter |
| A DASH period | At its start time, less its `presentationTimeOffset`. Frames and cues outside the period are left out. A track continues with the one of the same language, roles, format and id |
| Several files with `--title` | Their first pictures coincide |

If only one track goes back, by up to 10 s, it keeps its timestamps, and its overlapping frames get no duration. In MPEG-TS, up to
four consecutive timestamps that contradict their neighbors are ignored.

A cut inside a GOP, by a period or by an MP4 edit list, hides frames that later ones need. Ingest keeps those, presents them within a
few milliseconds before the cut, and warns. With open GOPs, they include the source's previous GOP. At the film's end, one of them can be the last picture.
WebVTT segments without `X-TIMESTAMP-MAP` count from MPEG-TS time 0, or from 1.4 s if the video starts there, as FFmpeg's
does. If that would put cues before the video, they count from its first frame.

### AAC that changes its format

Players fix the format of a track at its start, while AAC in a broadcast or between advertisements can change it. They get one
track in the format that lasts longest.

| The rest differs in | Result |
|---|---|
| Only HE-AAC's extensions | The track declares them throughout, without loss |
| Only its channels, among mono, stereo, 3.0, 5.0 and 5.1, but not HE-AAC v2 | Silent channels complete the track to 5.1, without loss |
| Its sample rate, profile or any other layout | Those frames are encoded again at 96 kbit/s for each channel, with a warning |

New frames are AAC-LC. In an HE-AAC track they lack the upper octave, and in version 2 they are mono. So if they would be over 5% of such
a track, all of it becomes AAC-LC at the full rate instead, except in an MPEG-TS file of over 5 minutes.

If the longest format has a custom layout (a program configuration element, as for dual mono), the track becomes stereo, 5.1
or 7.1. MPEG-TS stays unchanged, because its media description holds the new frames. It holds 8 MiB of them, so over about 6 minutes
of stereo get a lower bitrate. Over 17 minutes would get less than a third, and are not encoded: ingest warns that HLS and DASH play only the
longest format correctly. Encode such a file's audio in one format.

### Refused files

Ingest refuses the following files. Its error names the cause, and it saves no title.

| Cause | Detected by |
|---|---|
| Empty, not a video format, no video stream, or video or only audio that MP4 cannot hold (Theora, planar uncompressed video, WMA) | The header |
| Truncated MP4 | Box sizes, the sample index, `sidx` and `mehd` |
| Truncated Matroska, AVI or ASF | Element, chunk and object sizes |
| Truncated or corrupt MPEG-TS | A partial packet, a missing sync byte, PES lengths, and decoding a last frame that has no padding |
| Truncated MPEG-PS or raw video | Decoding the last video frame, and the length of the last audio frame |
| A track other than H.264, HEVC and AAC whose configuration changes in the container | Its packets |
| MPEG-TS whose video changes its codec | Its program maps |
| MP4, Matroska or AVI files joined with `cat` | The second header |
| Other truncation | An incomplete packet, or packets that end over 2 s before the declared duration |
| A range of zeros or other bytes in place of frames, as in an incomplete download | The elements of Matroska, AVI, FLV, MXF, ASF and MPEG-PS, and the frames themselves |
| A truncated segment of a package | Its last packet or box, and a gap before the next segment that the manifest or the continuity counters do not explain |
| Encrypted or scrambled Matroska, WebM, MPEG-TS (also with SAMPLE-AES), MPEG-PS, FLV, MXF or ASF, or an encrypted MP4 that is not fragmented | Its headers and packets |
| Encrypted MP4 with fragments that lack their initialization vectors, as from FFmpeg 5.1 | Each fragment's `senc` or `saio` box |
