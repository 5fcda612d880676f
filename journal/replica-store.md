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
