# repairs-1: restoring a lost title discards the positions that healthy groups still store

**Found by** an independent model-run test of the fix of W4.

**Symptom.** After a title's group is abandoned and the same file is ingested again, its streams get 404 "was deleted".
0.2.0 resumes them.

**Cause.** W4's fix began a new chain of versions whenever the title had no current version, which is also so after a loss.

**Fix.** Only a title that names no version, because it was deleted, begins a new chain. If the lost version's record is
gone, its first version is unknown, and every earlier position applies.

**Cost.** None. Restoring a deleted title from its backup still counts as a new film.

**Tests.** `tests/reproductions/repairs/restore_after_abandonment_drops_positions.py`.
