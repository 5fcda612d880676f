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
