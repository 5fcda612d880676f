# history 12: A deposed owner overwrites acknowledged positions

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** Streams resumed at 100 s instead of 10 s.

**Cause.** The woken owner sent the position that it had read, under an epoch from its present clock, to another group,
which could not tell that it was deposed.

**Fix.** Before a new epoch goes to another group, the owner writes it to its own group as `forwarded_epoch`. The nodes
refuse that from a deposed owner, and any later owner issues higher epochs, whatever the clocks. The receiver keeps a
reservation with a later epoch.

**Rejected or left.** Taking the clock before the read fails under clock skew.

**Cost.** One more quorum write for a resume or keyed admission that reserves in another group.

**Test.** `tests/reproductions/history/deposed_owner_overwrites_position.py` fails on 0.2.0 and passed with the fix.
Also `StreamServiceTest.ADeposedOwnersReservationInAnotherGroupOverwritesNoPosition`, which passed with the fix and were
not run on 0.2.0's logic.
