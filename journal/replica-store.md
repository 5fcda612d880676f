# The replica store and its repair paths

## Problem

A node must serve within 5 s of a restart with 17,000 replicas, never acknowledge data that is not durable, never answer
for the wrong slot, and never delete data because a catalog was lost.

## Decisions

**The directory listing is the index.** The options were an embedded database, an index log, or state in file names. The
first two are a second record that can disagree with the files after a crash. With the group, slot, replica and layer in
each name and a rename as the completion step, a restart is one listing. Measured: with 34,000 (empty) files and a 5 MB
marker log that repeats one marker 17,000 times, a node was serving 0.78, 0.82 and 1.15 s after its start, with a warm
cache, on a 32-core host at a load average of 220. A cold cache was not measured.

**Markers are a log.** The first design renamed a `.prepared` file to `.committed`. But markers change with every mirror
layer, and the catalog restore needs their contents. A file for each costs two syncs for each change and 17,000 reads for
a restore. A log needs one sync for each batch.

**A prepared replica is served without a marker.** A ticket already proves the publish. Waiting for the marker would stall
viewers whenever a head-end died between the transaction and the markers.

**Removal is a predicate, not a procedure.** One class decides whether a file is garbage, and runs after each marker and
periodically. No error path needs cleanup code, and a file that reappears after power loss is removed again. The first
version took no lock. Review showed that a delayed removal could overtake a new writer of the same partial file and leave
zeros in an acknowledged layer, so removal now holds the replica's lock.

**A rebuild resumes by verification.** A progress record would need its own syncs. The manifest already has every checksum,
so the builder reads the partial file until a piece fails. The same step keeps the progress when a survivor pauses.

**Readers never gather.** An export or a copy could fetch seven pieces and XOR them, but a copying node would then receive
seven units for one. A survivor runs the chain instead. A piece's bytes do not depend on the seed, so each node of a copy
fetches only its own pieces, and rebuild, mirror and copy are one builder with three sources.

**Lost stripes become zeros and a flag.** Refusing the title would leave all its other stripes without redundancy. Zeros
fail the checksum, so they are never sent. A peer that lacks the whole replica is found by a probe first, so that no file
of only zeros is written.

**Scrub has no cursor.** A cursor in memory never finishes a week-long pass on a node that restarts daily, and one on disk
is another format. Each replica is due at a hashed phase of calendar time. The cost: a replica that is due while the node
is down waits one more interval.

**Coroutines.** A restore is about ten asynchronous steps with retries. `base/task.h` makes them sequential code, and
cancellation is destruction, as the simulator requires. The push path keeps callbacks.

## Faults found

- Markers that a dead node had not acknowledged reach its spare before the owner's list does, without a popularity. Those
  are the markers of the hottest titles, which would have been rebuilt last. Found by review; the queue now raises a job's rank.
- With two disks of a group replaced, a repeated ingest of the lost title succeeded as "already saved". The rebuild had
  ended, and the damage was not yet in etcd. Found by `test_rebuild.py`.

## Tombstones

An expiry would need a bound on how long a disk may be away. After a loss of etcd, a disk that has been away longer would bring a
deleted title back. Tombstones therefore stay, without the title's renditions. For one rendition and a name of 30 bytes, that
took each from 879 to 351 bytes of memory, and its message from 281 to 73 bytes.

## The stored cluster

Its position expires after 32 days, so the test sets the wall clock. Under libfaketime 0.9.10 the head-end stopped responding
after a second, probably because that library also shifts `timerfd_settime`. A preloaded `clock_gettime` of four lines works.

## Reporting lost pieces

A node flagged a replica only after 7.5 s of failed repairs, so that a paused peer would not cause it. Meanwhile `verify` had failed, but an ingest of
the source answered "already saved". A chain that fails on another damaged input is conclusive, so it now sets the flag at once. That left the half
second until the node's next report. The node therefore answers `verify` only when its owner has stored the damage in etcd, which every head-end reads.
A direct write was rejected, because an older report in flight would clear it. An export retries for 2 s, which covers the same delay.

## The rules as built in 0.4

### Rebuild and catch-up

