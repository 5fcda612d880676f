# L31: One unrepairable piece stopped the scrubs of its replica

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** Later corruption of the same replica was not repaired in ten scrub periods.

**Cause.** The replica's scrub task waited for the repair, and blocked new scrubs meanwhile.

**Fix.** Scrubs no longer wait for repairs that have failed. The end of a repair queues a scrub instead.

**Cost.** None.

**Tests.** `tests/reproductions/leads/lost_stripe_disables_scrub.py` fails on 0.2.0 and passed with the fix.
