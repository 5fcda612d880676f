# storage 18: A node that restarted while etcd was down rebuilt nothing

**Found by.** An independent model-run test of storage.

**Symptom.** It had the commit marker and all its peers, but recreated no file, and stayed `rebuilding` even with all
its data.

**Cause.** Markers were acted on only after a listing from the owner, which needs etcd.

**Fix.** They are acted on after the first request to the owner, whatever its result, and after each change. A node that
has kept its slot is complete with its peers' markers while the owner does not answer. A new holder still waits for the
owner.

**Cost.** None.

**Tests.** `tests/reproductions/storage/catch_up_waits_for_etcd.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.ANodeCatchesUpWhileEtcdIsDown` also checks the state.
