# L28: The listed position exceeds a shorter replacement

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** An admission at it got 400.

**Cause.** Nothing limited the position to the new duration.

**Fix.** Lists, lookups and grants limit it.

**Cost.** None.

**Test.** `tests/reproductions/leads/position_exceeds_shorter_replacement.py` fails on 0.2.0 and passed with the fix.
