# record-8: A new owner with a later clock ends a maintenance period

**Found by** an independent model-run test of the core.

**Symptom.** An owner whose clock was 15 min behind granted 600 s. Its successor granted a second node's maintenance, and
gave the first node's slot to a spare.

**Cause.** The end was stored by the clock of one head-end, and compared with that of another.

**Fix.** The end is stored by the median clock of the group's other nodes, which every owner reads from their reports. A
duration that each owner counts from its own start was rejected: every restart would extend the period.

**Cost.** None with synchronized clocks, whose offset counts as zero.

**Tests.** `tests/reproductions/record/clock_skew_ends_maintenance.py` failed before the fix.
