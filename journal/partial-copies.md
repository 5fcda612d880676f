# Copies that take viewers while they fill

## Problem

A crowd for an unprepared title was [refused beside idle groups](bugs/catalog-crowd-waits-for-copy.md) until a copy was complete: 4,240 to 4,742 times in `unprepared_crowd.json`.
I had argued there that a viewer of an incomplete copy could not seek. It can, if the node fetches what it lacks.

## Decisions

**A partial replica stays `WRITING`.** Every rule about durability (drains, `--replicas`, damage, erasure, listings) already ignores that state, so none of them changed. Only admission asks a new question,
`TakesStreams`. A serving replica with a flag would have needed the opposite: a change at each of about 40 uses of `IsServing`, where an omission loses data.

**Read-through is by piece, in `PieceReader`.** Every byte that a node sends passes there, for pushed units, HTTP, gateways and chains, and the new branch is taken only if the piece has no file. A parity is read through like a unit, so
a reconstruction works in a stripe that no slot has. Presence by stripe therefore matters only to admission, which counts the prefix that every healthy slot has.

**Viewers read from the complete source, and only the fill follows the tree.** Through the tree, a seek would miss at every level, since all levels fill in step, and each level would need a reservation and a pin.

**A node has a partial marker.** Without it, a restarted node or a spare could not serve the replica until a head-end told it, and a loss of etcd would erase the replica as an orphan under its viewers.

**The feed is in the catalog.** A lease between the two owners would have to be recovered after each change of owner. The record is read by both, and is written by the source's owner, which knows its own load.

| What the source reserves | Result |
|---|---|
| One stream for each viewer of the copy | Covers any seeks, but the copies then add no capacity until they are complete (derived) |
| One stream for the fill and the average seek rate | A burst of seeks would stall the viewers of both groups (derived) |
| The viewers' bitrates times the missing share, fixed at the opening | Simulated: 7 refusals with seed 33 and none with 34. The slowest slot had about a quarter of the film when the others had over half |
| The same, raised when it is used up (chosen) | See below |

If all viewers seek into the last tenth of a copy that lacks only that, they need more than the feed. But each piece is fetched once, so their traffic is bounded by that tenth.

**The refused request waits for the opening** instead of returning. The source's owner writes the record, has the target's nodes open it, and writes again. Leaving the opening to the target's owner would add its 200 ms of catalog lag and its 100 ms round.

**One path for all copies.** Moves and prepared copies run the same `PartialReplica`, without a marker. `CopyReplicaRequest` now answers within half a second with the progress, instead of at the end, which also lets the owner change a copy's sources.

**Two children for each copy.** A chain would finish soonest in theory, at one copy's time, but one slow group would delay all behind it. I did not measure other numbers.

## Mistakes on the way

- The first run stalled all 182 viewers of the partial copies: I had kept a 64-bit checksum in 32 bits. I first suspected the hedging, and so found the next one.
- `ReplicaReader` avoided every sender whose reconstruction had failed. With one slot dead and another avoided, each read then tried three reconstructions that could not work, and avoided three more slots. A success now ends the avoidance, and the holder is asked first if more slots are avoided than parity covers.
- A failed read counted against the node's disk, so the loss of a source would have made all nodes of the target report that they lag.
- On links of 2 Mbit/s, a silent source node or a second target fault stalled viewers in 7 of 8 simulated runs. A fill kept at least four batches of 256 KiB in flight, which is 4 s of such a link, and
  read-through queued behind them at the target's ingress. A batch is now at most about a quarter of 400 ms of the link, and all 8 pass. Four pieces remain the minimum, so very large units on a slow link could still do this.
- A tombstone cancelled a fill and removed its file while a write was on its way to the disk, which created the file again outside the index. The rollback simulation found it. `WriteFile` now outlives its caller, and removes such a file.

## Results

`unprepared_crowd.json` on a shared, busy host. HTTP players had three gateways of 4,000 Mbit/s.

| Run | Refusals | Stalled | Start, p99 | Least slack | Partial copies |
|---|---|---|---|---|---|
| Simulated, seeds 33 to 35 | 0 | 0 | 0.32 to 0.40 s | 3.2 s | 2 |
| Library viewers with TLS, one run, before the shorter batches | 0 | 0 | 0.37 s | 2.9 s | Not noted |
| Loaders with TLS, one run, before feeds could grow | 0 | 0 | 0.79 s | 1.2 s | 2 |
| Gateway players with TLS, the same | 0 | 0 | 0.16 s | 3.9 s | 0 |

Gateway players needed no partial copy. Their caches share units, so the start rate does not refuse them, and the planner's copies were complete before the source was full.

`stripecast-simulate-crowd --groups 25 --viewers 20000 --arrival-s 20 --early-s 5` has the arrival rate of the full size, 1,000 a second. In one run, all were admitted at their first request, 3,299 onto partial copies, in 8 groups.
Of the 5,649 that played, none stalled; starts took 0.47 s and 905 seeks 0.36 s at p99. The full size needs over an hour of one busy core, about 12 s for each simulated second, so it cannot play all of its viewers.
My one run at 125 groups, with `--sampled-share 0.003 --early-s 3` and before feeds could grow, was ended after 260 of its 330 s. All 259,754 viewers until then were admitted at their first request,
3,136 onto partial copies, in 26 groups. The stalls are counted only at the end, so that run says nothing about them.

A complete run with the same options, at `8551ea2f`, took 38 minutes of one core. **All 300,000 viewers were admitted at their first request,** 4,814 of them onto partial copies, in 30 groups. 6,434 of them played, with 1,727 seeks, and none stalled or got a wrong unit.
Starts took 0.43 s and seeks 0.38 s at p99. The others only held reservations, so the run shows nothing about full links.

## What remains

- A full source has no feed to give. Moving some of its streams of other titles would free one.
- Bitrates on a partial copy count at the mean, and a feed is granted against the source's mean load, not its forecast of peaks.
- If a source is lost, its partial copies read from another one whether or not that has capacity.
- A request that a partial copy then admits still counts in the refusing group's `recent_refusals`.

## The rules as built in 0.4

### A crowd for an unprepared title

When every group with a title refuses a viewer of its crowd, the admission starts a *partial copy* in the idlest other group below 75% of its capacity, and
admits the viewer there. That request takes some hundred milliseconds longer. Like any copy that prevents refusals, it may exceed the storage budget.

- The copy fills in playback order. A node that lacks a unit or a parity reads it through from a complete copy, the *source*, by the viewer's deadline. So seeks and
  failover work as in any group, with a faulty node in both groups, and without a head-end or etcd.
- The source's group reserves a *feed* for those reads, of at most half of its free capacity. The copy admits viewers while their bitrates, times the share of
  stripes that it lacks, fit in the feed. That covers a seek of every viewer to a random position. A feed that is used up grows in the same way.
- The source is not erased until the copy is complete. If the title is replaced or deleted meanwhile, both stay until the copy's last viewer has left.
- A partial copy is not listed, and counts neither toward `--replicas` nor against damage. If the source's group is lost, it reads from another complete copy; without one, its viewers stall at the first missing unit.

A group that is already full when the crowd arrives has no feed to give. Its copy then gets only the capacity that ending streams release, and viewers are refused
meanwhile. If you expect a crowd, prepare the title in advance.
