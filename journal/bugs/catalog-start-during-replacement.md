# G20 (history 7): A playback that starts during a replacement gets 404

**Found by** independent model-run tests of the gateway and of request histories.

**Symptom.** 404 for a title that always existed.

**Cause.** The gateway admits the version that it looked up, and passed on the head-end's `not_found`.

**Fix.** After `not_found`, it looks the title up again and admits the new version.

**Cost.** One more lookup in that case.

**Test.** `tests/reproductions/gateway/replace_fails_concurrent_starts.py` fails on 0.2.0 and passed with the fix.
