# Account shards

[stream-moves.md](stream-moves.md) covers playing streams. [docs/accounts.md](../docs/accounts.md) has the behavior, and
[docs/formats/positions.md](../docs/formats/positions.md) the keys.

## Problem

A listing, a check of `max_streams` and a revocation asked every group. At 125 groups, a listing was 2,207 packets and 2.2 ms of each of 1,000
nodes, which limited "continue watching" to about 350 calls a second; 5,000 are needed. One unavailable group failed them all, and also failed
keyed starts in healthy groups, because a key's stream id was derived from its title's home group.

## Options

| Option | Result |
|---|---|
| Accounts in etcd | 10,000,000 accounts and 5,000 writes a second exceed it, and a loss of etcd must undo nothing |
| One group for each account | One lookup, but that group's loss takes positions of titles in healthy groups with it |
| A Bloom filter of accounts for each group | Saves reads only for accounts with few titles, and unknown still fails the call |
| A shard in three groups, with quorums of two (chosen) | A call costs the same at any size, and survives the loss of one group. It reuses the position store and its merge rule |

The alternatives below were rejected by reasoning, unless they have a figure.

## What the first design got wrong

| It had | Built instead | Why |
|---|---|---|
| An owner for each shard, with five operations | No owner. One request, `AccessShards`, reads and merges in one step on each node | Two such requests whose quorums intersect cannot both miss each other, which orders a start and a revocation. The ballots of limit checks already tolerated overlap. A dead head-end would have taken the quorum of many shards |
| Copies under the stream's own id | A key whose first 12 bits come from the account | The archive is ordered by id, so a listing would have read one file for each stream, after probing 4,112 indexes |
| The shard in place of every id's home group | Ids keep their home group, and give up 12 random bits for the shard. Only a key's id has none | Old and new ids take the same path, and the pointers stay the fast one. Fourteen random bits would collide for a busy account, so they became a serial number |
| The map in the catalog's stamp | A record in every group's position store | The node that must refuse an old map has it on the same disk as the shard, with the same catch-up. The fence of the lowest group's owner orders the maps, so etcd has no part |
| A search of all groups until the migration ends | The migration is the first move, and lists are `unavailable` until then | It deletes the search. The same move rebuilds the shards after a double abandonment |
| A copy of each old revocation in its shard | Old ones stay in every group until they expire | A backup, and some records of 0.2.0, have only a hash, from which no shard follows |

I also considered one record for each account, with a list of streams. It needs no new query, but an account with 100,000 streams would be
rewritten at each of its starts. For keys, I first planned a write-once register (Disk Paxos) that names the coordinator. It is not needed: all
coordinators derive the same id, and if two grant it in different groups, the registration with the later epoch wins and the other group yields.

## Why each operation reads the shard

A stream that resumes elsewhere while its home group is down leaves no pointer there. When that group returns, its record is stale, and nothing
tells it so. So the owner merges the shard's copy into every operation, which costs one more round of 16 requests. The same read replaces each
group's set of all revocations. It also makes the shard a witness against a group that was reverted to volume snapshots: stopped streams and revocations are
exact, and a stream that was playing loses up to 30 s. An error for that last case needs proof of the revert, and a copy that is ahead of the group's
record is none, since it can stem from a report that reached only one node.

## Bugs that the tests found before the first commit

- A group that returned after five minutes kept its fenced viewer. Its periodic copy is answered with a contradicting one only from memory, and the
  stream had meanwhile ended elsewhere and been archived. A node now loads an archived copy before it merges one that is not final.
- In 3 of 40 simulator seeds, a list had no titles' names. It read the revocations after it had checked the catalog, and etcd was wiped in between.

## Limits

- With two groups, a start needs only one, so a key can get a second stream if the groups fail in turn. No quorum of two tolerates a fault.
  Requiring both would fail every keyed start during an outage, so `shard_test.cc` has this as an expected failure; see [the argument](bugs/shards-unknown-after-two-faults.md).