A node rebuilds whatever its slot should hold and its disk lacks, so a spare, an empty disk and a stale disk need no
separate procedures. To learn what the slot should hold, the node merges the commit markers and tombstones of its peers
and of its group's owner. It does so when it starts, when it gets a slot, and every one to two minutes. After the first time, the owner sends only
the markers of changed titles, unless the node is rebuilding.

The slot counts as rebuilt once the node has those markers, the data and the [positions](../docs/design/positions.md). Replicas that
are already on the disk are served at once, with or without a head-end. A node that has kept its slot catches up from its
peers alone while the owner or etcd is down.

A node that is given a slot trusts none of the files that it still has of it. It serves them, but counts as `rebuilding`
until it has scrubbed and repaired them all, at the priority of a rebuild. A failed write never ends a rebuild.

- Data and parity of all titles come first, the most-watched first, and mirror layers last. Each title is served as soon
  as its data and parity are complete; a chain that misses a mirror layer uses the plain parity.
- A rebuild uses all idle capacity, and at least 9% of each link at peak load. That share yields only
  while a scheduled unit [lacks slack](../docs/design/architecture.md#scheduling). It keeps 400 ms of the link in flight
  (32 MiB at most, but never fewer than four pieces).
- Up to 64 small pieces, of 256 KiB in all, share one chain.
- After a crash or an error, a title continues from the verified prefix of its partial file.
- A title that fails is retried with a delay of up to 4 s and blocks no other title.

With two parities, two slots rebuild at once and share that 9%, and a rebuild or repair does without any one other slot or piece. A fault beyond the parities has these effects:

| What is missing | Result |
|---|---|
| Another node does not answer | The title is read from a former holder of the slot or a replica in another group, or else waits for the node |
| Another piece of some stripes | The same; with neither, the rest is stored and the title is reported as damaged |
| Another slot's whole share | The same; with neither, the title is reported as damaged |

`stripecast titles --damaged` lists damaged titles. They heal when the missing data returns. Otherwise ingest the source
again under the same name.

### Mirrors and copies

The [catalog](../docs/design/catalog.md) decides which mirror layers and copies exist. Each node computes its own pieces of a mirror
layer through the chain, and fetches its own pieces of a copy from the source group, so all links of the group share the
work. If the source has another layout, it computes its parities from the units. Both use only the capacity that playback and rebuild leave.

A [partial copy](../docs/design/catalog.md#a-crowd-for-an-unprepared-title) has a *partial marker* on its nodes, which names its source. With it, a node resumes the copy after a restart, and a spare
starts its own share. A piece that a viewer waits for is fetched at that viewer's priority, and stored. If the source's node has not answered after 0.6 s, another one reconstructs it.

### Scrub and repair

Every read is verified. A piece that is corrupt or unreadable is reconstructed, or read from a former holder or another
replica, and rewritten in place. A manifest that is corrupt, or is not the one that the commit marker names, is replaced with a
peer's or a former holder's copy; if none is intact, the title is reported as damaged. While a node has more than eight damaged pieces outside a rebuild, their repair uses only idle capacity. A read that
fails for lack of descriptors or memory starts no repair.

A node also finds missing and truncated files without a read. At its start it compares their lengths with the manifests, and
then it lists them every 5 s, plus 1 s for each 1,000 files.

After any such find, the node scrubs the whole replica, and after eight damaged pieces within an hour its whole disk, also
across a restart. That scrub begins after 10 s, in which a disk that fails most reads [lags](../docs/design/failure-handling.md#slow-nodes). The node is `rebuilding` until nothing that can be
repaired remains, so `nodes maintenance` and `nodes replace` are refused for the other nodes of its group. Viewers and ingests
are still admitted.

Each node reads all its data, parity and mirror layers once in `scrub_interval_s` (seven days), spread evenly over
that period, and makes up for the time that it was down. A scrub reads the device: it first evicts the replica's files from
the page cache. `stripecast verify [TITLE]` scrubs at once, and then reads each replica and compares it with the title's
SHA-256. It exits non-zero if a slot is unreachable or remains damaged, if a replica has other content, or if a rendition has no replica.

A Q that was computed wrongly has a valid checksum, so `verify` also recomputes each Q from the other slots, which reads the units once more. A periodic scrub does so
for each replica whose file has changed since that last succeeded, and once after the node's start.
