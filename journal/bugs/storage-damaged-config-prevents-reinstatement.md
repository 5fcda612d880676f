# L10: An old holder with a damaged `group.config` was never reinstated

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** It was listed as a spare while its group was unavailable without it.

**Cause.** A former holder got its configuration only if it reported the group.

**Fix.** Head-ends send it to every former holder that the group's record names.

**Cost.** None.

**Tests.** `tests/reproductions/leads/damaged_config_prevents_reinstatement.py` fails on 0.2.0 and passed with the fix.
