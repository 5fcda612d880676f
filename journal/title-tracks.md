# Titles as tracks: interfaces

Status: built, except for encrypted packages with several periods. [Ingest of tracks](track-ingest.md) has the measurements of the upload.

## Problem

A stored unit interleaves all tracks, so a gateway parses and copies it for each request, and a node cannot serve it. Eight languages
double the egress, a dub needs all sources again, and encrypted packages are refused because only libavformat could interleave them.

## Timescales

When a segment has another timescale than the one before, hls.js derives its offset again, from a decode time and a listed time that it has corrected by
presentation times. With B-frames, each change between renditions of 29.97 and 59.94 frames/s left a gap. Stored video therefore always has 360 kHz, which represents
24000/1001 exactly, as 90 kHz does not. A gateway converts an interleaved title only if the listed renditions differ, and the playback's token keeps that choice.

| Option | Result |
|---|---|
| Convert every interleaved title | One rule, but every player that keeps an init segment through the upgrade would misread the next segment |
| Decide from the renditions that a gateway has loaded | A takeover under load has fewer, and would change the timescale under the player |
| The least common multiple | An added rendition would change it |
| Negative composition offsets | They avoid the gap, but FFmpeg 5.1 delays such a track |

## The media core

`TrackSplitter` takes the fragments that `DescriptionBuilder` has already parsed, and passes them to `TrackPackager`, as the gateway does. The difficulty is that a unit's
times depend on the whole description: one still picture among B-frames gives all of a track new decode times.

| Option | Result |
|---|---|
| Describe first, then read again | Twice the reading for every film |
| Always assign new decode times, with a look-ahead | A second timing rule, which no browser has been tested with, and uneven durations at 24 frames/s |
| Predict from the first frames, check at the end, and repeat if wrong (chosen) | One rule, and the same bytes as a conversion. Of the 46 test samples, two need the second pass |

Encrypted tracks pass through the same code. `EncryptedContainer` interleaves them as a remuxer would, but copies sample entries, and has `FragmentSlicer` divide
`senc`, `saiz` and `sbgp`. A unit has one `moof` box for each source fragment that it touches, because joining them would mean renumbering their sample groups.

In a trial by hand, Chromium decrypted the divided `cenc` and `cbcs` tracks with ClearKey after a seek, and failed with a wrong key.

| `split-tracks` on 1.1 GB in memory; three alternate runs on three cores of a busy host | Interleaved units | Tracks |
|---|---|---|
| MP4 | 1.24 to 1.40 s, 78 MB | 1.19 to 1.42 s, 78 MB |
| MPEG-TS | 2.55 to 2.65 s, 59 MB | 2.53 to 2.64 s, 63 MB |
| Fragmented MP4 | 0.25 to 0.38 s, 49 MB | 0.32 to 0.41 s, 53 MB |

That is one more copy of each byte. The upload is not measured: it will hash the video twice, for its track and for the export, which needs a second `WorkerSequence`. A source
that is not remuxed also needs its own hash, since its units no longer are the file.

Two wrong guesses. Joining the fragments of a unit in the gateway too made `AVERAGE-BANDWIDTH` 26% too high for a file with one fragment for each frame, because stored byte counts
include their headers; only stored tracks are joined. And FFmpeg 5.1 seemed unable to decrypt the result, but it applies the last fragment's parameters to all of any seekable file without a `sidx` box. From a pipe it decrypts both schemes.

## Catalog and markers

This is built; [copies](title-copies.md) has what changed on the way.

A node knows a replica, a manifest and one `RenditionInfo`, which it finds in one function, `GetMarkerRendition`. So a track is stored
exactly as a rendition is today, and no file format of a node changes.

```proto
message TrackInfo {
  enum Kind { VIDEO = 0; AUDIO = 1; SUBTITLES = 2; THUMBNAILS = 3; }
  fixed64 track_id = 1;      // The first 8 bytes of manifest_sha256. Equal ids mean equal bytes, also after a restore.
  Kind kind = 2;
  RenditionInfo storage = 3; // `sha256` covers the units' checksums. Admission prices it like a rendition.
  string language = 4;       // These three serve `tracks list` and a library viewer's choice without a manifest.
  string name = 5;
  bool is_default = 6;
  fixed64 boundary_hash = 7; // Of the unit durations.
  uint32 height = 8;         // For a signed URL's highest resolution.
}
message TrackRevision {
  uint32 revision = 1;
  repeated uint32 tracks = 2;  // Indexes in TitleInfo.tracks, in the order of the playlists.
}
message TitleInfo {
  repeated RenditionInfo renditions = 4;       // Stays the API's summary of each export.
  repeated TrackInfo tracks = 5;               // Append only; at most 256. Empty for an interleaved version.
  repeated TrackRevision track_revisions = 6;  // The current one last. None is pruned.
}
message RenditionInfo { repeated uint32 export_tracks = 14; }  // The video, then the audio of its source.
message ReplicaInfo { optional uint32 track = 8; }             // If present, it replaces `rendition`.
```

