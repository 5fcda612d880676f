# K19, first part: a revoked URL still lists its titles

**Found by** a model-run reading of the manual's limits.

**Symptom.** `GET /links/TOKEN/titles` answers 200 after the revocation, even with titles that were saved later.

**Cause.** Only the start of a playback checked the link.

**Fix.** The listing checks the link first.

**Cost.** One more call to a head-end for each page. The listing fails with 503 while revocations cannot be read.

**Tests.** `tests/reproductions/known/revoked_url_lists_titles.py`.
