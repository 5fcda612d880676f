# Copies: all parts of a version together

## Problem

Release 0.3.0 placed each rendition by itself. A rebalance therefore split titles, and streams needed a second reservation, which caused many bugs. With
[tracks](title-tracks.md), a title has 7 to 14 replicas, and a playback needs several of them in one group.

## Decisions

**A copy is derived, not stored.** `ListCopies` groups the replicas by version, group and seed. A record of its own would have needed a marker of its own, and a migration. The seed is part of
the key because a group can have a retiring copy beside a later one.

**One rule for all incomplete copies.** They arise from 0.3.0, from an added track and from a repair. The index lists such titles, so the planner scans nothing else.

| Option | Result |
|---|---|
| Complete every one | A title that 0.3.0 split in halves would double its storage |
| Complete it if it has over half of the bytes | A large added rendition would retire all other copies of a hot title |
| Complete it if it serves some revision; otherwise complete the largest and retire the others (chosen) | A lagging copy keeps playing, and a remainder goes |

A move publishes its target only when that has every stored part. My first plan retired each source replica with its successor; a dub that was added during the move would then have been in no complete copy.

**Revisions are never pruned.** The plan was to keep an earlier one while a stream reserves it. But reservations already pin replicas, and 511 revisions are at most 64 kB. Every ticket's revision now
resolves, and the catalog needs no knowledge of tickets.

**Revision numbers depend on the epoch,** as versions do. Otherwise, an unacknowledged change on an unread node and a later acknowledged one could both be revision 2, with different tracks at one index.
Ranking by the marker's own revision would have needed one more field for each version.

**Exports are spread over the markers too.** With all six in each marker, they would have been two thirds of its size.

**A repair adopts the whole ingest.** It used to keep only the damaged renditions, in another group, which split the title again.

**`--replicas` is the move planner's job,** not the demand policy's. Prepared titles enter every round of the policy, and a library with two copies of everything has 100,000 of them. The copies are outside the budget,
because at the default of 1.38 a doubled library would never get a mirror layer. An outage makes no further copy; an abandonment does.

**Layers.** Demand is reported for the reserved video track, so layers follow it with no rule of their own. Admission prices audio without layers. A preparation gives a smaller rendition the lowest level
at which its viewer costs no more than one of the largest. For a ladder of 4, 2.5, 1.5, 0.8, 0.4 and 0.2 Mbit/s, only the first gets any: 43% of the bytes of equal levels (derived).

## The planner's round

It took 20 s at 100,000 active renditions, because each owner reported every one, and the interval grew with the snapshot to spare the event loop. A crowd waited that long for its first copy.

| Option | Result |
|---|---|
| Only make it faster | Still 2.7 MB of reports twice a second, and linear (derived) |
| The hottest titles by demand | A title with all layers would keep its place, and the tail would get none of a budget that covers 1.7 layers for each replica |
| The 16 hottest of each group by demand, 16 by the value of the next layer, and 2,000 others in turn (chosen) | A group builds 16 layers at a time, so the order is that of the full greedy choice |

The load of omitted titles is one sum for each group. A title that only some owners have reported loses nothing in that round, and is requested in the next. The forecast assigns titles instead of renditions, and the history decays lazily.
With 100,000 streams of about 63,000 titles in 124 groups, a round took 0.87 s, in one run during the resending of markers. An owner still reads all of its active replicas for each report, which was about 1% of its CPU time.

## Search

The page loaded the whole catalog to sort and filter it. Head-ends now keep the names in ICU's numeric collation order, each with 64 bits for its byte pairs, and a request examines at most 100,000.
A trigram index would make a miss constant, but I estimated 2 s more for each start of a head-end, and did not build it. At 100,000 titles, a miss took 11.2 ms and the empty list of damaged titles 11.3 ms, on a busy host: both are the read of etcd.

## The rules as built in 0.4

### Titles

| Term | Meaning |
|---|---|
| Name | 1 to 255 bytes of UTF-8 without control characters, other than `.` and `..`; see [accented names](../docs/design/catalog.md#titles) |
| Title id | Stays with the name through replacement and deletion |
| Version | Rises from 1 and is never reused; only its tracks can change. It skips numbers after a loss of etcd |
| Rendition | One encode; a version has 1 to 16 |
| Track | One video, audio or subtitle stream of a version that is [stored as tracks](../docs/formats/tracks.md). A version can have 256, counting removed ones |
| Replica | One track, or one rendition of an interleaved version, striped over one group |
| Copy | All replicas of a version in one group. They are placed, copied, moved and retired together. A title has at most 6,000 replicas, which are 428 copies of 14 tracks |

If you [ingest](../docs/design/storage.md#ingest) a name that exists, the result depends on the source file.

| Source | Result |
|---|---|
| Same source, title intact | Success; nothing is written, so a directory ingest resumes |
| Same source, title damaged | The title is repaired and keeps its subtitles. If this release cuts the source into other units, that needs the same subtitle files, or `--replace` |
| A backup with subtitles that the title lacks | An error; with `--replace`, a new version |
| Other source | An error; with `--replace`, a new version |

Replacement and deletion apply to new viewers at once. They are acknowledged only when the owner of each group with an
earlier version has read them, so they wait for the takeover if that head-end is dead or cut off.
Admitted viewers finish their version, and its files are removed after the last reservation ends.
To end those streams too, revoke them. Both changes fail with `unavailable` unless each group with an earlier version
stores them on three nodes (two in a group of three). [Abandon](../docs/runbooks.md#abandon-a-lost-group) a group that will never return.
If that group had the only replica of a replacement that was not acknowledged, the previous version is current again.

Adding or removing a track gives the version a new *track revision*, in one step that fails if another client has changed the title meanwhile.
It too fails with `unavailable` unless each group with a copy stores it. If the group that took an added track fails before that, the title's other copies get no new mirror layers, and a
rebuild there may wait for them, until it returns or is abandoned.
Admitted viewers keep their tracks, and a removed one is erased after their reservations. An added track is written to one copy. The others fetch it, and serve the
earlier revision until then; one that lacks the space is retired.

Release 0.3.0 could leave a title's renditions in different groups. The cluster completes the copy with the most bytes that has room, and then retires the
others. Until then, a playback has only the renditions of one group.

### Drain and rebalance

Rebalance to spread the titles over a new group, and drain to empty a group that you want to remove:

```sh
stripecast groups add && stripecast groups rebalance --wait
stripecast groups drain 3 --wait && stripecast groups remove 3
stripecast catalog summary
```

Each title is copied, published, and deleted from its old group after its streams there have ended or, in a drain, [moved](../docs/design/failure-handling.md#streams-that-move), and all nodes but
one of the new group have the copy's commit marker. That also waits while a node verifies or repairs its files of
the copy. A paused stream can delay a rebalance by 30 minutes. The groups may have any size and parity count. A group with one failed node can be
drained; a damaged title must first be repaired or deleted. A group with a failed node receives no moves, so `rebalance --wait` exits 1
and names that node if the groups are uneven and nothing has moved for 30 s; the rebalance itself continues. So does `drain --wait`
if no group can take a remaining title. A drain tries a move that a full disk refuses again after two minutes, and a rebalance leaves it to the next one. A drain omits the mirror layers for which no group has space.

Each command that changes a group, a node or a preparation carries a [command number](../docs/openapi.yaml), and a deletion names its
version, so a request that a paused head-end executes late cannot undo a later one.
