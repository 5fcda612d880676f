# operator-4: A directory of backups is restored without the titles whose names start with a dot

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** The backup of `.45` was skipped as hidden, with exit status 0.

**Cause.** Hidden files were skipped before they were recognized as backups.

**Fix.** A file with the extension and the signature of a backup is never hidden.

**Cost.** None.

**Tests.** `backup_of_dot_title_is_not_restored.py`, which fails on 0.2.0 and now passes with its control.
