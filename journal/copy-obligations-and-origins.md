# Copies as obligations, and origins that stay until they are fenced

[docs/design/positions.md](../docs/design/positions.md#while-a-group-is-unavailable) has the behavior.

## Problem

Independent tests of 0.4.0, by models, showed nine ways to an undone revocation or a wrong position. They had two causes.

- A shard's copy was written by best effort, from the memory of one owner, and was then trusted as exact. An owner's change, a holder's outage or a kind of seek that the owner did not notice left it behind for good.
- A stream that left an unreachable group forgot that group. If the group was only cut off, it went on sending media and acknowledging reports.

No option was measured against another; each rejected one fails on a case that is named here.

## How an owner finds the missing copies

| Option | Result |
|---|---|
| A new owner also copies the streams that stopped in the last minutes | Any bound is shorter than some outage, and it misses a holder's outage |
| A log of pending copies in etcd | A write to etcd for each stop, and a wipe of etcd must lose nothing |
| The nodes report a close until an owner confirms it | That list is in memory, so a power loss drops it |
| The record notes its final copy, and stays in memory until then (chosen) | One more unsynced write for each stop, in a batch. The final copy itself is now synced before it is noted |

Seeks and pauses need no field: an owner copies every active stream when it recovers a group, and repeats a copy that failed. The nodes name the streams that have sought in each poll. I first took every report for which a gateway waits as a seek.
A player that reports every 10 s would then have been copied at each report, so the node compares the step with the elapsed time.

A holder that has missed a final copy keeps the earlier one in memory, while the others archive theirs. Requiring all three holders would have kept every stop of an outage in memory, and would not have covered imports and delayed writes, which
have the same effect. So a list or a revocation that cannot ask the stream's group reads the archive too.

## Two members

One of two holders suffices for a write, because a start must survive the loss of a group. The obligation ends only when both have the copy, so a returned group catches up without etcd, also after a change of owner.

That leaves overlapping outages: B is down, A stores a write alone and is destroyed, and B returns. B's disks cannot show this, so etcd is the witness. The mark that keyed starts already wrote is now written for every copy that a member misses, and before
a resume that outdates a final copy is answered. A plain start does not wait for it. After the abandonment of A, B is no quorum until the leader has read the mark and put the result into the map. The revocation of a single stream goes to etcd whole, or fails.

| Option | Why not |
|---|---|
| Mark a holder that is merely slow | Each late answer would cost a copy of all records. The obligation covers it |
| Treat a wiped etcd as a mark | The loss of one group together with etcd would make all of its stopped streams stale, against the promise that a wipe loses no position. A restored snapshot would still pass |

For idempotency keys, a wipe does count as a mark, since that costs only keyed starts during an outage. A restored snapshot from before the mark remains undetectable, as
[the earlier reading](bugs/shards-unknown-after-two-faults.md) has shown.

## A group that only some clients reach

Group A and gateway 1 are cut off. A report at gateway 0 moves the stream to B. The player's next report, a stop at an earlier position, reaches gateway 1, and A acknowledges it. Either that report or a later plain resume has to fail.

| Option | Result |
|---|---|
| A refuses reports without a recent poll of its owner | Positions must be stored while all head-ends are down |
| A refuses them unless nodes of other groups confirm that they have no owner either | The only option that keeps a moved stream exact. It fails every report in a cut-off rack, also of streams that never move, and needs addresses of other groups on the nodes' disks and a lease that each move waits for |
| Trust B if A's nodes refuse connections | A may have acknowledged the report before it died, a firewall may send the resets, and a machine without power sends none |
| Trust B once all gateways have confirmed the move | A gateway that starts in the cut-off rack is unknown to the head-ends |
| The resume fails until A is fenced or abandoned (chosen) | It costs availability: after the loss of a group, the gateway streams that have left it need `allow_stale_position` until it returns or is abandoned. That resume starts at B's position, which is the right one unless A was only cut off |

The viewer library is one process, so its first report to B proves that it has left A. A renewal does not, since its response may be lost; 0.4.0 took it for that proof. Only a node now sets `LEFT`.
A lookup of a moved stream succeeds with `is_stale`, because clients use it to learn a stream's group and epochs.

Origins are a set with one entry for each group, merged by the highest epoch and state. A single epoch below which all origins are fenced would be smaller, but one dead origin would then keep all later ones named.
Deriving them in the merge, whenever a ticket replaces one of another group, would need no owner's help. It would also invent origins for the stored records of 0.4.0, whose parts are merged from several files.

## A pause during a move

`is_paused` follows the ticket's version, so the pointer of a move overwrote a pause that had arrived since the owner's read. Letting it follow the position's version instead makes the merge depend on its order, because an owner clears
the pause without a new position. A node now applies such a report again on top of the later ticket (`CarryOverReport`), as it would have done a moment later.

## Draining groups

A draining group left the shards at once, so the drain of all groups but one left one copy for as long as it lasted. It now stays while fewer than three others remain, until `groups remove` asks the leader through a record in that group.
The end of the drain would have needed no request, but an empty group can wait for its removal for days.

## Simulation

`stripecast-simulate --positions` is a new workload, so that the seeds of the others keep their meaning.

| Build | Failing seeds |
|---|---|
| The logic of 0.4.0 | 20 of 60: 15 stale positions from before a seek, 2 segments after a revocation, 1 wrong resume, 1 undone revocation and 1 omitted stream |
| With the changes above | 1 of 200, [an older cycle of pointers](bugs/streams-pointer-cycle-after-abandonment.md); after its fix, 0 of 150 |
| The same, if an unavailable origin counts as fenced | 1 of 50 |
| The same, without a new owner's search for missing copies | 0 of 50. The nodes' list of changed streams also reports a player's stop, unless they restart. Without both, 3 of 30 |

## A mistake in the first version

The fence replaced a reconciliation, and at first skipped an origin without a write quorum. With two of four nodes left, the next lookup then made that group's owner write the pointer, and failed with that write.
A cluster test of moves showed it. The fence now goes to any group that can be read, and a failure of that write no longer fails the operation: `ReadOnlyOriginTest`.
