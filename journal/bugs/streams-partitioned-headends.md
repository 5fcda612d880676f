# L9: Head-ends that cannot reach each other block revocations and resumes

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** 503 or 504 on both, for as long as the partition lasted.

**Cause.** An operation had only the direct path to the owner.

**Fix.** If an owner is live in etcd but does not answer, the operation goes through a node of its group.

**Cost.** One more hop during such a partition.

**Test.** `tests/reproductions/leads/partitioned_headends_block_revocation.py` fails on 0.2.0 and passed with the fix.
