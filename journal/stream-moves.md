# Streams that move

[docs/design/failure-handling.md](../docs/design/failure-handling.md#streams-that-move) has the behavior.

## Problem

A playing stream stayed in its group. With a copy of every title elsewhere, the viewers of a lost group stalled until it returned, those that a shortfall
shed stalled beside idle groups, and a drain lasted as long as its longest film or pause.

## Options

None of the rejected ones was built; each failed on a case below.

| Question | Option | Result |
|---|---|---|
| Who starts a move? | The viewer, on a flag from the nodes | Three kinds of player need the policy and the pacing, and a paused one behind a gateway sends nothing |
| | The group's owner (chosen) | It has the reservations, the drain flag and the nodes' reports. `StreamEvacuator` is the whole policy. Only a group without a quorum needs the viewer, which then renews its ticket |
| How does the viewer get its new ticket? | It renews after the old nodes reject it | A head-end that dies between the two stalls it, which no outage of head-ends may do |
| | Both tickets stay valid until the new group has seen the viewer, as [first planned](account-shards.md) | Every revocation and resume must then reach two groups for an unbounded time, and positions are in both |
| | The old nodes sign the new ticket and send it with the rejection (chosen) | The pointer's write is the one step that both fences and redirects. The ticket keeps the old expiry, and only the holder of the ticket that was current gets it |
| When does the viewer switch? | At the end of the unit in flight | The old node would serve a fenced ticket for up to a unit's duration on a slow downlink |
| | At once, and it asks the new group for the rest of that unit (chosen) | Stored units are the same on every replica. Only a reconstruction with prefix XOR is fetched again |
| How does a loader learn of it? | A new field in the answer to its reports | A second path for what the map's refresh does already |
| | It fetches the map after a node's 409 or a gateway's unit (chosen) | One unit of each track comes from a gateway, within its burst allowance |

## What the design needed besides

- **A seek or stop between the owner's read and its pointer** is only on the old nodes. The owner reads again and passes it on through the shard.
- **A revocation can reach the new group before the old one has its pointer**, since the shard names the new group first. For a minute after a move, a revocation is
  therefore written in both. That write bypasses the stream's queue, in which the move may be waiting.
- **A renewal carries the position's version**, so a delayed one cannot undo a later seek. A gateway that has no report says so, and the shard's copy then counts as exact unless it has one.
- **A gateway shared one fetch of a unit among all groups**, so a moved playback would have waited 25 s for a fetch from the dead one. Fetches are now shared within a group, and cached units by all.
- **A failed move changes nothing.** The takeover's fallback, a new epoch, would have disconnected the viewer at every refusal.

## Wrong guesses

The first 120 seeds of `stripecast-simulate --moves` had three viewers that never moved:

- I took a group with a read quorum for one whose owner can move streams. With two of four nodes dead, it can be read but not written. A renewal now treats such a group as unavailable.
- I assumed that a viewer sees the faults of its group. It probes only its senders, and half a group cannot suspect anyone, so it saw one of three paused nodes. It now also renews when a unit is overdue beside a faulty slot.

With a viewer count for each group, one more appeared: a seek had its first units from the live nodes, so it probed nobody, and waited for ever for a write quorum. A position that is unacknowledged for 3 s now causes a renewal too.

## Admissions after half of a group dies

Four nodes of eight are a write quorum, and cannot suspect the others, so the owner admitted viewers until its reports were 2 s old. Its writes now need a majority, and go to six nodes instead of five.
With two or three nodes dead, it still admits until they are suspected, 0.6 to 1.3 s later; those streams then move like the others.

## Measurements

Each row is one run with TLS and 450 viewers; the fault is at 15 s. The first eight had four cores each, and precede the fixes under "Wrong guesses".

| Scenario | Players | Stalled viewers | Last stall's end | Passed |
|---|---|---|---|---|
| `lost_group_with_replicas.json` | Mixed; library; `http_tuned`; `http_default` | 0 in each | | Yes |
| `unavailable_group_with_replicas.json` | Mixed; library; `http_default` | 0 in each | | Yes |
| The same | `http_tuned` | 3 | 19.9 s | Yes |
| `unavailable_group_with_replicas.json`, everything on two cores of a busy host | Mixed | 23 | 27.0 s | Yes |
| `lost_group_with_replicas.json`, likewise | Mixed | 15 | 19.4 s | No: no fault excuses 12 of them. Stalls began at 8.7 s, before the fault, and timers were up to 0.56 s late |
| The same with 150 viewers, and a partition of the group in place of its kill | Mixed | 17 | 25.4 s | Yes |

A killed group's connections end at once, so its viewers move within their buffers. A silent one takes a library viewer 4 s to notice.

`stripecast-simulate --moves` passes seeds 1 to 50. Without the viewer's position, 3 of 6 seeds fail; without the shard's fence, 2 of 6.

## The rules as built in 0.4

### Streams that move

A stream continues on another replica of its title version if that has capacity. Keep the copies for this with
`stripecast titles prepare TITLE --replicas 2`. The stream keeps its id, position, tracks and URL, and a revoked or fenced viewer never moves.

| The stream's group | Which streams move | Who moves them |
|---|---|---|
| Is drained | All, as each title's copy is published. No viewer stalls | The group's owner |
| Is [short of capacity](../docs/design/failure-handling.md#shortfalls) | Those that its nodes shed, from the latest admission on, and at least as many as are stalled. As many again follow, up to half of the rest | The owner |
| Has more faulty slots than parities | All | The owner |
| Has no quorum: three slots of eight are down, or two of four | All whose viewer or gateway is running. This needs three groups | The viewer library or the gateway renews its ticket with the viewer's position, which replaces the lost record |

The other group reserves the stream first. One write then ends the old ticket and makes the old nodes send the new one to the viewer or the gateway, so
a head-end that fails during a move stalls nobody. The viewer keeps the part of a unit that it has received. A loader gets its next unit from a gateway, and fetches
its segment maps again. If no replica has capacity, the stream stays, and the move is tried again every second.

A move needs a head-end. So does a gateway that gets a playback's first request over a minute after its move, or after the loss of its old group.
The streams of a replaced or deleted title do not move. Those of a partial copy that was given up, as on a full disk, move when its group or its source's is drained.
