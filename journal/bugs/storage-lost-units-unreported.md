# A damaged group was `full`, and viewers of a lost unit froze

**Symptom.** After a rebuild beside a corrupt survivor, or after two disks were wiped, `status` said `full`. A viewer stalled at the first lost unit without end, and a
gateway answered 503 after 25 s, as in an outage.

**Cause.** Redundancy described only the slots, and a rebuild counts as complete once nothing recoverable remains. To a viewer, every failure of a unit was temporary.

**Status.** A group whose slots are all active is `damaged` while a serving replica has a lost piece, and the status names the titles. Both come from the nodes'
reports as well as from the catalog's records; the count of damaged titles had used only the records, which do not change while etcd is down. A replica that
a second ingest has superseded does not count. `cluster up` accepts a damaged group, since waiting would not repair it.

**Who decides that a unit is lost.**

| Option | Result |
|---|---|
| The viewer, after both of a unit's requests have failed with `kDataLoss` | Rejected: the stored request's error is that of its fallback chain, so a transient read error beside one bad sector looks the same. Two empty disks fail no request at all; they are `not_ready` |
| The viewer, after a long stall | Rejected: a stream must continue when a dead slot holder returns, however late |
| A head-end, at a renewal | Rejected: it knows damage only for whole replicas, most of which still play |
| The holder of the unit's slot | Chosen. Its repairer or rebuilder has already tried parity, former holders and other replicas |

The holder's attempt alone is not enough, because another replica's group may only be down. The owner's answer to `LocateAlternates` therefore says whether the other replicas are
exhausted. Without that answer nothing is lost.

A dead former holder may have the unit, and nobody can know whether it will return. Waiting for it would leave the reported case frozen, since every rebuild after a failure has one.
The library waits 20 s, and then ends with `kDataLoss` and keeps the position. That time is a judgment, not a measurement. A gateway need not wait, because it ends nothing: it fails the
requests for that unit, and serves them again once the unit arrives. Its feed stops counting as a source of later units, or a player that skipped the segment would wait behind it.

**A wrong guess.** The first test lost nothing, because its units were zeros, which is what a rebuild writes in place of a lost piece.

**Tests.** `LostUnitTest`, `LostDisksTest`, `LostUnitWithCopyTest`, and `tests/integration/storage/test_lost_units.py`, both of whose cases fail with 0.3.0. Three
assertions of `SlotRecoveryTest` and one of `test_rebuild.py` had expected `full` beside damaged titles. The disk simulation now checks the files at `damaged` too, so a false report of a loss still fails it.
