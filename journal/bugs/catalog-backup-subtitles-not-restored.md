# operations 5: `ingest BACKUP` says "Already saved" and does not restore the subtitles

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Exit status 0 and no warning, while the title lacked the backup's subtitles.

**Cause.** Only subtitle files were compared with the saved title.

**Fix.** The backup's tracks are compared too, and a missing one fails the title with the advice to use `--replace`.

**Cost.** One manifest read for each backup that is already saved.

**Test.** `tests/reproductions/operations/restore_drops_subtitles_silently.py` fails on 0.2.0 and passed with the fix.
