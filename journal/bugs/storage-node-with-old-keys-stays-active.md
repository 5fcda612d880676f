# L7: A node that missed a key rotation stayed `active`

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** It served no viewer, yet the maintenance of another node was granted, and viewers stalled.

**Cause.** Polls and heartbeats used old connections, and nothing compared the keys.

**Fix.** A node reports its key ids. If it lacks the head-end's active key, or signs with one that the head-end lacks,
it is `suspected` with an event that names the cause, viewers exclude it, and it is no spare.

**Cost.** Two new fields in the node's report.

**Tests.** `tests/reproductions/leads/node_with_old_keys_stays_active.py` fails on 0.2.0 and passed with the fix.
