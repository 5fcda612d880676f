# A release that the nodes lost in a crash left its stream playing for good

**Found by** an independent test of the core, by a model.

**How it showed.** A group's nodes were killed just after a reservation had ended. The stream went from `stopped` back to `playing`. It counted toward `max_streams`, and `revoke-streams` missed it.

**Cause.** The owner sent a release once, without a sync, and erased the reservation from its table. Nothing compared the two again until a viewer connected.

**Fix.** After each round of polls, the owner writes that round's releases again with a sync, until a write quorum has them. Syncing each release at once would have put more syncs in the way of starts.

**Cost.** One more small write for each release, and at most one more sync a second in each group.

**Test.** `RightsTest.AReleaseThatNoNodeHasStoredIsRepeated`.
