# Account shards and moving streams: interfaces

Status: designed, not built. [playback-credential.md](playback-credential.md) has the credential and the record's fields.

## Problem

A listing, a check of `max_streams` and a revocation ask every group. At 125 groups, a listing is 2,207 packets and 2.2 ms of each of 1,000
nodes, which limits "continue watching" to about 350 calls a second; 5,000 are needed. One unavailable group fails them all, and also fails
keyed starts in healthy groups, because a key's stream id is derived from its title's home group.

## Options

| Option | Result |
|---|---|
| Accounts in etcd | 10,000,000 accounts and 5,000 writes a second exceed it, and a loss of etcd must undo nothing |
| One group for each account | One lookup, but that group's loss takes positions of titles in healthy groups with it |
| A Bloom filter of accounts for each group | Saves reads only for accounts with few titles, and unknown still fails the call |
| A shard in three groups, with quorums of two (chosen) | A call costs the same at any size, and survives the loss of one group. It reuses the position store and its merge rule |

## Identifiers

`shard = HashAccount(account) % 4096`; without an account, the hash is that of the idempotency key, or random. A signed URL without an account
takes the shard of its own id.

All 64 bits of an old stream id are in use: 14 name the home group, and the rest are uniform. So no bit can mark a new id. The 14 bits are
divided instead: values below 12,288 stay group indexes, and `12,288 + shard` names a shard. A cluster with a group index of 12,288 or more
must be refused at the upgrade; an index is used up only by forming a group. An old link id is 64 random bits, so it cannot be told from a new one.
A revocation by link id alone therefore goes to the shard of the id's low 12 bits, and new ids get their account's shard in those bits.
Opening an old link reads two shards, the account's and the id's, until it expires after at most 30 days. The first idea, a flag in the id,
would have misrouted half of the old links.

## Shard map

```proto
message ShardMap {
  uint64 epoch = 1;                  // One entry of the catalog stamp, so it outlives etcd.
  repeated uint32 groups = 2;        // The members. A shard is in the three with the highest Hash(shard, group_id).
  repeated uint32 next_groups = 3;   // During a move: writes need a quorum in both sets, and reads use `groups`.
}
```

The map lists members, not 4,096 assignments, because each node stores the stamp. Adding a group moves 3/N of the shards' copies. Every shard
request carries the epoch; a node with a later one refuses it with a typed reason and its map. An epoch ends a move only after each new holder
has verified its import. With fewer than three members, a shard is in all of them: listings and revocations need each, and a start needs one.

## Records and operations

A shard stores the existing `StreamRecord`, as a *shard copy* that names the serving group, and the existing revocation records. Nodes index
records by account already. The merge rule is unchanged, so repeated and delayed writes stay harmless.

| Operation | Sent to | Contents |
|---|---|---|
| `ReadAccount` | A read quorum of two groups, by any head-end | The account's copies and revocations. It serves listings, signing and the check of a URL |
| `RecordStart` | The shard's owner | The new copy and its idempotency token; returns the earlier stream for a repeated token, and `permission_denied` after a revocation |
| `RecordUse` | The shard's owner, from the serving group's | The viewer has connected. The owner applies `max_streams`, and revokes in the serving groups |
| `RecordPositions` | Two groups, in one batch for each destination and second | At a stop, pause or seek, and every 30 s. A stop sets `is_final` |
| `Revoke` | The shard's owner | Stores the revocation, then ends each listed stream in its serving group |

The shard's owner is the owner of its first available group, so it fails over as groups do, with their ballots and without etcd. A start
reserves in the serving group first and is then recorded; it is answered only after both. A revocation that races with it either finds the copy
or refuses it. An unrecorded reservation has no viewer, and expires after 30 s.

A revocation is acknowledged when the shard has it, and each serving group has fenced the stream and waited for its gateways' leases. A serving
group that is unavailable makes the call fail; it reads the shards of its reservations before it admits or renews again.

## Moving a stream

1. The shard's owner reserves the stream on another replica with the next resume epoch, and records that.
2. The old group stores a pointer, and its nodes pass the new grant's group to the viewer, loader or gateway.
3. The viewer switches at a unit boundary. The old reservation ends once the new group has seen it.

If the old group does not answer, step 2 is skipped: the viewer asks for a renewal with its own position, and the shard's epoch fences the old record.
A resume without the serving group succeeds if the copy is final or the request has `position_s`. Otherwise it is `unavailable`, unless the request
sets `allow_stale_position`. Listings mark such entries `is_stale`.

## Migration

Each group scans its store once, writes a shard copy of each record and revocation, and then stores a mark. Until every group has its mark,
a listing also reads the unmarked groups, as today, so it never omits a title.
