# A group cannot know what the others stored during its outage

Both cases have one shape: group A is unavailable, the other groups acknowledge a write without it, they fail, and A returns. A's disks are then the same as if the write had
never been sent. So any rule that answers `unavailable` in the first history also does so in the second. This argument has had no second reader yet.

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