- A **copy** is the replicas of one version in one group. It is no record: `ListCopies(title, version)` groups the replicas. It serves a
  revision if each listed track has a serving replica. Ingest, copy, move and retirement change all replicas of a copy in one transaction,
  and their markers are one write (`is_continued`). Mirror layers, damage and repair stay with each replica.
- The replicas of a copy share a **seed**, which a later track inherits. Copies keep different seeds.
- A **marker** has the revisions and its own `TrackInfo`; the other entries of `tracks` are empty. An entry takes about 300 bytes, so
  the 14 markers of six renditions and eight languages would otherwise take 59 kB on each node instead of 4 kB. A restore unites the entries, and takes
  the revisions from the marker with the highest `revision`. A track change raises that, and is acknowledged after a marker quorum, like a publish.
- A removed track's replicas retire, and are deleted when no reservation covers them. Its index is not used again.
- `Ticket.track_mask` ([credential](playback-credential.md)) has a bit for each index in `tracks`.

| Option | Result |
|---|---|
| Tracks as further entries of `renditions` | No change on nodes, but the documented `renditions` of the API would list audio |
| One replica for a copy, with all tracks in one layer file | Fewer files and markers, but a dub rewrites it, and layers could not follow what is watched |
| A new version for each track change | It needs no revision, but replicas belong to one version, and a new version ends CDN caching and idle playbacks |
| Random track ids | A restore or a repeated `tracks add` would give equal bytes a second name |

## Manifest and units

A track has a format 1 manifest. `timeline.init_segment` is its init segment, which no unit contains. `media_description` has that
header and one track, whose times are in the stored timescale. A unit is what the gateway serves for it today, with track id 1. A unit without samples is an 8-byte
`free` box, so that indexes stay aligned; segments skip it. Subtitles are a track of one unit, the serialized `SubtitleTrack`, which also takes cues out of the unpaced description.

A rendition's video and audio are cut together, by `UnitPlanner`. Renditions with equal keyframe times therefore get equal boundaries without
coordination. Others keep their own, because a cut inside a GOP would cost them every segment's keyframe. An added audio track is cut at the first video track's times.
Audio of a later rendition is discarded if an earlier track has the same samples, times, format and label. Another encode of one language is kept.

## Streams

A ticket has the revision and a mask. It reserves its highest video and its largest audio, and pins the replica of every track in the mask. A library viewer's mask is only the
two tracks that it plays, so its price follows from the same rule. The ticket also names both replicas, so that a subscription needs no marker, as before. The audio choice is stored as the
user's text, because an index or an id would mean nothing in a replacement.

A resume that inherits a reservation chooses its tracks again, in the same copy and with the same video. Keeping the old mask would hide a new dub after a reload of the page, and a new
reservation could be refused in a full group. The price may thus rise by the difference between two audio tracks without a check.

Streams that span groups are gone. Stored tickets lose their renditions in other groups as they are read, for which `lower_renditions` has a new field number: group 0 is not
serialized, so a reserved field inside the old entries would not have shown that a record needs the upgrade. One flag remains, because a secondary copy of 0.2.0 must not pass for a position.

## The library viewer

A pushed unit is a unit of the video followed by the audio units that start during it, in one range of offsets. The schedule, the hedging and the arrival model thus did not change,
and the viewer needs no timeline of the audio. It verifies each part, and `TrackJoiner` makes one stream of them, which from unit 0 on is the export of those two tracks.

| Option | Result |
|---|---|
| A second session for the audio | A session costs far more than its bytes. With 500 viewers on eight nodes without TLS, the servers used 0.43 and 0.45 cores for 4 Mbit/s, and 0.24 and 0.29 cores for 128 kbit/s, in two runs each on a busy host |
| A part index in slices and requests, and a second session only for audio with other boundaries | The first plan. It needs both mechanisms, and such an audio unit is released as little as 2 s before its video is due |
| The video's sender appends the audio, and fetches it from its holder if the boundaries differ (chosen) | One mechanism. Such audio crosses the group twice, which admission prices. A late holder is bypassed by a reconstruction |

The first unit after a seek also gets the audio unit that is playing at its start; without that, up to 2 s were silent. The audio has no prefix XOR, which would need a second sum
and a second mirror level in the schedule. At 128 kbit/s beside 4 Mbit/s, that raises the price by 1% to 2%.

