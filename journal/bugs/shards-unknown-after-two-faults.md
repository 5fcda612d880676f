# A group cannot know what the others stored during its outage

Both cases have one shape: group A is unavailable, the other groups acknowledge a write without it, they fail, and A returns. A's disks are then the same as if the write had
never been sent. So any rule that answers `unavailable` in the first history also does so in the second.

## A revocation of a stopped stream

A revocation marks each covered stream in its own group, so that it outlasts the loss of its shard. That was one attempt, which skipped an unavailable group.

**Fix.** The head-end repeats it until the group returns. `MissedRevocationTest.OutlastsTheLossOfItsShardAfterTheGroupsReturn` failed before.

**Left.** That head-end stops during the outage, and all three groups of the shard are later abandoned before it has moved. `MissedRevocationTest.ExpectedFailure*` shows it.

| Option | Why not |
|---|---|
| Fail the revocation while the group of a covered, stopped stream is unavailable | One group's outage would fail the revocation of every account that has watched a title there in 30 days. A shard's calls need only two of its groups |
| After the loss of a shard, refuse each resume by id | It takes the resumes of all other accounts, whose positions are intact in a healthy group. It would be the safe side for revocations, and is the choice to reconsider |
| Each owner marks again all streams that its shards' revocations cover, when a group returns | It closes the case unless the abandonment precedes the return. It is an archive search for each revocation of 32 days, unless a durable record names the unfinished ones. Not built |

## An idempotency key with two groups

A start must succeed with one of two groups. A key is first used while B is unavailable, then A fails and B returns, and the repeated key gets a second stream.

B must grant a new key while A is down. To refuse only this history, it needs evidence that A has granted keys without it:

| Evidence | Why not |
|---|---|
| B's nodes have restarted | B may only have been cut off from one head-end, which leaves no trace on it |
| The head-end remembers it | Another head-end, or a restarted one, does not |
| A witness in etcd, written before A's first start without B | Keyed starts would need etcd during an outage, and a restored snapshot of etcd would forget the witness. Clearing it needs a copy of A's keys to B, which does not exist |

The witness would narrow the case to a loss of etcd; it is not built. With three groups, the third is that witness and has the keys too.

## Second reading

A model-run reviewer who had not written the argument accepts its core: no rule can tell the two histories apart. It does not follow that no fix exists, since an error is right in both.

| Case | Verdict |
|---|---|
| The revocation | **Accepted.** Every copy of it is destroyed, by three commands with `--accept-data-loss`. All earlier URLs are then revoked, so a resume needs the backend or a newly signed URL, and either could also start a new stream. Refusing each resume would protect nothing more, and would take intact positions |
| The key, if the outages overlap | **Accepted as a conflict.** Each key could need one fixed group. One group's outage would then fail half of the keyed starts, which the promise of isolation forbids |
| The key, if both groups are healthy in between | **Not covered by the argument, and open.** B could have copied A's keys meanwhile, but nothing does so, however long that time is. The second case of `TwoGroupOutageTest.ExpectedFailure*` waits 10 minutes. A fix is a `ShardMover` pass over the recent records after each return, with a durable note that one is due |

## The fixes: etcd as the witness

Both arguments hold for the groups' disks only. `ShardWitness` now records in etcd what a group has missed, which costs nothing while all groups are available.

**The revocation.** If a covered, stopped stream's group is unavailable, the head-end stores the revocation in etcd before it answers, and deletes it after the last mark. The rebuild after a loss of shards gives those that remain
to every group first. Nobody needs to take the marking over from a head-end that has ended: the marks matter only in that rebuild. A failure of etcd does not fail the revocation. It is now lost only if all three groups of its shard are
abandoned and etcd has lost it or was down too, that is, with every copy.

**The key.** With two members, a keyed start that reaches only one marks the other as lagging, in a transaction that fails if the answering one has that mark. So one group always has every key, and the other answers `unavailable` while it is alone.
Once both are available, a move of the shards from the two to the same two copies everything, and clears the marks unless they were renewed meanwhile.

| Option | Keyed starts while one of two groups is down |
|---|---|
| Require both groups for an unknown key | All fail. The load generator, like a careful backend, sends a key with every start |
| One fixed group for each key | Half fail, and the registration needs a further consistency level |
| The witness (chosen) | All succeed, unless etcd is down too, or the other group has returned alone. Each takes two transactions |

- The mark follows the write, so that the copy which clears it has the record. It precedes the read, because a read that found nothing may have preceded such a copy.
- A request waits for a group that is only slow. Otherwise each late answer would cost a copy of all records.
- The write is a second one by the head-end that took the request, in clusters of two groups only. In `RegisterStream`, a failure of etcd would also have failed the renewals with which viewers leave a lost group.
- The same reading found that a repeated key trusted a final copy from one of two groups, although the other may have resumed the stream since. Like a resume, it now needs both.

**Left.** If etcd also loses the mark, by a wipe or a restored snapshot, before the groups have been available together, the original argument applies to all servers: `TwoGroupOutageTest.ExpectedFailure*`.
A mark of the opposite sense ("complete") would detect a wipe but no snapshot, and would fail keyed starts after every wipe beside a lost group.

## Second reading of what is left, for 0.4.0

A model-run reviewer who had written none of the above read the argument, `ShardWitness` and `TwoGroupOutageTest`.

| Case | Verdict |
|---|---|
| The key, after etcd is restored from before the mark, and the head-ends have restarted | **Impossible.** The returned group, etcd and the head-ends equal those of a history in which the key is new and the other group has just failed. Refusing the key there would break the promise of isolation after a single fault |
| The key, after etcd is wiped, as in the expected-failure test | **Only not built.** A wipe is visible, and the mark of the opposite sense would answer `unavailable`. Its cost is keyed starts while a group is down after a wipe. The chosen design already refuses them while a group and etcd are both down, so no promise rules that out |
| The revocation | **Impossible,** since every copy is destroyed |

## The wipe, in 0.5.0

The mark of the opposite sense is built: a keyed start on one of two groups needs a key in etcd that only a complete copy between the two writes. `TwoGroupOutageTest.AKeyKeepsItsStreamThroughALossOfEtcdToo` was the expected failure.
It costs that copy after each wipe, and keyed starts while a group is down before it has ended. The restored snapshot remains, as judged above.
