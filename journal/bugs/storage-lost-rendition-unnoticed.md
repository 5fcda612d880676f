# storage 8: `verify` and the damage gauge missed a lost rendition

**Found by.** An independent model-run test of storage. Operations 1 and 11 are the same bug.

**Symptom.** After an abandonment, a title with a rendition in the lost group was OK for `verify`, and raised no alert.

**Cause.** Both looked at the replicas that exist.

**Fix.** `verify` requires a replica of each rendition. The catalog's index lists the titles that lack one, and the
gauge counts them.

**Cost.** None.

**Tests.** `tests/reproductions/storage/verify_passes_lost_rendition.py` fails on 0.2.0 and passed with the fix. So did
`operations/verify_passes_title_with_lost_rendition.py` and `operations/lost_rendition_raises_no_alert.py`.
