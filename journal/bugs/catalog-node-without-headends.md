# operator-10: A node starts without the required key `headends`

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** It never joined, and logged nothing.

**Cause.** Only `data_directory` was checked.

**Fix.** Each daemon checks its required keys, also with `--check`.

**Cost.** None.

**Test.** `node_starts_without_headends.py` fails on 0.2.0 and passed with the fix.
