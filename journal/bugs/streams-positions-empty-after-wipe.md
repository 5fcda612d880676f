# history 5: Positions are listed as empty after a wipe of etcd

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** An empty list with 200.

**Cause.** The catalog was checked only before the search.

**Fix.** It is checked after it too, and a lookup fails instead of returning an empty title.

**Cost.** None.

**Test.** `tests/reproductions/history/positions_empty_after_etcd_wipe.py` fails on 0.2.0 and passed with the fix.
