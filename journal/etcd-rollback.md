# Surviving a wipe or a snapshot restore of etcd

## Problem

0.1.0 trusted whatever etcd held, and restored a wiped catalog from the groups that registered within 8 s. On real
processes, a restored snapshot erased a title's only replica and revived a removed group; a drain erased its source
before the copy had markers; a wipe reused a version number, so that viewers got two different films; and a reused group
index lost a position and a revocation.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| Wall-clock version numbers | Orders changes only as well as the clocks agree, and protects no erasure |
| Treat each start of a head-end as a rollback | A restart with one group down would block all changes |
| Compare sequence numbers with the nodes | A restored catalog counts up past the lost numbers before anyone compares |
| Reserve each change on the nodes before etcd | A crash between the two looks like a rollback |
| Merge a restored snapshot with the markers | Needs a rule for each pair of diverged states |
| **Nodes store a stamp; a catalog that lacks one is discarded** | A restore costs as much as a wipe, and a change one more round of syncs |

The stamp is a vector clock over the last 32 writing processes, so it identifies a history and not only its length. An
epoch is a Paxos ballot: it fences and reads every group, and then rewrites the markers. Witnesses are the five lowest
groups, which bounds a round to 40 requests at any cluster size. Their quorum counts nodes and not groups, because a
majority of two groups is both. Its cost for ingest latency was not measured.

With half of the witnesses unreachable, no protocol can tell whether the other half has acknowledged something. A
replacement is then refused. A first version is accepted, since its title id is new and it erases nothing.

## Results

`stripecast-simulate --rollbacks` uses only the public API, so it also runs on the earlier logic. A seed stops at its
first violation.

| Logic | Failing seeds | First violations |
|---|---|---|
| Before | 279 of 300 | 182 reused versions, 37 lost or unreadable titles, 24 leaks, 17 crashes, 12 lost streams, 4 revived groups, 3 groups that stayed degraded |
| First attempt | 74 of 100 | 63 leaks, 9 lost or unavailable streams, 2 groups that stayed degraded |
| Final | 0 of 1,500 | |

## What the first attempt got wrong

- **Leaks.** An ingest or a copy that was prepared when etcd lost its record stayed on disk forever. Nodes now report
  replicas without a marker, and the owner erases those that a confirmed catalog lacks.
- **A complete catalog does not imply a complete view.** The 90 s wait of 0.1.0 had hidden that a head-end reads the
  cluster's records up to 500 ms after the catalog. It took a missing group for a removed one, and answered that its
  streams did not exist.
- **Group configurations diverge too.** A takeover after a restore reused a version that the nodes already had, with
  another owner. Nodes now report any configuration whose hash differs, and refuse one that lacks an assignment or a term.
- **Revisions can rise in a restore.** A snapshot from before a wipe has higher revisions than the store that it
  replaces, and head-ends looked only for lower ones.
- **Full disks.** They could not store the stamp, so the tombstones that would have freed them were never sent. A stamp
  in memory now counts in that case.

## What remains

- An unacknowledged commit marker that only an unreachable node had keeps its files until the next restore.
- A power loss that tears the markers of one ingest on every node, together with a loss of etcd, can restore that
  unacknowledged version with only some renditions. It is listed as damaged, and ingesting it again repairs it.

## A restored record of a node was never corrected

The independent check saw `cluster up` hang after a snapshot restore. It reproduced in 5 of 5 runs in which some nodes kept running
through the restore, and in 0 of 5 in which all restarted. The missing `rebuild_completed` was a false lead, since a stale disk that keeps
its slot causes no event. A node registered again only if the polls stopped or its record was absent. The restored record had the right address and an
old process id, so `cluster up` waited for a registration that never came. An old `link_mbit` would have misled admission, and an old viewer
address was copied into the group's configuration. Each poll now has a hash of the record, and the node registers if it differs.

## An incomplete recovery served a replaced version

The workload checked titles only after the faults. With reads during them, 2 of 300 seeds delivered a version whose replacement had been
acknowledged. Its group had been down during the replacement, and after a loss of etcd it was the only one that answered. That group alone
cannot tell this history from one without the replacement, so either the replacement or the playback must be refused.

| Option | Cost |
|---|---|
| Serve nothing until every group is read | One dead group and a loss of etcd stop all new playback |
| Note in the stamp that a group has missed a withdrawal | Playback needs the witnesses' quorum, also if nothing was missed |
| **Acknowledge only when a write quorum of each old version's group has its withdrawal** | No replacement while six of that group's eight nodes are down. Deletion had this rule already |

## A rebuild skipped a published replica

The changed workload also lost a title, in seed 2. A publication reached etcd just as the witnesses became unreachable, so no node got its
marker. An operator then replaced two nodes of the group in turn. The owner left the unconfirmed marker out of its listing, and both rebuilds
counted as complete without that replica. The publication was acknowledged 20 s later. A listing now says that it withholds a marker, and the slot stays
unrebuilt, which keeps its former holder and blocks a second replacement. Failing the listing instead would have stopped the rebuild of all other titles.

## The rules as built in 0.4

### After a loss of etcd

You can [wipe etcd or restore any snapshot of it](../docs/runbooks.md#restore-etcd) at any time. That undoes no acknowledged
ingest, track change, replacement, deletion, preparation, drain, group removal or retirement of a node, and needs no command.

Every node stores a *stamp* of the newest catalog that it has seen, which also lists all groups. A head-end that finds
a stamp which etcd lacks discards the catalog, and restores it from the nodes' markers with the same ids, versions and
replicas. This needs all nodes but one of each group. Ingests in progress start again, a rebalance continues, and groups keep their owners.

While nodes are unreachable, the head-ends refuse the requests whose order they could not guarantee.

| Condition | What works | What fails with `unavailable`, which clients retry |
|---|---|---|
| A group has not been read since the loss | Playing and exporting the titles of the other groups | Listings, unknown titles, and every change; nothing is erased |
| No majority of the nodes of the five lowest groups answers | The same, and listings; saving new names if half of those nodes answer | Replacement, track changes, deletion, preparation, `groups rebalance`, `nodes retire`, and `groups drain` or `nodes maintenance` in a group without a majority; erasure and new mirror layers wait |
| The same since the head-end started, or since a gap | Playing and exporting the titles of the groups that answer | Listings, unknown titles, and every change |
| Only the half with slot 0 has answered since the head-end started, or since a gap | Everything else; `titles --damaged` says that it may be incomplete | Other listings, and unknown titles |
| Three nodes of some group (two in a group of three) have not answered since the head-end started | Everything else | Saving a name that was never used |
| No majority of some group answers | Everything else | Adding and removing groups |

If exactly half of those nodes answer, the half with slot 0 of the lowest group counts as the majority. A head-end that
starts cannot tell whether etcd was restored, so it needs those answers once. Listings and lookups need them again after a *gap*: over 0.8 s
between two of its reads of etcd, in which etcd could have gained and lost a change. `titles --damaged` and `catalog summary` still answer after a gap, and admissions continue.
A group that will never return must be [abandoned](../docs/runbooks.md#abandon-a-lost-group).

No group serves a version whose replacement or deletion was acknowledged, unless it was abandoned. If an
earlier release saved two titles under one name, one of them is restored with its title id as its name.
