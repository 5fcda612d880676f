# K19: A stream that a revoked URL only resumed plays on

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The playback got segments after its URL's revocation.

**Cause.** A resume kept the first admission's `link_id`.

**Fix.** A resume stores the link that it presents, and keeps the first in `first_link_id`. Revoking either ends the
stream. The playbacks of links in between are already fenced.

**Cost.** 9 bytes in such a record.

**Test.** `tests/reproductions/known/revoked_url_keeps_resumed_stream.py` fails on 0.2.0 and passed with the fix. Also
`AccountTest.TheLinksThatStartedAndThatLastResumedAStreamEachRevokeIt`, which passed with the fix and were not run on
0.2.0's logic.
