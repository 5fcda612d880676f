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
