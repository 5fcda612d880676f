# K20: An account exceeds its limit for good after an outage

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Two playbacks with `max_streams=1` ran after a group's outage of 100 s.

**Cause.** The check gave up after 12 attempts, and was lost with its head-end.

**Fix.** After any incomplete check, and on gaining a group, an owner checks every account with a limited stream in its
groups, every 5 s until that succeeds.

**Rejected or left.** During the outage, the streams of the unavailable group can be neither counted nor ended, and the
new viewer must not be refused.

**Cost.** One search of all groups every 5 s during an outage.

**Test.** `tests/reproductions/known/outage_disables_stream_limit.py`. Also
`AccountTest.TheLimitHoldsAfterALongOutageAndAChangeOfOwner`, which passed with the fix and were not run on 0.2.0's
logic.
