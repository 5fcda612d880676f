# players-7: A long-dead gateway's playbacks count as stalled

**Found by** an independent model-run test of the fix of W7.

**Symptom.** Four stalled viewers, although another gateway had taken them over and they had stopped before it did.

**Cause.** With no gateway up, the last report of every gateway counted, however old.

**Fix.** Only the gateways count whose last heartbeats were within 5 s of the latest.

**Cost.** None.

**Test.** `tests/reproductions/players/dead_gateway_counts_old_playbacks_as_stalled.py` failed for the tester and passed with the fix.
