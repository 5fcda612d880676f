# Lead: Requests still wait for a group just after `groups abandon` has returned

**Found by** one failure of `repairs/restore_after_abandonment_drops_positions.py` on a loaded host.

**Symptom.** A list of an account's positions got 503, because the abandoned group's nodes did not answer.

**Cause.** The command returned once the nodes had the stamp. A periodic step removed the group from the cluster's records afterwards.

**Fix.** The command waits up to 1 s for that step. It cannot wait for good, because a second lost group prevents the step until it is abandoned too.

**Cost.** About 0.2 s for each abandonment.

**Test.** `AbandonedGroupTest.IsGoneWhenTheRequestIsAcknowledged` fails without the fix.
