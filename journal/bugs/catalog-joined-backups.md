# operations 14: Joined backups restore only the first title

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Exit status 0 with one of two titles.

**Cause.** Nothing checked that the last rendition ends at the end of the file.

**Fix.** Such a file is refused before anything is saved, and the error names the byte at which to split it.

**Cost.** None.

**Test.** `tests/reproductions/operations/concatenated_backups_restore_one_title.py` fails on 0.2.0 and passed with the
fix.
