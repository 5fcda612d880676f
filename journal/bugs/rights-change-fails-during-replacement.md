# A change of rights failed while a replacement made its prepared copy

**Found by** an independent test of rights, by a model. Release 0.4.0 did not have it.

**Symptom.** While a new version's second copy was being made, a window's PUT, `titles revoke-streams` and `titles prepare` got HTTP 503 with "start any nodes that are down", in a healthy cluster. The change took effect, but only the new version's group stored it.

**Cause.** These commands deliver all pending markers of the title. Since [the old version stays](../copies-through-changes.md) until the new one has its copies, that delivery fails for so long.

**Fix.** Skipping the check would not do. The old version's markers carry the new rights only together with its withdrawal, so a loss of etcd and of the new group would bring that version back without its embargo.
Sending its markers as still serving would not do either: the withdrawal may follow with the same revision.
So each group of the old version gets the rights in a tombstone without a replica, like a second copy of the rights, and the command succeeds once all have it.
The tombstone names the old version as current, since naming the new one would withdraw the old one in a restore. Any marker of the new version overrides it.

**Test.** `test_rights_during_replacement.py`.
