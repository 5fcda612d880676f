# runbooks: A spare that may not take the dead slot keeps `StripecastNoSpare` silent

**Found by** an independent model-run test of the runbooks.

**Symptom.** The only spare shared a failure domain with another slot. No rebuild started, and `has_spare` was true.

**Cause.** Any slot that the spare could take counted.

**Fix.** In a group with suspected slots, only those count.

**Cost.** None.

**Test.** `tests/reproductions/runbooks/unusable_spare_hides_no_spare_alert.py` failed for the tester and passed with the fix.
