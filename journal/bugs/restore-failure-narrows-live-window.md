# A failed replacement from a backup closed the live title

**Found by** an independent test of [the fix for a restore's settings](restore-changed-or-dropped-settings.md), by a model. No release had it.

**Symptom.** `ingest FILE --replace` of a damaged backup with an expired window exited 1. The live title kept its content, but its window was overwritten, and starts got 403. `restore --replace` did the same.

**Cause.** Neither content may play outside its own window, so a replacement first sets the intersection of both. It did that before the upload, and nothing undid it.

One `ingest` of many backups also set all their windows first, and so exceeded the 256 that may be pending.

**Fix.** `IngestRequest::prepare_publication` sets it between the upload and the publication. Undoing it after a failure was rejected: an interrupted command cannot, and the title would be closed for the whole upload.
If the publication itself fails, the narrower window stays, because its outcome may be unknown.

**Test.** `test_failed_replacement_keeps_the_live_window`, for both commands, and `test_many_windows.py`.
