# Revocations in backups

**Problem.** A cluster that was rebuilt from `keys.json` and the titles' backups accepted every revoked URL again, for up to 30 days. The runbook said to rotate the keys, which ends the valid URLs too.

**Decision.** Every `export --backup` has all revocations, and `ingest` stores them before any title. The runbook's commands are thus safe without a new step. Titles are backed up once and
revocations change daily, so `accounts export-revocations` writes the same format without a title, which `ingest` of the directory picks up.

| Option | Result |
|---|---|
| Only a separate command | An operator with the old script would still get a cluster that accepts revoked URLs |
| A new cluster refuses every URL that was signed before it formed | Safe without any backup, but it equals a rotation of the keys, which remains available |
| Format version 2 | Not needed: the list is one more field of the first record, and old files are read by the same code |
| Account names and link ids in the file | The record's id and time suffice to check a URL. Streams that are already playing are found by listing the reservations |
| Restoring with an `ingest` token | That token could then revoke any account. It may restore a title only if the cluster has the backup's revocations |
| A signature on the list instead of the `admin` role | The signing key may have been removed while an older one, with revoked URLs, stays |
| Restoring into any cluster | A title that is copied between clusters would revoke accounts with the same names, so `cluster_id` must match |
| Always needing every group | Titles are restored from backups when a group is lost. The call succeeds if the available groups lack nothing; otherwise it writes nothing until all answer |

**Cost.** 18 bytes for each revocation of the last 34 days in each backup. An export that cannot read them warns and saves the title, since it may be a salvage.

**What remains.** A revocation after the latest backup is lost with the cluster.

**Test.** `tests/integration/accounts/test_revocation_backup.py`. On 0.3.0, its first case opens both revoked URLs.
