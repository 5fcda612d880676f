# history 9: During a drain, a playback is refused for as long as it retries

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** 503 "no capacity" on an idle cluster.

**Cause.** The owner reissued a reservation that the viewer had just closed, with a replica that no longer served.

**Fix.** An operation that reads a close ends the reservation first, so the replicas are chosen again.

**Cost.** None.

**Test.** `tests/reproductions/history/drain_refuses_playback_forever.py` fails on 0.2.0 and passed with the fix.
