# Storing positions and fencing viewers

## Admission waits for a write quorum

The first plan was to admit from the owner's memory, with no round trip to nodes. It has two holes. A stream whose owner
and viewer both crash before the first report cannot be resumed, although it was admitted. And a ticket of a deposed
owner is unknown to the next one, so nodes would need to tell old-term tickets that were recovered from those that were
not. Waiting for three syncs closes both: the next owner's read quorum intersects every completed write, and the ticket
needs no term. The viewer then need not wait for its own start position, so a start still has one sync in it.

## The store

A group at peak ends about 3.3 streams a second, or 8.6 million in 30 days: too many for memory.

| Option | Why not |
|---|---|
| LevelDB or SQLite | Neither runs on the `Disk` interface, so the simulator could not cut its power |
| One sorted table, merged with memory | Each merge rewrites hundreds of megabytes, and a full catch-up needs hundreds of merges |
| Immutable tables by age | Needs Bloom filters, and a many-way merge for catch-up |
| Growing log segments | Each sync of a growing file commits the file system's journal, behind rebuild writes |

Chosen, on these estimates and without building the others: two preallocated log files that alternate, and 4,096 bucket
files for idle records. A lookup of an idle stream reads one bucket, about 200 KB at full size. The log also keeps working
on a full disk. Sixteen files for recently ended streams were added later; see [flatness.md](flatness.md).

A restarted node always catches up, since a stale disk looks like a current one. Copying everything each time would take
minutes at full size, and a rolling restart would then leave no read quorum. The log therefore stores when it was last
current; a stale disk carries a stale mark.

## Repeated resumes

The whole-system simulator failed a third of its seeds: the client repeated a resume that a paused head-end still held,
both attempts ran, and the second evicted the viewer that the first had started.

1. Fence the old viewer only when the new ticket is first presented. No client change is needed, but 8 of 60 seeds failed.
   Between the grant and its use, the old viewer could complete a seek, or renew and take the stream back.
2. Fence at once, and put a client id and sequence number in the request and the ticket. A repetition returns the same
   epoch, and a lower sequence is rejected. No position or eviction failure in 120 seeds. Chosen.

A list of the last eight requests came next. It could not reject a request that had never run: one that a paused head-end
held while its client crashed and another resumed.

3. A deadline in the request. It would compare clocks between machines.
4. Drop a request whose connection has closed. A client that loses power closes nothing.
5. Make the resume conditional on the viewer epoch from a lookup just before. A delayed request then fails whenever any
   other has started a viewer, and only a client that is still waiting looks up and tries again. It replaces the list, and
   costs one more quorum read for each resume. Chosen.

## A stale disk in a group of three

A position is on nodes A and B. B dies, and A returns with an old disk. A and C cannot tell this from a power loss after
which B stays down, so no rule gives an answer in one case and an error in the other.

| Option | Result |
|---|---|
| Count after copying from one peer (the earlier design) | An older position |
| Wait for both peers | No wrong answer, but the owner cannot recover reservations, so the group admits no one |
| Answer after one peer, and mark each record that no viewer or admission has written since the start | Only resumes of idle streams fail. Chosen |

Recovery of reservations ignores the mark, because polling adopts any stream that it has missed. Once a spare replaces B,
both copies are gone and the older position is all there is; refusing it for good would also refuse every position after an
ordinary power loss with one dead node.

Larger groups had a related gap: a node stopped copying after a read quorum of peers, which could include a second stale
disk and omit the only current one. It now counts from then on, but finishes the other copies.

## No resume without an owner

If a group's owner fails while etcd is down, the group resumes no one until etcd is back. These designs would avoid that, and
none was built:

- Any head-end reissues the ticket of a stream that has a reservation, in the dead owner's term. Nothing would fence two
  such head-ends from each other: one that pauses between its read and its write would later restore an old position.
- Head-ends elect an owner through the nodes, with a ballot below the term. To be safe, a node must sync each ballot before
  it answers and recover it after a stale disk, and the deposed owner's replica pins must be invalidated. That is a second
  consensus protocol, for a failure of two etcd members and a head-end at once.
- Any head-end signs the current epoch again and writes nothing. The previous viewer is then not fenced: two viewers share
  one reservation, and the old one's reports or seeks can replace the new one's position.
- Any head-end writes the epoch that it read plus one, so that a delayed write loses to later reports. Two clients at two
  head-ends then get the same epoch. Unique epochs bring back the delayed write, and a conditional write needs intersecting
  write quorums, which three of eight are not.
- Any head-end writes a fence first and reads the position afterwards. The position is then right, but a delayed fence
  evicts the viewer that another head-end has started, unless epochs are ordered by clocks of different machines.
- A standby sends the nodes a configuration with the next term, which is adopted when etcd returns. It cannot tell an outage
  from its own partition. The real owner may meanwhile commit a spare under the same version, which the adoption would undo.

The error is `unavailable`, which clients retry, and the reservation's clock stops. docs/design/positions.md states the limit, and
`test_reservation_outlasts_an_outage_of_the_owner_and_etcd` checks it.

## The cost of a report

At 12,000 viewers, reports took about 4% of all CPU time: three tree lookups, a copy of the ticket, and a copy of each
record for the commit. An attachment now holds its record, which a report changes in place and a commit serializes in place.

## Short updates

A soak of 0.2 found the nodes' disk use growing by 3.8 MiB, against a bound of 1. Each report had logged its stream's whole record.
Format 3 logs only the fields of the report, a fifth of the bytes, and its log files are less than half as large.
