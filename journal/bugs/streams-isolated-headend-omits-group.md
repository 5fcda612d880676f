# history 2: A head-end without etcd acknowledges a revocation that misses newer groups

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** Lists were empty with 200, and a revoked account's playback continued.

**Cause.** `ConfirmGroups` trusted a view of any age.

**Fix.** Each answer to `FindStreams` lists the groups of the node's catalog stamp. A group has titles only after a
witness quorum has its entry, so a read quorum of every known group shows it. A search or revocation that sees an
unknown group fails with `unavailable`. The list of positions refreshes the catalog before it omits a title that the
head-end may not know yet.

**Rejected or left.** Reading etcd for each call would stop revocations whenever etcd is down.

**Cost.** A few bytes for each answer. An isolated head-end refuses these calls after a group was added.

**Test.** `tests/reproductions/history/isolated_headend_omits_new_group.py` fails on 0.2.0 and passed with the fix. Also
`AccountTest.AHeadendThatLacksAGroupNeitherListsNorAcknowledges`, which passed with the fix and were not run on 0.2.0's
logic.
