# During a slow restore, errors advise abandoning a healthy group

**Found by** a restore of 30,000 titles after a wipe of etcd.

**Cause.** One message covered every group whose markers were not merged yet, whether its nodes were down or the head-end had not got to it.

**Fix.** The error says that the catalog is being restored, with the titles so far and the groups that remain. Every message that names `groups abandon` for a group asks
`CatalogContext::MayBeLost`: too many of the group's nodes are unreachable, and the catalog was loaded and has made no progress for 8 s.

**Rejected.** Deciding by reachability alone. The same slow restore starved the head-ends' polls, so healthy nodes looked unreachable, and after a wipe no node has registered yet.

**Test.** `CatalogRestoreTest.AdvisesAbandonmentOnlyForAGroupThatStaysUnreachable`.
