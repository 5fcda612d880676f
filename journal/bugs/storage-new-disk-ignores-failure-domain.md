# L13: A replacement machine took a slot in another slot's failure domain

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** The group was `full` with two slots in one rack.

**Cause.** Only the choice of a spare checked the domain.

**Fix.** A new disk under an old name obeys the same rule. If two slots share a domain anyway, because a disk was moved
or 0.2.0 allowed it, the status says so, and a spare from another domain takes one of them once the group is otherwise
healthy.

**Cost.** Such a group starts one rebuild by itself. One new field in the status.

**Tests.** `tests/reproductions/leads/new_disk_ignores_failure_domain.py` fails on 0.2.0 and passed with the fix.
`AssignmentTest.ASpareTakesOneOfTwoSlotsThatComeToShareAFailureDomain` covers the moved disk.
