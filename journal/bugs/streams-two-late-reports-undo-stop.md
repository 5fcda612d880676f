# renditions-2: Two delayed reports undo a stop

**Found by** an independent model-run test of the fixes for playbacks.

**Symptom.** The stream was admitted again, and the limit revoked it.

**Cause.** After a conflict, the gateway repeated the takeover without a sequence if any second request was waiting.

**Fix.** It repeats it with the latest report's sequence, and without one only for a request that is no numbered report.

**Cost.** None.

**Test.** The tester's script `two_late_reports_undo_stop.py` failed before the fix and passed with it.
