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

## The rules as built in 0.4

### Restarted and replaced nodes

A node cannot know whether its disk is current, so after every start it copies its peers' records. It counts toward a read
quorum once it has copied from all peers but `parity_count`: the seven disks of a group of eight still have every position if two
of them are old. A node with an empty disk, or one that 0.2.0 wrote last, needs six peers that have caught up, or else all
seven. It serves viewers once it has copied five peers, or six to an empty disk.

| Disk | What is copied |
|---|---|
| Intact or stale | Records that changed since the disk was last known to be current, with 30 minutes of margin for clock skew. Everything, if the disk has missed the import of a removed group's records in that time |
| Empty, from another slot, or with a corrupt or missing archive file | Everything, at 2% of its link for each peer. The slot's former holders are copied too while they run. The slot does not count as rebuilt until then |

If four or more slots have new holders that have not caught up, or all slots of a group of three or four, the former holders may have the only
copies of a record. The new ones then wait for them, and the group answers no read.

A node notices that its log was restored from a backup of its files: by their inode numbers and birth times, or by a change
after its last commit. A moved data directory, `chown` and `chmod` have the same effect, once. It also notices if a peer has seen a later
commit of its log, as after a revert to a snapshot of its volume; peers learn of a commit within 0.2 s. Such a node needs every peer, or
five current ones in a group of eight. If three or more were restored beside a dead node, idle streams therefore get `unavailable`
until that node returns, and so do URLs unless other groups answer for their shards.

The dead node's disk may then have the only copy of a position or revocation, so neither a spare nor an empty disk takes its slot. That
applies while a restored node has not caught up, and the restored and faulty nodes together are a write quorum: four, or all nodes but one
in a group of three or four. The titles have no redundancy meanwhile; see the [runbook](../docs/runbooks.md#restore-data-directories).

#### Groups of three and four

Such a group has no node for a spare copy, so its owner keeps one, a *hint*. Nodes send it each record that changes, and
fetch those that they lack, twice a second and as part of every catch-up. The owner writes a hint to etcd unless every node
has sent it, drops it when all nodes are up and have it, and keeps at most 100,000 for a group. A seek, an admission, a resume and a
revocation wait up to 0.25 s for that, unless the owner or etcd is known to be down. A periodic report reaches etcd within 1.5 s,
for up to 1,000 reports a second in each group.

etcd also has a counter that each node raises on its disk every second or two. A node whose disk matches it catches up from all
peers but one, so the group resumes every stream after a power loss that leaves one node dead.

A node needs every peer if its disk is old, if etcd has lost the counter, if a write quorum ran on for over a second after it stopped, or if
it had run for 2 s without the owner or etcd when it stopped. After a start, a write without them suffices. While one peer is
dead, the group then admits new viewers and resumes the streams that have played since the
restart. Other resumes and [account lists](../docs/accounts.md#guarantees-during-faults) fail with `unavailable` until that node
returns or a spare replaces it. A group of four still answers for URLs and stores revocations; a group of three does not.

### An owner's failure without etcd

Only a group's owner admits and resumes its streams, and a new owner needs etcd. If the owner fails while etcd is down,
another head-end *claims* the group from its nodes after 4 to 7 s, and serves its streams until the owner or etcd returns.
A read quorum stores the claim on disk and rejects the previous holder from then on. A claimant changes no title or
assignment, and `status` does not show its admissions.

A head-end can claim no group if it has started during the outage, or has missed the last change of the catalog or the group, and it does not serve
a group whose removal may have reached etcd. Admissions and resumes then fail with `unavailable` until etcd is back. Playback and
seeks continue, and that time does not count toward the 30 s for which a reservation is kept.

### Streams that change group

A stream id names its home group, unless it has an `idempotency_key`; its [account shard](../docs/accounts.md#account-shards) always names its present group. If a resume needs a new reservation and gets it in another group, the record moves
there and the home group keeps a pointer. A resume of a replaced title continues in the new version at the same media
time, unless the stream still has its reservation on the old one. If the new version lacks the stream's rendition, it
continues in the highest, and if it is shorter than the position, at its end.

A film that is saved under the name of a deleted one inherits no positions: those streams get 404.

Removing a drained group first copies its records to the nearest lower group, or else the lowest, which then answers for
its stream ids. A group of three or four needs all its nodes for that. Resumes of those streams wait during the final, incremental pass. If the owner loses etcd then, they wait until it
knows whether the group was removed. Draining groups are removed in ascending order.

### Memory and disk use

A node keeps the records of active streams in memory. A record moves to disk within 74 s of its stream's end, or an hour
after a revocation, and expires after 32 days. A node deletes it only after 32 days by its own running time too, so a
clock that is ahead loses no position. Until it is corrected, resumes of the positions that it takes for expired fail with `unavailable`; account lists still have them. After downtime, and on a new disk, deletion can
lag by 30 days, and an expired stream can then stay listed and get that error instead of 404.

| Positions of | On each node | In the cluster |
|---|---|---|
| One stream, with a 10-byte `account` (measured in the [soak test](../tools/scenario/README.md#soak-test)) | 108 bytes | 864 bytes |
| 30 days of 12,000 viewers with 10-minute sessions, on 48 nodes (computed) | 0.9 GB | 43 GB |

Each stream also has a copy of about the same size in three groups. File system blocks add at most 16 MiB to each node.
