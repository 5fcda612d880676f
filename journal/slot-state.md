# A slot's state, and who holds it

Five faults were reproduced on real processes at 0.1.0. The rejected options below were reasoned about, not built.

## Stale nodes caught up from each other

A seek from 51 s to 11 s was on three nodes. Two restarted with old disks while the third was down. Each copied from six peers,
the other stale one included, and a resume started at 51 s. The running nodes cannot tell this from a power loss that leaves one
node dead.

| Option | Why not |
|---|---|
| A larger write quorum | The same fault needs only more stale disks, and every seek pays |
| Recognize a restored disk by its inode numbers | A block-level snapshot keeps them |
| Wait for the missing node only for a while | The wrong answer comes later |
| Count only peers that have caught up, or else need all peers | Chosen |

The cost: after a power loss with a dead node, idle streams cannot resume until it returns or a spare replaces it. A node in that
state must still count as rebuilt, or the dead slot would never get its spare. The catch-up mark also lacked its slot, so a node that
returned to its group in another slot copied only recent records.

## Replacement disks got no tombstones

A node asked its peers only about replicas whose files it had, so each empty disk lost a copy of every tombstone. It now merges
all markers of every peer. An incremental digest makes the periodic exchange one small message while the logs agree. The first plan
copied only tombstones, but after a rollback of etcd the owner's list omits commit markers too.

## A copied disk shared its slot

Peers took a slot's address from the latest heartbeat, so it alternated between two processes.

| Option | Why not |
|---|---|
| The head-end's record decides | A restart at a new address would need etcd, and after a wipe the copy may register first |
| The newest process wins | The stale copy would evict the healthy original |
| Each peer keeps its address until that is silent, and a majority fences | Three copies can split the votes so that all are fenced |
| The same with a plurality, ties by address | Chosen. Head-ends and viewers follow the peers |

A restart at a new address now takes up to 0.8 s longer; one at the same address is unchanged.

## Failed and unmounted disks

Only viewers' failed reads revealed a bad disk. A probe now writes every 2 s. It does not reuse the lagging flag: viewers can exclude
one slot, and a read-only disk still serves, so it ranks below dead and lagging nodes. In the reproduction, an ingest succeeds about 20 s
after the remount; before, none did in 90 s.

An empty mount point looks like a new disk, and nothing on it can say otherwise. An option that requires a mount point would be off
for most users, and the mount table is misleading under systemd, which bind-mounts a service's state directory. The group's
configuration therefore records where the device number changes along the path. It survives a loss of etcd.

## What the simulator detects

With the three old rules restored together, the directed simulations failed as follows: the stale-position test, 12 of the 16 copied-disk
cases, and 1 of the 8 seeds of the deletion test. The random whole-system simulation also starts copies and makes disks read-only, but
none of its 300 seeds failed with the old rules, because it had no invariant on a slot's holder and parity hides one confused slot.
[It has one now](bugs/simulator-no-holder-invariant.md).

## The rules as built in 0.4

### Suspicion

The nodes of a group send each other a heartbeat every 200 ms, which lists the peers that the sender has not heard for
four intervals. A link is down if either end says so. A slot is *suspected* when its links to a majority of the group
are down, or when its node reports that it lags and no slot is unreachable. A node counts only its own vote and those of peers
that it hears, so one that is partitioned or wakes from a pause cannot make healthy slots look faulty.

Heartbeats also carry each node's addresses and configuration version. Without any head-end, peers learn the new address
of a restarted node, and a replaced node learns that it has lost its slot.

### Copied disks

Exactly one process holds a slot, also if a disk or a whole machine is cloned. Each peer accepts one address for the slot, and
another only after that one has been silent for 0.8 s. It ignores the heartbeats and reconstructions of any other process, and
gives viewers only the accepted address. Of several processes, the one that most peers accept holds the slot, and the head-ends
record that choice. The others serve no request, do not register, answer `/healthz` with 503, and exit after 5 s with an error
that names the holder. None of this needs a head-end.

A disk that is moved to another machine or port therefore keeps its slot, as does a copy whose original has stopped. Both
catch up like any restarted node.

A spare has no peers, so the head-ends refuse a node whose disk or name a running node has, and it exits after about 5 s. A copy
that knows no slot is also refused while its original holds one, unless that has been silent for longer than `spare_delay_s`.

### Failed and unmounted disks

Every 2 s, a node reads its `identity.json`, and writes and syncs a small file. After two consecutive errors, or 30 s without
a result, its state is `disk_failed`: it logs the cause and answers `/healthz` with 503, and a spare takes its slot after
`spare_delay_s`. Such a disk may still be readable, so its slot is suspected only while fewer than `parity_count` others are, unless reads fail too. Two successful probes
end the state. A full disk has not failed.

The cluster records the mount point of each node's data directory. A node that starts there while nothing is mounted is
refused and exits with an error, even after `nodes retire` or a loss of etcd, so it never rebuilds onto the parent file system. Mount the disk, or an empty replacement, and
systemd's next restart succeeds. To give up a mount point on purpose, move the data with it or change `data_directory`.

### Spares

A group's owner gives a slot to a spare when all of these hold:

- A majority of the group has suspected the slot for `spare_delay_s`. The nodes measure that time, so a change of owner
  does not restart it. A node that only the head-end cannot reach keeps its slot.
- Fewer than `parity_count` other slots of the group are rebuilding or catching up.
- The node is not in a maintenance period.
- No nodes that were [restored from a backup](../docs/runbooks.md#restore-data-directories) need its records.
- The spare has enough space besides its reserve, and does not bring the slot into another slot's `failure_domain`, unless the
  group already has two slots there.

Of several spares, those whose `link_mbit` and `disk_mib_s` match the group's slowest node come first, or else the fastest. Among
them, the one that has been unassigned longest is chosen, but one that knows of damage on its disk last.

The assignment is one etcd transaction on the group's and the spare's records. It gives the slot a new epoch, which
fences the old holder and any ingest that wrote to it. A spare that fails during its rebuild is replaced by the same rule.
So is a node whose rebuild or repair only fails for `spare_delay_s`, and at least 10 s, because its disk is full, its writes fail or it cannot
reach a healthy peer; at most twice for one rebuild.

A node that returns with an empty disk under its name and address rebuilds its own slot at once. At another address it waits for
`spare_delay_s` and the end of any maintenance period, and the rule on failure domains applies to both. If two slots come to
share a domain, as when a disk is moved, `stripecast status` says so, and a spare from another domain takes one of them.

The old holder keeps its disk, and is not a spare, until the slot is rebuilt and verified. Whenever it runs, even with a
read-only disk, the new holder reads from it the pieces that parity cannot supply, also for viewers. If the rebuild ends with
unrecoverable pieces, the old holder stays reserved until they are repaired, or until it has answered that it lacks them too.

If it comes back during the rebuild, reaches a majority of the group and has more of the data than the spare, it is
reinstated, catches up and verifies its files. The spare then stays reserved in the same way. A node that still lags, that knows
of damage on its disk, or that an operator replaced, is reinstated only after a further failure in the group.

With more disks of a group lost for good than it has parities, no rebuild can finish and the last slot gets no spare. Force it with
`stripecast nodes replace --force`, which takes a spare or else that node's new disk, then repair the damaged titles.
