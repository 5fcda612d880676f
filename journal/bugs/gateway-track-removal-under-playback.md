# A playback's tracks were derived again after a removal

A gateway that first saw a playback after `tracks remove` derived its tracks from two sources that no longer agreed with its start.
The gateway of the start hid both faults with its cache.

| Symptom | Cause | Fix |
|---|---|---|
| `0/0/1.m4s` was a segment of another rendition, and `0/1/1.m4s` of another language | A marker has only the exports of the latest revision | The token lists the track of each number, at one byte each |
| After a stop, the erasure and a new admission, every request waited 25 s for status 503 | Nodes accepted the token's ticket because its successor had the same main replica. The gateway so never renewed it, and kept asking for the erased track's manifest | An earlier ticket is stale unless its successor covers all of its tracks |

The renewed ticket has fewer tracks, which shifts the indexes of the presentation. So a token's `SegmentIndex` names a stored track by its index in the version.

Storing the exports in each `TrackRevision` would also have fixed the first row, but revisions are never pruned and every marker has all of them.
The master playlist can still differ between gateways: if a removed video had its own encode of the audio, a later gateway lists that as an added track.

Tests: `tests/integration/gateway/test_track_removal.py`.
