# streams 16: Losing etcd during a group's removal loses a seek and a revocation

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Changes that got 200 were gone after the removal completed.

**Cause.** The freeze ended after 30 s, although the transaction's outcome was unknown.

**Fix.** The freeze ends only after a later transaction has invalidated any that is in transit, and the catalog still
has the group. A new owner of a draining group begins frozen until it has confirmed the same.

**Cost.** Those streams wait for etcd.

**Test.** `tests/reproductions/streams/etcd_outage_during_removal_loses_positions.py` fails on 0.2.0 and passed with the
fix. Also `StreamServiceTest.RecordsStayFrozenUntilEtcdTellsWhetherTheGroupWasRemoved`, which passed with the fix and
were not run on 0.2.0's logic.
