# operations 16: The upgrade runbook's loop never ends at a spare

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `nodes maintenance` of a spare fails every time.

**Cause.** The runbook applied the loop to every node.

**Fix.** It restarts the spares first, without maintenance.

**Rejected.** Letting the command succeed for a spare would promise what it does not record: a spare can take a slot at
any time.

**Cost.** None.

**Test.** `tests/reproductions/operations/upgrade_runbook_loops_on_spare.py` fails on 0.2.0 and passed with the fix.
