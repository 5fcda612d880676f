# An embargo was lost with its title's only group and etcd

**Found by** an independent test of recorded histories, by a model. A test of accounts found the second symptom.

**How it showed.** A title's only group and etcd lost their disks together. After `groups abandon` and a new ingest, the title played before its window, without a warning.
Separately, each change of a deleted title's window took one of the 256 pending windows for good, after which no new name could get an embargo.

**Cause.** A saved title's rights were only in etcd and in the markers of its own replicas. A deleted title has no replica, so nothing could take its window from the stamp.

**Fix.** `RightsCopier` stores them in a tombstone in another group until two groups have them. A change of a saved title's rights waits for that. An ingest's pending window stays in the stamp until then,
and a scan covers earlier records, drains and abandonments. While no other group is readable, the command succeeds without the copy, which follows when one is.

| Option | Why not |
|---|---|
| Keep every window in the stamp | Each catalog transaction and each node's stamp would grow with the library |
| A `DELETED` replica in the record, as a drain makes for a deleted title | It stays in the record while any node of its group is down, and counts as stored bytes of a live title there |
| Refuse ingests after such an abandonment | Nothing says which names had a window |

**Cost.** One marker write and one etcd transaction for each change of rights, and one tombstone for each such title on the nodes of one more group. A title with rights whose group was lost with etcd
is now known as lost, as it is when etcd survives.

**Tests.** `test_rights_copies.py`, and `PendingWindowsTest.KeepsAnEntryUntilItsTitlesRightsAreCopied`.
