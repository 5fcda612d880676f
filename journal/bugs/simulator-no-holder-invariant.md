# K52 (partly open): The simulator has no invariant on a slot's holder

**Found by** a model-run review of the journal.

**Symptom.** 300 random seeds passed with three known bugs restored, one of which let a copied disk share its slot.

**Cause.** Parity hides one confused slot from the viewers, which were all that was checked.

**Fix.** `HolderCheck` fails a seed if two processes serve one slot for 4 s while a majority of the group reaches both. It sends nothing
and draws no random value, so the seeds keep their faults. K52's other gaps remain.

**Cost.** One accessor in `Node`.

**Test.** These mutations of `check_mutations.py` were built and run one by one:

| Mutation | Failing seeds |
|---|---|
| No fencing of a copied disk | 29 of 300, against 1 for another cause without it |
| Inherited files count as rebuilt (storage 1) | 39 of 60 |
| A failed write counts as lost data (storage 3), as first written | 0 of 300, because two other guards of the same fix hid it |
| The same with those two guards removed | 35 of 100 |