- A revocation at first marked only the resident streams in their groups, so the loss of a shard revived the archived ones. It now marks those too, in the background.
  Letting the revocation of all links cover streams was rejected: it would refuse the resumes of every other account.
- A draining group leaves the shards at once, so three groups with one draining behave as two.
- A move has each group's owner scan a read quorum of its nodes, filtered by shard there. If the receiving nodes imported instead, as for a removed
  group's positions, removing one of 125 groups would make each node serve about 1,000 scans.
- A rebuild writes each stream of 0.3.0 up to three times, to the shards of its id, account and link, which are unrelated. It was run only on small clusters.
- The copies are about three more records for each stream, so the positions take about four times the disk space.

## Measurements

`python3 -m tools.benchmark.accounts` signs a URL, starts a stream with `max_streams` and lists ten positions, which is one operation. Each row is one
run of 10 s at 30 operations a second, with 8,000 accounts for each group, two head-ends, and everything on three cores of an overloaded host. Only the packets
carry over to other machines; at this rate, nearly every request wakes an idle process. The operations' costs exclude the idle rate.

| Groups | Phase | Packets for each | Head-ends, ms of CPU | Nodes, ms | All packets a second | p99 of a start, ms | Failed |
|---|---|---|---|---|---|---|---|
| 6 | Healthy | 488 | 4.0 | 11.3 | 23,100 | 69 | 0 |
| 18 | Healthy | 508 | 3.5 | 9.8 | 36,600 | 98 | 0 |
| 6 | A group down | 1,102 | 17.6 | 28.4 | 35,700 | 128 | 0 |
| 18 | A group down | 749 | 9.0 | 15.1 | 41,800 | 107 | 0 |
| 6 | A head-end killed | 525 | 4.0 | 15.0 | 23,700 | 51 | 0 |
| 18 | A head-end killed | 585 | 3.6 | 10.8 | 38,300 | 61 | 0 |

After a fault, the last two columns count from 5 s on, and omit the starts of titles that only the lost group has. The retries of those add the packets.

**This build was not measured at the target of 5,000 a second and 125 groups.** Both larger runs failed, on 32 cores with a load average of about 120. At 125 groups, a stand-in
missed a timeout while the titles were published. At 6 groups and 1,000 a second, 280 a second completed and the rest timed out: retries and hedges add load, and nothing sheds it.

