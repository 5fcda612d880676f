# streams 7: The positions of a viewer that repeats an idempotency key are dropped

**Found by** an independent model-run test of streams and accounts.

**Symptom.** A resume started where the first viewer had ended.

**Cause.** The second viewer got the same epoch and numbered its reports from 0.

**Fix.** A second grant of an epoch that has reports carries a `generation_offset` above them, which nodes add to its
holder's reports. That covers repeated keys, repeated resumes and renewals, and changes no stored state, so a delayed
repetition still evicts nobody.

**Rejected or left.** A new epoch for each repetition would let a delayed one fence the real viewer.

**Cost.** A ticket field.

**Test.** `tests/reproductions/streams/repeated_admission_loses_position.py` fails on 0.2.0 and passed with the fix.
Also `StreamServiceTest.AViewerThatRestartsFromASecondGrantOfOneEpochStoresItsPositions`, which passed with the fix and
were not run on 0.2.0's logic.
