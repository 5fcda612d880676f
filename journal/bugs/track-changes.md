# Code that assumed a title's tracks come from one ingest

These were found by using `tracks add` and `tracks remove` on titles that differ from the first tests' single MP4 file.

| Symptom | Cause | Fix |
|---|---|---|
| `--default` did nothing beside MP4 audio. Without it, an added M4A file became the default of an MPEG-TS title | The first flagged track won, and muxers flag a file's only audio | An added file's own flag is dropped. The latest flagged track that is in no export wins |
| `--language` and `--name` labelled only a file's first audio stream | They took the path of a manifest's label, which describes one track | `TakeAudioLabel` |
| After a rendition was added, `ingest` of the original source said that the title exists, and could not repair it | The catalog compared the sources with all renditions | It also accepts those of the first revision |
| After a rendition was removed, a resumed library viewer got another one | A ticket keeps a rendition's index, and the later ones shift | `UpdateRenditionIndex` |

| Option for the default | Result |
|---|---|
| A flag in `TrackLabel` (chosen later) | Exact, also for subtitles. It changes the stored format, which was unreleased |
| Tracks that the first revision lacks | A restored backup has one revision |
| Tracks that are in no export (chosen first) | Survives a restore. A removed rendition's audio is in no export either, so a track with an exported track's label does not count |

Subtitles are in no export, so two flagged ones could not be told from Matroska's habit of flagging all, and `tracks add` only warned. `is_chosen_default` replaced
that warning and the comparison with the exports.

An original video of a ladder that mixes containers was added a second time. The ingest had aligned it with the other sources, so its times and its track id differed. An addition now
also recognizes a rendition by its `source_sha256`. An equal track is still uploaded, because that repairs a damaged one.

## An unacknowledged addition damaged its title

Rollback seed 89: the group that took an added track lost power before a quorum had its marker, while the title's other copy stored markers with the new revision. After a loss of etcd, that revision
listed a track without a replica, and the orphan was erased. I first suspected a torn write of the marker log, but a batch there is atomic.

Dropping such a track during the restore would also hide an acknowledged track that was really lost. So the other copies' markers now wait until the added track is durable (`AwaitsAddedTrack`).

## A lookup during a restore undid a change

Rollback seeds 67, 169 and 240, of which CI runs only the first: a change was acknowledged while the group of another copy was unreachable. After a loss of etcd, that group was restored first, and lookups gave its
earlier revision until the other was. Replacements already waited for every group with the title; now changes of tracks do too (`IsTrackChangePending`).

**With three copies,** found by reading: `SendTitleMarkers` made two passes, so with three copies that each lack different tracks, one was skipped twice and the change was acknowledged without it.
It now repeats while a pass releases a waiting copy. Answering `unavailable` after two passes would have been right too, but would fail in a healthy cluster. Test: `IncompleteCopyTest`.

## An earlier default could not become the default again

`is_chosen_default` is part of a track's bytes, so the repeated command found its track listed and changed nothing, while the last such track stayed in effect.

| Option | Result |
|---|---|
| Remove the track and add it again | Two changes, between which a failure loses the track; it also ends the playbacks that use it |
| A default in `TrackRevision` | Gateways, backups and the markers' merge would all have to carry it |
| A revision that moves the track to the end (chosen) | No reader changes, and a backup keeps the order. The track is uploaded again, as for a repair, and the upload is discarded |

Such a revision uses up no track index, so it needed a limit of its own: every marker lists all revisions. From 100 revisions on, it is refused with the remedy.