An operation was about 113 requests to nodes, of which 96 were six rounds to 16 nodes of the shard: signing, the URL check, the read before the reservation, the
registration, the list and its revocations. [start-cost.md](start-cost.md#the-second-round) has the changes that cut them to 40, the shedding of load, and the runs at 125 groups.

| Check | Result |
|---|---|
| `stripecast-simulate --shards` with a quorum of one holder | 6 of 6 seeds fail |
| The same with a move that ends before its copies | 9 of 9 fail |
| History recorder, seed 701, three groups of five, 240 s | No violation in 199,359 checks |
| Seed 702, four groups of four, 300 s | 28 of 284,565. 21 were entries with `is_stale`, which the checker did not know yet. In 7, a gateway had acknowledged a playing report with the ticket of a stop, so the stream stayed stopped |
| Seed 702 again, after a change of the gateway for that | 2 remained: the gateway [did not wait for the grant](gateway-cache.md#leases). The checks of titles' bytes failed throughout, because they expected the source's bytes of a title with tracks |
| Seed 702 with both repaired, and with rules for stale entries | No violation in 275,135 checks |
| Seed 711, three groups of four | 1 of 251,188: a segment request that was aborted at one gateway, just before a stop at the other, restarted the stream. [Three such races](bugs/gateway-segment-request-undoes-stop.md) are fixed |
| Seed 712, four groups of four, twice | 1 of 272,647: a node served a revoked stream's unit just after a power loss. With the nodes' check for missed fences, 2 of 273,108: the same while a node was isolated |
| Seed 713, three groups of four | No violation in 259,397 checks |

## The rules as built in 0.4

### Limit concurrent streams

```sh
stripecast url dune --account customer-17 --max-streams 2
```

Pass `max_streams` with each `POST /v1/streams` or `POST /v1/urls`. The new viewer is neither refused nor delayed: once it
has used its grant, the account's oldest active streams beyond the limit are revoked. That takes up to 0.2 s.
A customer who reloads a page is therefore not locked out by the abandoned stream. To refuse the new viewer
instead, list the account's streams first.

- A grant is *used* when its viewer connects to a node. A gateway does that when it answers a player whose connection is still
  open. A request that its client has abandoned therefore displaces nobody, however late it runs, and its reservation ends after 30 s.
- A gateway's playback whose player has [never reported](../docs/players.md#positions-and-reservations) and whose latest video
  segment is the title's last is revoked before older streams, so the next episode does not displace another viewer. A seek back undoes that.
- The limit is that of the active stream in use that started or resumed last. A resume through a URL takes the URL's limit, and
  `POST /v1/streams/{id}/resume` keeps the stream's unless it has `max_streams`.
- It is also checked when a stopped stream continues.
- If your backend repeats a request after a timeout, send the same random `admission_id` in each attempt, as `StreamApi`
  does. Lists then omit the spare streams that those attempts leave, once one is used. With `age_ms`, an admission or resume starts when its first attempt did.
- A player that requests a limited link's manifest again before it has used the playback, as mpv does, gets the same one.
- The order of starts does not depend on the head-ends' clocks, since all follow the latest one, and every group keeps its
  reading through a restart of the head-ends.

### Account shards

Each account belongs to one of 4,096 shards, and so do its URLs and streams. A shard has a copy of each stream's record, and the revocations.
It is stored with the [positions](../docs/design/positions.md) on the nodes of three groups, and a call needs two of them, whatever the size of
the cluster. In a group of eight, a write needs six nodes, and a read three that have caught up. Running playbacks need no shard, head-end or etcd.

Every start, resume and renewal is in its shard before it is answered. The stream's group copies the position there every 30 s, and within about two
seconds of a pause, a seek or a stop. The copy after a stop is *final* until the stream's next grant. A list reads the other streams from their groups.

Shards move to an added group, and away from a draining or abandoned one, while they serve. A move needs every group, and all nodes of a
receiving group of three or four. `groups remove` waits for it.

### Guarantees during faults

A group is *available* to a head-end that reaches a read quorum of it (six nodes of eight) that has
[caught up](../docs/design/positions.md#restarted-and-replaced-nodes) and, to change one of its streams, its owner. Draining groups do not count in this table.

| While one group is unavailable | Three or more groups | Two groups |
|---|---|---|
| Starts, and resumes in other groups | Succeed | Succeed. A key that was first used while the other group was unavailable may get a second stream |
| Signing and opening a URL | Succeeds | Succeeds |
| Lists | Have every title. A stream of that group whose copy is not final has `is_stale` | Fail with `unavailable` |
| Resumes of that group's streams | [Continue on another replica](../docs/design/positions.md#while-a-group-is-unavailable) | Fail with `unavailable` |
| Revocations | Take effect. They fail with `unavailable` if a covered stream may be active in that group, where it ends within seconds of the group's return | Take effect in the other group, and fail with `unavailable` |
| `max_streams` | Counts the streams of the available groups, and is checked again when the group returns | The same |

Repeat a revocation until it succeeds. A call that has too few of its shard's groups fails with `unavailable`; it never omits a stream or a revocation.
`max_streams` revokes nothing unless each stream's owner confirms that it is active. A head-end that cannot reach an owner goes through one of its nodes.

Wiping etcd or restoring a snapshot loses no position or revocation. The calls fail with `unavailable` until the
head-ends have restored the shard's groups from the nodes.

If two groups are abandoned before the shards have left the first, or all groups are, revocations may be lost. All URLs that were signed before are then
revoked, and the shards are rebuilt from the remaining groups' positions. Revoked streams stay revoked, because a revocation also marks the stopped ones in their own groups,
in the background, or when such a group returns. If the head-end that took the revocation has stopped before that, the stream can then be resumed by its id.
During a rebuild, lists, revocations and admissions with an `idempotency_key` fail with `unavailable`.
