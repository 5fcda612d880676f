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
