# `titles prepare` said that two copies do not fit, just after `tracks add`

**Found by** an independent test of storage, by a model.

**Symptom.** In a healthy cluster, the command exited 1 in 7 of 10 attempts.

**Cause.** Until the planner's next round, a copy that lacked the track counted neither as usable nor as missing. For a title with `--viewers`, the demand policy could then start one more copy.

**Fix.** A copy that the planner is about to complete counts as being copied.

**Test.** `test_preparation_waits_for_a_track_that_a_copy_lacks`.