| 250 viewers of 4 Mbit/s on eight nodes with TLS, on three cores of a busy host | Interleaved | Tracks |
|---|---|---|
| The nodes' cores with one audio track, in three alternate runs | 0.336, 0.340, 0.325 | 0.349, 0.364, 0.350: 4% to 8% more |
| Egress with one language | 1,043 to 1,045 Mbit/s | 1,044 to 1,046 Mbit/s |
| Egress with eight, in one run | 1,273 Mbit/s | 1,039 Mbit/s |

Tracks add one read and one write for each unit. Sharing the write with the video's last slice was not tried.

## The default export

It is frozen, because `sha256` covers it. [The format](../docs/formats/tracks.md) has the layout: the merged headers of `export_tracks`, then their units by time, with new track ids and sequence numbers.
Like a served segment, it lacks the audio that an edit list hides, which today's export keeps. Ingest hashes it while it uploads. If a later rendition's audio was discarded for a track with other boundaries, it reads that export back before it publishes.
One `moof` for video and audio, as today, was rejected: it would freeze the fragment writer too, and a viewer would parse every sample.

## Segment names

`RENDITION/TRACK/NUMBER.m4s` is documented and stays, with the checksum of `segment_index.h`. For tracks it resolves through `export_tracks`. New playlists use
`tracks/TRACK_ID/FIRST-LAST.m4s`, `init.mp4` and `playlist.m3u8`. Any unit range of up to 12 s is valid, so a later release may list other segments. For an interleaved
title, `TRACK_ID` is `RENDITION.TRACK.PACKAGING_VERSION`, where the version also states the timescale. A DASH `SegmentTemplate` can state only a number or a time, so the MPD uses
`t$Time$.m4s`, the segment that starts at that time. A `SegmentList` would name ranges, but take 60 bytes for each segment of each track.

A playlist under the old name keeps listing numbers, so that a client which joins that directory and a listed name still works. To the playlist writers, a stored track is a `Rendition` with one track. Renditions
that bring their own encodes of one language would list it several times, so the audio of the exports is united as for an interleaved title, from the lowest bitrate up. An added track is always listed.

## DRM

Each track keeps its own `pssh` boxes, `tenc` and both sample entries of a clear lead, so several keys need nothing more. What only the manifest states, such as
FairPlay's `skd://` URI or a `cenc:pssh` element, goes into `MediaTrack.key_systems` (system id, HLS key format, URI, `pssh`), which both writers prefer to the
header. `SAMPLE-AES` and `SAMPLE-AES-CTR` with fragmented MP4 are accepted; `AES-128` and encrypted MPEG-TS stay refused, because they cannot be cut.
`EncryptedContainer` refuses several periods, and discontinuities other than the one that ends a clear lead.

## Commands

| Command | Steps |
|---|---|
| `tracks add TITLE FILE...` | `BeginIngestRequest` with `base_version` and `base_track_revision` grants replicas in one copy's group, with its seed. The publish appends the tracks and a revision, and fails if the base has changed. Other copies fetch the tracks, and serve the earlier revision until then. A duration that differs by over 1 s and 1% is refused with both values |
| `tracks remove TITLE ID` | One numbered command appends a revision. The last video track is refused. If an export loses a track, the client first computes its new `sha256` |
| `tracks list` | Reads the catalog only |
| `titles convert` | Reads the units, passes them to `TrackSplitter` with the stored description, and publishes a replacement with the same `first_version`, unit times and `source_sha256`, so positions hold. `sha256` changes, which the command prints |
| `export --all-tracks` | The interleaver with all current tracks; subtitles become timed text |
| `export --backup` | `stripecast backup 2` for tracks: the `TitleInfo`, then each current track's manifest and units. Interleaved titles keep format 1 |

`IngestGrant` lists replicas in advance, but the number of tracks is known only after reading. So the grant has the seed, and the ingest adds each replica with
`POST /v1/ingests/ID/replicas`. The publish names those to keep, and the others get tombstones, as after an abort.

## Stored data

Nothing is rewritten: a version without `tracks` is interleaved. The catalog's format version and the marker log's rise, because 0.3.0 would take a track for rendition 0.

For an interleaved version, a copy is its renditions in one group. 0.3.0 has left incomplete ones. The planner's first job is to complete the one with the most bytes
that has room, by ordinary copies, and then to complete or retire the others; it never retires a rendition's last replica. Until then a playback lists the renditions of
its own group. Stream records with `lower_renditions` in another group lose those entries when they are read.
